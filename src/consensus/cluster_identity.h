#pragma once

#include "consensus/context.h"

namespace quorate::consensus {

// Keeps the messages of other clusters out, and lets a node with an empty disk learn its cluster's ID.
class ClusterIdentity {
 public:
  explicit ClusterIdentity(Context& context) : context_(context) {}

  // Returns whether the core may process `message`.
  bool admit_message(NodeId from, const Message& message);

 private:
  // Whether the nodes that have `id` intersect every quorum.
  bool is_prevailing(ClusterId id) const;
  // Whether one message suffices to adopt its `id`.
  bool is_vouched_for(ClusterId id, bool is_from_master) const;
  // The upper half of every ID that this node's formation can choose, or 0 if it has taken part in none.
  ClusterId get_formation_id() const;

  Context& context_;
};

}  // namespace quorate::consensus
