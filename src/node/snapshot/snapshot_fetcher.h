#pragma once

#include <mutex>
#include <set>
#include <thread>

#include "base/wakeup.h"
#include "node/consensus_driver.h"
#include "node/snapshot/layout_source.h"
#include "node/snapshot/restart_turn.h"
#include "node/snapshot/snapshot_transfer.h"

namespace quorate::node {

// Fetches the snapshots that consensus requires, those that replace damaged data, those that have the
// master's layout, and the optional ones that are faster than a replay, on a thread of its own. Each is a
// delta if it can be. It then restarts the process, which installs the snapshot. Thread-safe.
class SnapshotFetcher {
 public:
  // Runs its argument on the thread that owns the driver, and waits for it.
  using DriverVisitor = std::function<void(const std::function<void(ConsensusDriver&)>&)>;

  SnapshotFetcher(RpcEndpoint& rpc, const DataDirectory& directory, execution::Engine& engine,
                  PeerLister list_peers, DriverVisitor visit_driver, std::function<void()> restart_process,
                  NodeId self_id, Duration layout_copy_delay);
  ~SnapshotFetcher();

  void require_snapshot(const consensus::FetchSnapshot& request);

 private:
  struct Sources {
    std::optional<NodeId> intact;
    std::vector<NodeId> damaged;  // Empty if there is an intact one.
  };

  enum class CopyKinds { kAny, kDelta, kFull, kFullWithDamagedRecords };
  enum class Failure { kNoSpace, kOther };

  template <typename Function>
  auto query_core(Function function);
  std::optional<consensus::FetchSnapshot> get_requirement();
  void fetch_required_snapshot(const consensus::FetchSnapshot& request);
  void restart_if_refusal_is_repaired();
  void restart_if_divergence_is_corrected();
  void restart_if_differences_are_corrected();
  void repair_damage();
  void forget_overwritten_pages();
  RestartTurn wait_for_repair_turn(Index needed_log_index);
  void record_wrong_data();
  void report_failed_repair(std::string_view reason);
  Failure try_transfer(NodeId source, CopyKinds kinds, SnapshotTransfer::Options options);
  void report_missing_space(uint64_t required_bytes);
  void retain_peer_logs(Index index);
  std::optional<NodeId> choose_source(Index min_index, bool can_switch);
  Sources find_sources(Index min_index);
  void check_log_reaches(Index index);
  std::optional<MemberLayout> find_layout_source();
  void copy_master_layout();
  bool wait_for_restart_turn(const storage::CheckpointMetadata& snapshot);
  void consider_optional_snapshot();
  void fetch_optional_snapshot(const consensus::SnapshotProposal& proposal);
  void install_snapshot(SnapshotClient& client, const storage::CheckpointMetadata& snapshot);
  void discard_transfer();
  bool is_reachable(NodeId id);
  uint64_t measure_received_bytes() const;
  bool has_much_to_resume() const;
  void check_source(NodeId source);

  RpcEndpoint& rpc_;
  const DataDirectory& directory_;
  execution::Engine& engine_;
  const DriverVisitor visit_driver_;
  const std::function<void()> restart_process_;
  const NodeId self_id_;
  const Duration layout_copy_delay_;
  const TimePoint started_at_ = Clock::now();

  std::mutex mutex_;
  std::optional<consensus::FetchSnapshot> requirement_;

  SnapshotSpace space_{directory_};
  const SnapshotTransfer::Parts transfer_parts_;
  TimePoint next_space_report_at_;
  std::optional<SnapshotClient> optional_client_;  // Of an optional transfer that has begun.
  bool has_storage_failed_ = false;                // In such a transfer. No other is tried.
  int failed_search_count_ = 0;     // Consecutive searches that found no intact source for a repair.
  bool had_intact_source_ = false;  // At the last such search.
  TimePoint next_repair_checkpoint_at_;
  std::set<NodeId> refusing_source_ids_;  // Sources that have refused to send their damaged records.
  size_t damaged_attempt_count_ = 0;      // Of the transfers that began with a damaged source.
  size_t damaged_source_count_ = 0;       // At the last such repair.
  TimePoint next_damaged_attempt_at_;
  TimePoint next_retention_at_;
  TimePoint next_layout_check_at_ = Clock::now() + layout_copy_delay_;
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate::node
