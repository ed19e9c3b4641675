#pragma once

#include <string>
#include <vector>

#include "consensus/membership.h"

namespace quorate::consensus {

// Names one run of a node. A later run has a greater number, even after its disk was rolled back.
using Incarnation = StrongInteger<struct IncarnationTag>;

struct NodeIncarnation {
  NodeId node;
  Incarnation incarnation;

  bool operator==(const NodeIncarnation&) const = default;
};

// Version 1 ends with `incarnations`, and version 2 with `has_held_commits`.
constexpr uint32_t kDurableStateVersion = 3;

// What consensus stores outside the log. The driver treats it as opaque, encodes it with base/codec.h,
// and keeps it when it installs a snapshot.
struct DurableState {
  std::string node_name;
  ClusterId cluster_id;
  Term term;
  NodeId voted_for;  // 0 if this node may still vote in `term`.
  // The disk is known to have lost data, and no recovery has completed since.
  bool is_disk_suspect = true;
  // The last committed change of membership. Without it a restart could wait for removed nodes.
  LogPosition committed_membership;
  std::vector<NodeIncarnation> incarnations;  // The latest known of each node, this one included.
  // The starts of resumptions that a release before MembershipRecord::resumptions has seen, in order. Unlike
  // that list, this one may be incomplete.
  std::vector<LogPosition> unlogged_resumptions;
  bool has_held_commits = false;  // If so, an empty log has lost them.
  // The log was empty at a start, and no recovery has completed since. What it holds now is an arbitrary
  // prefix of the cluster's log, and no copy of what this node has voted for.
  bool is_log_partial = false;
  // The upper half of the ID of a cluster that this node helps to form. An empty directory draws one, and its
  // first recovery adopts that of the other founders.
  ClusterId formation_id;

  bool operator==(const DurableState&) const = default;
};

// `version` is from 1 to kDurableStateVersion.
DurableState decode_durable_state(uint32_t version, const std::string& bytes);

}  // namespace quorate::consensus
