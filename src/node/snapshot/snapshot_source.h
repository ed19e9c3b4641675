#pragma once

#include <future>
#include <map>
#include <set>

#include "consensus/core.h"
#include "execution/replica.h"
#include "node/data_directory.h"
#include "node/read/read_barrier.h"
#include "node/snapshot/snapshot_protocol.h"
#include "node/verification/state_hasher.h"
#include "storage/checkpoint/spooled_copy.h"
#include "storage/log/log.h"

namespace quorate::node {

// Serves this node's state to peers that catch up by snapshot, and to backups. Its methods block, and run
// on one thread.
class SnapshotSource {
 public:
  // Runs its argument on the thread that owns the core, and waits for it.
  using CoreVisitor = std::function<void(const std::function<void(consensus::Core&)>&)>;
  using VerificationStarter = std::function<void(const snapshot_protocol::StatePart&)>;

  SnapshotSource(execution::Replica& replica, storage::Log& log, const DataDirectory& directory,
                 ReadBarrier& reads, CoreVisitor visit_core, VerificationStarter start_verification)
      : replica_(replica),
        log_(log),
        directory_(directory),
        reads_(reads),
        visit_core_(std::move(visit_core)),
        start_verification_(std::move(start_verification)) {}

  // Until this thread-safe call, only snapshot_protocol::PageRequests get a reply.
  void report_consensus_started() { has_consensus_ = true; }
  // Throws DecodeError.
  std::string answer_request(NodeId peer, std::string_view encoded_request);
  // Frees the files that abandoned sessions hold. Call every few seconds.
  void close_idle_sessions();

 private:
  struct Session {
    Session(storage::PageStore& store, std::filesystem::path path,
            std::optional<snapshot_protocol::DeltaBase> base, storage::PageNumber last_skipped_page);
    ~Session();

    storage::SpooledCopySource pages;
    // Of a delta. Its `fixed_checkpoint_number` is set only if the pages are compared.
    const std::optional<snapshot_protocol::DeltaBase> delta_base;
    const bool is_continuation;  // It has skipped the pages of a storage::PartialCopy.
    storage::PageNumber next_compared_page = 1;
    std::optional<storage::CheckpointManifest> last_manifest;  // Has only the number and the free pages.
    const std::filesystem::path export_path;
    std::optional<Index> exported_index;
    bool is_export_damaged = false;
    std::set<std::string> verified_file_names;
    TimePoint last_used_at = Clock::now();
    std::optional<TimePoint> waiting_since;  // For a checkpoint that has not started.
  };

  struct PendingBarrier {
    uint64_t id = 0;
    std::future<bool> has_passed;
  };

  template <typename Body>
  std::optional<typename Body::Reply> answer_peer(NodeId peer, uint64_t copy_id, const Body& request);
  std::optional<uint64_t> answer_peer(NodeId peer, uint64_t, const snapshot_protocol::Open&);
  std::optional<snapshot_protocol::ResumeCopy::Reply> answer_peer(
      NodeId peer, uint64_t, const snapshot_protocol::ResumeCopy& request);
  std::optional<snapshot_protocol::OpenDelta::Reply> answer_peer(NodeId peer, uint64_t,
                                                                 const snapshot_protocol::OpenDelta& request);
  std::optional<storage::DonatedPages> answer_peer(NodeId, uint64_t,
                                                   const snapshot_protocol::DonatePages& request);
  std::optional<std::vector<storage::PageNumber>> answer_peer(
      NodeId, uint64_t, const snapshot_protocol::FindUnchangedPages& request);
  std::optional<snapshot_protocol::SourceState> answer_peer(NodeId, uint64_t,
                                                            const snapshot_protocol::Describe&);
  std::optional<snapshot_protocol::ReadLog::Reply> answer_peer(NodeId, uint64_t,
                                                               const snapshot_protocol::ReadLog& request);
  std::optional<uint64_t> answer_peer(NodeId, uint64_t, const snapshot_protocol::MeasureState& request);
  std::optional<snapshot_protocol::QueryDamage::Reply> answer_peer(NodeId, uint64_t,
                                                                   const snapshot_protocol::QueryDamage&);
  std::optional<bool> answer_peer(NodeId, uint64_t, const snapshot_protocol::RetainLog& request);
  std::optional<Index> answer_peer(NodeId peer, uint64_t, const snapshot_protocol::PollReadIndex& request);
  std::optional<TailReport> answer_peer(NodeId, uint64_t, const snapshot_protocol::FindTail& request);
  std::optional<consensus::OperatorReply> answer_peer(NodeId, uint64_t,
                                                      const snapshot_protocol::RunOperatorAction& request);
  std::optional<snapshot_protocol::HashState::Reply> answer_peer(
      NodeId peer, uint64_t, const snapshot_protocol::HashState& request) {
    snapshot_protocol::HashState::Reply reply = hasher_.poll_job(peer, request);
    reply.is_unchecked_copy = directory_.is_unchecked_copy();
    reply.is_unconfirmed_copy =
        reply.is_unchecked_copy || (reply.is_finished && directory_.is_unconfirmed_copy());
    return reply;
  }
  std::optional<bool> answer_peer(NodeId, uint64_t, const snapshot_protocol::StartVerification& request) {
    start_verification_(request.part);
    return true;
  }
  std::optional<std::vector<std::string>> answer_peer(NodeId, uint64_t,
                                                      const snapshot_protocol::ReadStoredPages& request);
  std::optional<snapshot_protocol::DescribeRepairs::Reply> answer_peer(
      NodeId peer, uint64_t, const snapshot_protocol::DescribeRepairs&);
  snapshot_protocol::SourceState describe_state() const;
  Session& add_session(NodeId peer, const std::optional<snapshot_protocol::DeltaBase>& delta_base,
                       storage::PageNumber last_skipped_page = 0);
  Session* start_delta(NodeId peer, const snapshot_protocol::DeltaBase& base);
  bool has_stalled_checkpoint(Session& session);
  bool export_records(Session& session, const storage::CheckpointMetadata& checkpoint);

  std::optional<snapshot_protocol::ReadPages::Reply> handle_operation(
      Session& session, const snapshot_protocol::ReadPages& request);
  std::optional<std::vector<snapshot_protocol::RecordFile>> handle_operation(
      Session& session, const snapshot_protocol::ExportRecords& request);
  std::optional<bool> handle_operation(Session& session, const snapshot_protocol::ComparePages& request);
  static std::optional<std::string> handle_operation(Session& session,
                                                     const snapshot_protocol::ReadFreePages& request);
  std::optional<std::string> handle_operation(Session& session,
                                              const snapshot_protocol::ReadRecordFile& request);
  static std::optional<bool> handle_operation(Session& session, const snapshot_protocol::Close&);

  execution::Replica& replica_;
  storage::Log& log_;
  const DataDirectory& directory_;
  ReadBarrier& reads_;
  const CoreVisitor visit_core_;
  const VerificationStarter start_verification_;
  std::atomic<bool> has_consensus_ = false;
  std::map<NodeId, PendingBarrier> barriers_;
  std::map<NodeId, Session> sessions_;
  TimePoint stalled_until_;
  StateHasher hasher_{replica_};
};

}  // namespace quorate::node
