#pragma once

#include <map>
#include <string>
#include <vector>

#include "consensus/operator_action.h"

namespace quorate::consensus {

using OperatorReplies = std::map<std::string, OperatorReply>;  // By name, of the nodes that answered.

// The basis of the plans of `trust-disk` and `force-quorum`: the members that can take part in a quorum, and
// the node whose log the others must adopt. It refers to `replies`.
struct Survivors {
  // Throws std::runtime_error if no node has usable data.
  explicit Survivors(const OperatorReplies& replies);

  bool form_quorum() const;
  std::vector<std::string> list_absent_members() const;

  std::vector<std::string> names;  // Without a node that has a member's name at another peer address.
  std::string best_name;
  const RecoveryReply* best = nullptr;
};

}  // namespace quorate::consensus
