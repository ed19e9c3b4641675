#include "consensus/history_guard.h"

#include <algorithm>

namespace quorate::consensus {

bool HistoryGuard::admit_message(NodeId from, const Message& message) {
  if (const auto* notice = std::get_if<CommitConflict>(&message.body); notice && notice->is_expulsion) {
    // This node may have been added again since, and have caught up.
    is_expelled_ |= is_own_commit(notice->committed) &&
                    context_.log.get_history().get_last_resumption() != message.last_resumption;
    return false;
  }
  const bool has_conflict = update_conflict(from, message);
  const auto* ping = std::get_if<Ping>(&message.body);
  if (is_left_behind(from, message, has_conflict)) {
    // Only the master is sure that the sender has not been added again.
    if (ping != nullptr && context_.master == context_.self)
      context_.send_message(from, CommitConflict{message.committed, /*is_expulsion=*/true});
    return false;
  }
  if (!has_conflict || ping == nullptr) return !has_conflict;
  // The sender may lack the evidence, such as DurableState::unlogged_resumptions.
  context_.send_message(from, CommitConflict{message.committed});
  // Old copies of one site's disks can be a whole quorum, of the membership before the cluster grew. A node
  // that follows a master pings only its members.
  const Quorum& quorum = context_.get_quorum();
  is_membership_superseded_ |= !ping->is_reply && ping->status.is_following && !quorum.has_voter(from) &&
                               !quorum.get_memberships().back().spans_two_sites();
  return false;
}

bool HistoryGuard::must_yield() const {
  return is_membership_superseded_ || is_expelled_ ||
         context_.get_quorum().is_blocked([&](NodeId id) { return conflicting_peers_.contains(id); });
}

// Returns whether `from` has another history.
bool HistoryGuard::update_conflict(NodeId from, const Message& message) {
  const auto entry = conflicting_peers_.find(from);
  if (entry != conflicting_peers_.end() && entry->second == message.incarnation) return true;
  if (!proves_conflict(message)) {
    conflicting_peers_.erase(from);
    return false;
  }
  conflicting_peers_[from] = message.incarnation;
  context_.log.forget_reported_commit();
  return true;
}

bool HistoryGuard::proves_conflict(const Message& message) const {
  if (context_.contradicts_commit(message.committed) ||
      have_diverged(context_.log.get_history(), message.committed, message.last_resumption))
    return true;
  if (const auto* ping = std::get_if<Ping>(&message.body))
    return context_.contradicts_history(ping->status.get_history());
  if (const auto* reply = std::get_if<RecoveryReply>(&message.body))
    return context_.contradicts_history(reply->get_history());
  const auto* notice = std::get_if<CommitConflict>(&message.body);
  return notice != nullptr && is_own_commit(notice->committed);
}

// A notice may concern data that an operator has since replaced.
bool HistoryGuard::is_own_commit(LogPosition position) const {
  return position.index <= context_.log.get_commit_index() &&
         contains_position(context_.log.get_shape(), position);
}

// Whether a forced quorum in this node's log has removed `from`, or lacks its commits. Such nodes may still
// be a quorum of the earlier membership, so they must neither learn this node's terms nor impose theirs.
bool HistoryGuard::is_left_behind(NodeId from, const Message& message, bool has_conflict) const {
  return std::ranges::any_of(
      context_.log.get_memberships().get_latest().resumptions, [&](const Resumption& resumption) {
        if (!resumption.is_forced || message.committed == LogPosition()) return false;
        const auto* ping = std::get_if<Ping>(&message.body);
        const bool lacks_resumption = ping != nullptr
                                          ? std::ranges::count(ping->status.resumptions, resumption) == 0
                                          : message.last_resumption.index < resumption.start.index;
        return lacks_resumption && (has_conflict || context_.get_quorum().find_member(from) == nullptr);
      });
}

}  // namespace quorate::consensus
