#pragma once

#include <map>

#include "consensus/context.h"

namespace quorate::consensus {

// After a resumption from old copies of disks, nodes of one cluster can hold different commits. This keeps
// out the messages of the other history, and decides which side stops: the one without a quorum, whatever
// its terms.
class HistoryGuard {
 public:
  explicit HistoryGuard(Context& context) : context_(context) {}

  // Returns whether the core may process `message`.
  bool admit_message(NodeId from, const Message& message);
  // Whether the other history is the cluster's.
  bool must_yield() const;
  // Whether an operator has forced a quorum without this node, or without its commits.
  bool is_expelled() const { return is_expelled_; }

 private:
  bool update_conflict(NodeId from, const Message& message);
  bool proves_conflict(const Message& message) const;
  bool is_own_commit(LogPosition position) const;
  bool is_left_behind(NodeId from, const Message& message, bool has_conflict) const;

  Context& context_;
  // The peers with another history. Only a restart changes a node's history.
  std::map<NodeId, Incarnation> conflicting_peers_;
  bool is_membership_superseded_ = false;
  bool is_expelled_ = false;
};

}  // namespace quorate::consensus
