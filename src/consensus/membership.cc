#include "consensus/membership.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/limits.h"
#include "consensus/quorum.h"

namespace quorate::consensus {
namespace {

constexpr uint32_t kMembershipRecordVersion = 2;

}  // namespace

const Member* Membership::find_member(NodeId id) const {
  const auto member = std::ranges::find(members, id, &Member::id);
  return member == members.end() ? nullptr : &*member;
}

const Member* Membership::find_member_by_name(std::string_view name) const {
  const auto member =
      std::ranges::find_if(members, [&](const Member& entry) { return entry.config.name == name; });
  return member == members.end() ? nullptr : &*member;
}

bool Membership::has_voter(NodeId id) const {
  const Member* member = find_member(id);
  return member != nullptr && member->is_voter();
}

bool Membership::spans_two_sites() const {
  const auto first = std::ranges::find_if(members, &Member::is_voter);
  return std::any_of(first, members.end(), [&](const Member& member) {
    return member.is_voter() && member.config.site != first->config.site;
  });
}

Membership make_membership(const std::vector<NodeConfig>& nodes) {
  Membership membership;
  for (const NodeConfig& node : nodes) membership.members.push_back({make_node_id(node), node});
  std::ranges::sort(membership.members, {}, [](const Member& member) { return member.config.name; });
  return membership;
}

void readdress_sole_voter(Membership& membership, const NodeConfig& self) {
  if (std::ranges::count_if(membership.members, &Member::is_voter) != 1) return;
  Member& voter = *std::ranges::find_if(membership.members, &Member::is_voter);
  if (voter.config.name != self.name) return;
  voter.config.peer_address = self.peer_address;
  voter.id = make_node_id(self);
}

std::optional<std::string> find_membership_error(const Membership& membership, bool allow_single_site) {
  if (membership.members.size() > limits::kMaxMemberCount) {
    return fmt::format("a cluster can have at most {} nodes", limits::kMaxMemberCount);
  }
  std::set<std::string_view> names;
  for (const Member& member : membership.members) {
    if (!names.insert(member.config.name).second)
      return fmt::format("node name \"{}\" is in use", member.config.name);
  }
  if (std::ranges::none_of(membership.members, &Member::is_voter)) return "a cluster needs a voter";
  if (!allow_single_site && !membership.spans_two_sites()) {
    return "the voters must span two sites, unless allow_single_site = true";
  }
  return std::nullopt;
}

std::optional<std::string> find_critical_site(const Membership& membership) {
  const Quorum quorum({membership});
  for (const Member& member : membership.members) {
    const std::string& site = member.config.site;
    if (quorum.is_blocked([&](NodeId id) { return membership.find_member(id)->config.site == site; })) {
      return site;
    }
  }
  return std::nullopt;
}

Membership apply_change(Membership membership, const MembershipChange& change) {
  const auto get_name = [](const Member& member) { return member.config.name; };
  std::vector<Member>& members = membership.members;
  if (const auto* addition = std::get_if<AddNode>(&change)) {
    const NodeConfig& node = addition->config;
    members.insert(std::ranges::upper_bound(members, node.name, {}, get_name),
                   {.id = make_node_id(node), .config = node, .is_learner = node.is_voter});
  } else if (const auto* update = std::get_if<SetNode>(&change)) {
    const NodeConfig& node = update->config;
    const NodeId id = make_node_id(node);
    if (const auto member = std::ranges::find(members, node.name, get_name); member != members.end())
      *member = {.id = id, .config = node, .is_learner = node.is_voter && !membership.has_voter(id)};
  } else {
    std::erase_if(members, [&](const Member& member) {
      return member.config.name == std::get<RemoveNode>(change).name;
    });
  }
  return membership;
}

Membership keep_survivors(Membership membership, NodeId self,
                          const std::vector<std::string>& survivor_names) {
  std::erase_if(membership.members, [&](const Member& member) {
    return member.id != self && std::ranges::count(survivor_names, member.config.name) == 0;
  });
  for (Member& member : membership.members) {
    member.config.is_voter |= member.id == self;
    member.is_learner = member.config.is_voter && member.id != self;
  }
  return membership;
}

SharedBytes encode_membership_record(const MembershipRecord& record) {
  std::string payload = encode(kMembershipRecordVersion);
  encode_to(payload, record);
  return std::make_shared<const std::string>(std::move(payload));
}

MembershipRecord decode_membership_record(std::string_view payload) {
  Decoder decoder(payload);
  const auto version = decoder.read<uint32_t>();
  if (version == 0 || version > kMembershipRecordVersion) {
    throw DecodeError(
        fmt::format("membership record has version {}, expected 1 to {}", version, kMembershipRecordVersion));
  }
  MembershipRecord record;
  decoder.read_into(record.cluster_id);
  decoder.read_into(record.membership);
  decoder.read_into(record.dropped_command);
  if (version > 1) {
    decoder.read_into(record.resumptions);
    decoder.read_into(record.time_ms);
  }
  if (!decoder.is_at_end()) throw DecodeError("membership record has trailing bytes");
  // Earlier releases stored the hash of the name alone.
  for (Member& member : record.membership.members) member.id = make_node_id(member.config);
  if (const auto error = find_membership_error(record.membership, /*allow_single_site=*/true)) {
    throw DecodeError("invalid membership record: " + *error);
  }
  return record;
}

}  // namespace quorate::consensus
