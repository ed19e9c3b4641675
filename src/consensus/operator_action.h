// What an operator can ask of one node while the cluster has no master.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "consensus/message.h"

namespace quorate::consensus {

// Changes nothing.
struct InspectNode {};

// Lets empty nodes form a cluster after Options::formation_deadline_ms. Lasts for kOperatorPermitTimeout.
struct PermitFormation {};

// Lets a waiting node recover from the replies of any quorum, whatever their disks. If one of those is an old
// copy or empty, the commits that only absent nodes hold are lost. Lasts for kOperatorPermitTimeout, and
// while the node catches up.
struct TrustDisk {
  LogShape accepted_log;  // That of the operator's plan. The node recovers with no less recent one.
};

// Makes the node the only voter, with its present log. The commits that this log lacks are lost. The members
// among `survivor_names` stay, and their voters are promoted again once they have caught up. All others are
// removed. The node refuses while it hears of a more recent log from a node that replays or would be removed.
struct ForceQuorum {
  std::vector<std::string> survivor_names;
};

using OperatorAction = std::variant<InspectNode, PermitFormation, TrustDisk, ForceQuorum>;

// The node's state after an action.
struct OperatorReply {
  std::optional<std::string> refusal;  // Why the action had no effect.
  RecoveryReply state;
  bool has_master = false;
  std::optional<std::string> wait_reason;
  NodeId node_id;
};

}  // namespace quorate::consensus
