#include "node/snapshot/layout_source.h"

namespace quorate::node {

const MemberLayout* find_layout_source(NodeId self_id, std::span<const MemberLayout> members) {
  const auto is_current = [](const MemberLayout& member) { return member.state && member.state->is_current; };
  const auto master = std::ranges::find_if(
      members, [&](const MemberLayout& member) { return is_current(member) && member.state->is_master; });
  if (master == members.end()) return nullptr;
  const MemberLayout* source = &*master;
  std::optional<NodeId> next_id;
  for (const MemberLayout& member : members) {
    if (member.is_voter && !is_current(member)) return nullptr;
    if (!is_current(member) || member.state->semantics != master->state->semantics) continue;
    if (member.state->layout_id != master->state->layout_id) {
      next_id = std::min(next_id.value_or(member.id), member.id);
    } else if (member.round_trip < source->round_trip) {
      source = &member;
    }
  }
  return next_id == self_id ? source : nullptr;
}

}  // namespace quorate::node
