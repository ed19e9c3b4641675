#include "consensus/membership_log.h"

#include "consensus/log_shape.h"

namespace quorate::consensus {

MembershipLog::MembershipLog(Membership initial)
    : committed_{.membership = std::move(initial)}, quorum_({committed_.membership}) {}

void MembershipLog::append_batch(const Batch& batch, const NodeConfig* self) {
  MembershipRecord record = decode_membership_record(*batch.payload);
  if (self != nullptr) readdress_sole_voter(record.membership, *self);
  // The cluster's first record replaces this node's cluster file, which may have been written later.
  if (batch.first_index == Index{1}) committed_.membership = record.membership;
  pending_.push_back({get_end(batch), std::move(record)});
  update_quorum();
}

void MembershipLog::truncate_after(Index index) {
  while (!pending_.empty() && pending_.back().position.index > index) pending_.pop_back();
  update_quorum();
}

std::vector<CommandDropped> MembershipLog::commit_through(Index index) {
  std::vector<CommandDropped> dropped_commands;
  while (!pending_.empty() && pending_.front().position.index <= index) {
    Entry& entry = pending_.front();
    if (entry.record.dropped_command) dropped_commands.push_back({*entry.record.dropped_command});
    if (entry.record.membership != committed_.membership) committed_change_ = entry.position;
    committed_ = std::move(entry.record);
    pending_.pop_front();
    update_quorum();
  }
  return dropped_commands;
}

void MembershipLog::update_quorum() {
  std::vector<Membership> memberships{committed_.membership};
  for (const auto& [position, record] : pending_) {
    if (!record.resumptions.empty() && record.resumptions.back().start == position &&
        record.resumptions.back().is_forced)
      memberships.front() = record.membership;
  }
  if (get_latest().membership != memberships.front()) memberships.push_back(get_latest().membership);
  if (memberships == quorum_.get_memberships()) return;
  quorum_ = Quorum(std::move(memberships));
  ++version_;
}

}  // namespace quorate::consensus
