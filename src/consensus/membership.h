// Who belongs to the cluster, and the changes that an operator can make to that.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/batch.h"
#include "base/cluster_config.h"
#include "consensus/cluster_id.h"
#include "consensus/history.h"

namespace quorate::consensus {

struct Member {
  NodeId id;
  NodeConfig config;
  bool is_learner = false;  // Added as a voter, but not caught up yet.

  bool is_voter() const { return config.is_voter && !is_learner; }
  bool operator==(const Member&) const = default;
};

struct Membership {
  std::vector<Member> members;  // Sorted by name.

  // Returns nullptr if `id` is not a member.
  const Member* find_member(NodeId id) const;
  const Member* find_member_by_name(std::string_view name) const;
  bool has_voter(NodeId id) const;
  bool spans_two_sites() const;  // Whether its voters do.
  bool operator==(const Membership&) const = default;
};

Membership make_membership(const std::vector<NodeConfig>& nodes);

// A sole voter cannot be removed and added again, so it takes its peer address from its cluster file. Does
// nothing unless `self` names the only voter of `membership`.
void readdress_sole_voter(Membership& membership, const NodeConfig& self);

// Returns why no cluster may run with `membership`, or nullopt if one may.
std::optional<std::string> find_membership_error(const Membership& membership, bool allow_single_site);

// Returns a site whose loss would stop commits, for a warning at start-up.
std::optional<std::string> find_critical_site(const Membership& membership);

// A voter joins as a learner, and the master promotes it once it has caught up.
struct AddNode {
  NodeConfig config;
};
struct RemoveNode {
  std::string name;
};
// Replaces the settings of the member of the same name, which keeps its data. It is a learner first if it
// gains a vote, or keeps one at another peer address.
struct SetNode {
  NodeConfig config;
};
using MembershipChange = std::variant<AddNode, RemoveNode, SetNode>;

// The result still has to pass find_membership_error.
Membership apply_change(Membership membership, const MembershipChange& change);

// Returns `self`, which is a member, as the only voter. The other members among `survivor_names` stay, their
// voters as learners.
Membership keep_survivors(Membership membership, NodeId self, const std::vector<std::string>& survivor_names);

// The payload of a BatchKind::kMembership batch.
struct MembershipRecord {
  ClusterId cluster_id;
  Membership membership;
  // The command that followers refused, if this batch opens the term that dropped it.
  std::optional<LogPosition> dropped_command;
  // All of the log up to this batch. A checkpoint stores the record, so they outlast the log and travel with
  // snapshots. Version 1 lacks this field.
  std::vector<Resumption> resumptions;
  // By its master's clock. It tells the batch from that of a history which has used the same term, as after
  // an undetected rollback of all disks. Version 1 lacks this field.
  uint64_t time_ms = 0;
};

SharedBytes encode_membership_record(const MembershipRecord& record);
// Throws DecodeError.
MembershipRecord decode_membership_record(std::string_view payload);

}  // namespace quorate::consensus
