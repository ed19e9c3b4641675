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
  // Whether a master's heartbeat suffices to adopt its `id`.
  bool is_vouched_for(ClusterId id) const;

  Context& context_;
  const TimePoint start_time_ = context_.now;
};

}  // namespace quorate::consensus
