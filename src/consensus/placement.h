#pragma once

#include <optional>

#include "consensus/replicator.h"

namespace quorate::consensus {

// Chooses a master's successor, and decides when moving the mastership is worth a handover.
class Placement {
 public:
  // `quiet_end` is the earliest time at which to propose a move.
  Placement(const Context& context, const PeerMonitor& peers, const Replicator& replicator,
            TimePoint quiet_end)
      : context_(context), peers_(peers), replicator_(replicator), quiet_end_(quiet_end) {}

  // Whether `id` is a caught-up voter that is willing to be master.
  bool can_succeed(NodeId id) const;
  // Returns the best placed node among `candidates` that can succeed. A near tie goes to this site.
  std::optional<NodeId> choose_successor(NodePredicate candidates) const;
  // Returns a successor once one has been clearly better placed for kPlacementHoldPeriod, and then none
  // for kPlacementCooldown. Neither period delays the first move from a slow disk.
  std::optional<NodeId> propose_move();

 private:
  std::optional<NodeId> find_better_connected_voter();

  const Context& context_;
  const PeerMonitor& peers_;
  const Replicator& replicator_;
  TimePoint quiet_end_;
  std::optional<TimePoint> misplaced_since_;
  bool has_proposed_move_ = false;
  Index commit_index_;
  TimePoint progress_time_ = context_.now;  // When commits last advanced, or had no better connected voter.
};

}  // namespace quorate::consensus
