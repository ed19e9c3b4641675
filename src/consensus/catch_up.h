#pragma once

#include <optional>

#include "consensus/peer_monitor.h"
#include "consensus/recovery.h"

namespace quorate::consensus {

// Measures the replay of a node that is behind, and decides whether an optional snapshot would be faster.
// The replay goes on during the transfer, so neither safety nor progress depends on the estimates.
// journal/catch-up.md has the alternatives.
class CatchUp {
 public:
  CatchUp(const Context& context, const PeerMonitor& peers, const Recovery& recovery,
          bool has_installed_snapshot)
      : context_(context), peers_(peers), recovery_(recovery) {
    if (has_installed_snapshot) snapshot_time_ = context.now;
  }

  void run_timers();

  // See the methods of Core with the same names.
  std::optional<NodeId> find_snapshot_source(Index min_index, NodeId preferred = {}) const;
  std::optional<SnapshotProposal> propose_snapshot() const;
  bool is_far_behind() const;
  bool accept_snapshot(Index index);

 private:
  using Seconds = std::chrono::duration<double>;

  struct CommitSample {
    Index index;  // The cluster's commit index.
    TimePoint time;
  };

  // Since this node last had executed all that it knew to be committed.
  struct Backlog {
    Index first_executed_index;
    Duration execution_time{};  // In which batches waited for execution, and so not for the network.
    // The commit rate is measured from the older sample, so that a burst which has ended stops counting.
    CommitSample older_commit;
    CommitSample newer_commit;
  };

  Seconds estimate_replay_time(Index index) const;
  Index get_min_current_index(Index commit_index) const;
  bool has_quorum_of_current_peers() const;
  // `sources` have their round trips.
  void remove_lagging_sources(std::vector<std::pair<Duration, NodeId>>& sources) const;
  NodeId choose_own_source(const std::vector<std::pair<Duration, NodeId>>& sources) const;

  const Context& context_;
  const PeerMonitor& peers_;
  const Recovery& recovery_;
  // Of the last snapshot, until the node is current at least kSnapshotCooldown later. A node that cannot keep
  // up would otherwise take snapshots without end.
  std::optional<TimePoint> snapshot_time_;
  std::optional<Backlog> backlog_;
  TimePoint sample_time_;
  Index executed_index_;
  Duration batch_time_{};  // For which batches have waited since `executed_index_` last changed.
};

}  // namespace quorate::consensus
