#pragma once

#include <map>

#include "consensus/context.h"
#include "consensus/peer_monitor.h"

namespace quorate::consensus {

// After a resumption from old copies of disks, nodes of one cluster can hold different commits. This keeps
// out the messages of the other history, and decides which side stops: the one without a quorum, whatever
// its terms.
class HistoryGuard {
 public:
  HistoryGuard(Context& context, const PeerMonitor& peers) : context_(context), peers_(peers) {}

  // Returns whether the core may process `message`.
  bool admit_message(NodeId from, const Message& message);
  void on_replay_notice(const ReplayNotice& notice);
  // Whether the other history is the cluster's.
  bool must_yield() const;
  // Whether an operator has forced a quorum without this node, or without its commits. It becomes false again
  // if that cluster adds this node.
  bool is_expelled() const { return is_expelled_; }

 private:
  void record_expulsion(bool is_expelled, std::span<const Resumption> resumptions, Index index);
  bool lacks_forced_quorum(std::span<const Resumption> resumptions) const;
  bool shows_later_membership(NodeId from, const Ping& ping) const;
  bool update_conflict(NodeId from, const Message& message);
  bool proves_conflict(const Message& message) const;
  bool is_own_commit(LogPosition position) const;
  bool is_left_behind(NodeId from, const Message& message, bool has_conflict) const;

  Context& context_;
  const PeerMonitor& peers_;
  // The peers with another history. Only a restart changes a node's history.
  std::map<NodeId, Incarnation> conflicting_peers_;
  bool is_membership_superseded_ = false;
  bool is_expelled_ = false;
  // What the node that last decided `is_expelled_` knew: the time of the forced quorum, and an index of its
  // log.
  std::pair<uint64_t, Index> expulsion_version_;
};

}  // namespace quorate::consensus
