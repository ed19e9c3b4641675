#pragma once

#include <mutex>
#include <set>
#include <thread>

#include "base/wakeup.h"
#include "node/consensus_driver.h"
#include "node/snapshot/layout_source.h"
#include "node/snapshot/snapshot_receiver.h"
#include "node/snapshot/snapshot_space.h"

namespace quorate::node {

// Fetches the snapshots that consensus requires, those that replace damaged data, those that have the
// master's layout, and the optional ones that are faster than a replay, on a thread of its own. It then
// restarts the process, which installs the snapshot. Thread-safe.
class SnapshotFetcher {
 public:
  // Runs its argument on the thread that owns the driver, and waits for it.
  using DriverVisitor = std::function<void(const std::function<void(ConsensusDriver&)>&)>;

  SnapshotFetcher(RpcEndpoint& rpc, const DataDirectory& directory, DriverVisitor visit_driver,
                  std::function<void()> restart_process, NodeId self_id, Duration layout_copy_delay);
  ~SnapshotFetcher();

  void require_snapshot(const consensus::FetchSnapshot& request);

 private:
  struct Sources {
    std::optional<NodeId> intact;
    std::vector<NodeId> damaged;  // Empty if there is an intact one.
  };

  template <typename Function>
  auto query_core(Function function);
  std::optional<consensus::FetchSnapshot> get_requirement();
  void fetch_required_snapshot(const consensus::FetchSnapshot& request);
  void repair_damage();
  bool check_space(NodeId source);
  void try_transfer(NodeId source, Index min_index);
  void try_merged_transfer(std::vector<NodeId> sources, Index min_index, bool accepts_damaged_pages);
  bool receive_merged_snapshot(SnapshotClient& client, std::span<const NodeId> donors, Index min_index);
  SnapshotClient::Options make_merge_options(Index min_index);
  void retain_peer_logs(Index index);
  std::optional<NodeId> choose_source(Index min_index, bool can_switch);
  Sources find_sources(Index min_index);
  std::optional<NodeId> read_previous_source();
  void check_log_reaches_snapshot();
  std::optional<MemberLayout> find_layout_source();
  void copy_master_layout();
  bool wait_for_restart_turn();
  void consider_optional_snapshot();
  bool fetch_optional_snapshot(const consensus::SnapshotProposal& proposal);
  SnapshotReceiver prepare_receiver(SnapshotClient& client, Index min_index) const;
  std::filesystem::path get_source_path() const;
  void install_snapshot(SnapshotClient& client);
  void discard_transfer();

  RpcEndpoint& rpc_;
  const DataDirectory& directory_;
  const DriverVisitor visit_driver_;
  const std::function<void()> restart_process_;
  const NodeId self_id_;
  const Duration layout_copy_delay_;

  std::mutex mutex_;
  std::optional<consensus::FetchSnapshot> requirement_;

  SnapshotSpace space_{directory_};
  TimePoint next_space_report_at_;
  std::optional<SnapshotClient> optional_client_;  // Of an optional transfer that has begun.
  bool has_storage_failed_ = false;                // In such a transfer. No other is tried.
  int failed_search_count_ = 0;           // Consecutive searches that found no intact source for a repair.
  std::set<NodeId> refusing_source_ids_;  // Sources that have refused to send their damaged records.
  size_t merge_count_ = 0;
  size_t merged_source_count_ = 0;  // Of the last merge.
  TimePoint next_merge_at_;
  TimePoint next_retention_at_;
  TimePoint next_layout_check_at_ = Clock::now() + layout_copy_delay_;
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate::node
