// A node whose layout ID is not the master's adopts that by a snapshot, and so by a restart. The nodes take
// turns, so that the cluster keeps its quorum.
#pragma once

#include <optional>
#include <span>

#include "node/snapshot/snapshot_protocol.h"

namespace quorate::node {

struct MemberLayout {
  NodeId id;
  bool is_voter = false;
  Duration round_trip{};
  std::optional<snapshot_protocol::SourceState> state;  // nullopt if the member has not answered.
};

// Returns the nearest member that has the master's layout, if it is the turn of `self_id` to copy that.
// `members` include `self_id`. A member with other libraries has no turn: it would rebuild its indexes again.
const MemberLayout* find_layout_source(NodeId self_id, std::span<const MemberLayout> members);

}  // namespace quorate::node
