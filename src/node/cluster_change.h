// What an operator can ask of the master.
#pragma once

#include "base/error.h"
#include "consensus/membership.h"

namespace quorate::node {

struct TransferMaster {
  std::optional<std::string> successor;  // By default, the best placed other voter.
};

using ClusterChange =
    std::variant<TransferMaster, consensus::AddNode, consensus::RemoveNode, consensus::SetNode>;

// On success, the name of the new master, or of the node that was added, changed or removed.
using ClusterChangeOutcome = std::variant<std::string, Error>;

}  // namespace quorate::node
