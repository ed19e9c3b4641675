#include "consensus/history_guard.h"

#include <algorithm>

namespace quorate::consensus {

namespace {

// Returns the time of the last forced quorum among `resumptions` that `others` lack, or nullopt.
std::optional<uint64_t> find_exclusive_force_time_ms(std::span<const Resumption> resumptions,
                                                     std::span<const Resumption> others) {
  std::optional<uint64_t> time_ms;
  for (const Resumption& resumption : resumptions) {
    if (resumption.is_forced && std::ranges::count(others, resumption) == 0) time_ms = resumption.time_ms;
  }
  return time_ms;
}

// Whether `resumptions` have a forced quorum that `others` lack. If each has one, the later prevails.
bool has_later_forced_quorum(std::span<const Resumption> resumptions, std::span<const Resumption> others) {
  const std::optional<uint64_t> time_ms = find_exclusive_force_time_ms(resumptions, others);
  return time_ms && time_ms >= find_exclusive_force_time_ms(others, resumptions);
}

}  // namespace

bool HistoryGuard::admit_message(NodeId from, const Message& message) {
  if (const auto* notice = std::get_if<CommitConflict>(&message.body); notice && notice->is_expulsion) {
    // This node may have been added again since, and have caught up.
    if (is_own_commit(notice->committed) && lacks_forced_quorum(notice->resumptions))
      record_expulsion(true, notice->resumptions, message.committed.index);
    return false;
  }
  const bool has_conflict = update_conflict(from, message);
  const auto* ping = std::get_if<Ping>(&message.body);
  if (is_left_behind(from, message, has_conflict)) {
    // The sender may know none of the later members, and so not the master.
    if (ping != nullptr && !context_.conflicting_commit && !must_yield()) {
      context_.send_message(from, CommitConflict{message.committed, /*is_expulsion=*/true,
                                                 context_.log.get_memberships().get_latest().resumptions});
    }
    return false;
  }
  // A node that follows a master pings only its members.
  if (!has_conflict && ping != nullptr && !ping->is_reply && ping->status.is_following &&
      lacks_forced_quorum(ping->status.resumptions))
    record_expulsion(false, ping->status.resumptions, message.committed.index);
  if (!has_conflict || ping == nullptr) return !has_conflict;
  // The sender may lack the evidence, such as DurableState::unlogged_resumptions.
  context_.send_message(from, CommitConflict{message.committed});
  is_membership_superseded_ |= shows_later_membership(from, *ping);
  return false;
}

// Old copies of one site's disks can be a whole quorum, of the membership before the cluster grew. `ping` is
// of another history. After a pause, its sender still reports the master that it followed before.
bool HistoryGuard::shows_later_membership(NodeId from, const Ping& ping) const {
  const Quorum& quorum = context_.get_quorum();
  const NodeId master = ping.status.master;
  const bool is_master_in_own_history = master == context_.self || (peers_.find_status(master) != nullptr &&
                                                                    !conflicting_peers_.contains(master));
  // With the same voters, only one history has a quorum anyway.
  return !ping.is_reply && ping.status.is_following && !quorum.has_voter(from) &&
         !quorum.get_memberships().back().spans_two_sites() &&
         ping.status.voter_hash != quorum.hash_voters() && !is_master_in_own_history;
}

void HistoryGuard::on_replay_notice(const ReplayNotice& notice) {
  if (context_.log.get_commit_index() != Index() && lacks_forced_quorum(notice.resumptions) &&
      std::ranges::count(notice.member_ids, context_.self) == 0)
    record_expulsion(true, notice.resumptions, notice.membership_position.index);
}

// A peer that lags may not know that this node has been added again, so the peer that knows the most decides.
// At the same commit index, a peer that takes this node for a member has the further batch that adds it.
void HistoryGuard::record_expulsion(bool is_expelled, std::span<const Resumption> resumptions, Index index) {
  const std::pair version(*find_exclusive_force_time_ms(resumptions, {}), index);
  if (version < expulsion_version_ || (version == expulsion_version_ && is_expelled)) return;
  is_expelled_ = is_expelled;
  expulsion_version_ = version;
}

bool HistoryGuard::lacks_forced_quorum(std::span<const Resumption> resumptions) const {
  return has_later_forced_quorum(resumptions, context_.log.get_memberships().get_latest().resumptions);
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
