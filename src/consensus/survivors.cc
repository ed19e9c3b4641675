#include "consensus/survivors.h"

#include "consensus/log_shape.h"
#include "consensus/quorum.h"

namespace quorate::consensus {
namespace {

bool has_better_log(const RecoveryReply& left, const RecoveryReply& right) {
  return have_diverged(left.get_history(), right.get_history())
             ? is_later(left.get_history(), right.get_history())
             : is_more_recent(left.log, right.log);
}

bool is_member_of_own_log(const OperatorReply& reply) {
  return reply.state.memberships.back().find_member(reply.node_id) != nullptr;
}

}  // namespace

Survivors::Survivors(const OperatorReplies& replies) {
  for (const auto& [name, reply] : replies) {
    if (reply.state.has_conflicting_commit) continue;
    if (best == nullptr || has_better_log(reply.state, *best) ||
        (!has_better_log(*best, reply.state) && !is_member_of_own_log(replies.at(best_name)))) {
      best_name = name;
      best = &reply.state;
    }
  }
  if (best == nullptr || best->log.end == LogPosition())
    throw std::runtime_error("no node that answers has usable data; restore a backup");
  const Quorum quorum(best->memberships);
  for (const auto& [name, reply] : replies) {
    if (!reply.state.has_conflicting_commit && quorum.find_member(reply.node_id) != nullptr)
      names.push_back(name);
  }
}

bool Survivors::form_quorum() const {
  const Quorum quorum(best->memberships);
  return quorum.is_reached(
      [&](NodeId id) { return std::ranges::count(names, quorum.find_member(id)->config.name) > 0; });
}

std::vector<std::string> Survivors::list_absent_members() const {
  std::vector<std::string> absent_names;
  for (const Member& member : best->memberships.back().members) {
    if (std::ranges::count(names, member.config.name) == 0) absent_names.push_back(member.config.name);
  }
  return absent_names;
}

}  // namespace quorate::consensus
