#include "consensus/history_guard.h"

namespace quorate::consensus {

bool HistoryGuard::admit_message(NodeId from, const Message& message) {
  const auto entry = conflicting_peers_.find(from);
  if (entry == conflicting_peers_.end() || entry->second != message.incarnation) {
    if (!proves_conflict(message)) {
      conflicting_peers_.erase(from);
      return true;
    }
    conflicting_peers_[from] = message.incarnation;
    context_.log.forget_reported_commit();
  }
  const auto* ping = std::get_if<Ping>(&message.body);
  if (ping == nullptr) return false;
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
  return is_membership_superseded_ ||
         context_.get_quorum().is_blocked([&](NodeId id) { return conflicting_peers_.contains(id); });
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
  // The notice may concern data that an operator has since replaced.
  return notice != nullptr && notice->committed.index <= context_.log.get_commit_index() &&
         contains_position(context_.log.get_shape(), notice->committed);
}

}  // namespace quorate::consensus
