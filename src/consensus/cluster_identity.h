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
  bool is_prevailing_in(const Quorum& quorum, ClusterId id) const;
  bool is_prevailing(ClusterId id) const;  // In this node's membership.
  bool is_prevailing_in_sender_membership(const Message& message) const;
  // Whether one message suffices to adopt its `id`. It `is_authoritative` if it shows that a cluster with
  // that ID is running and has this node as a member, or an operator says so.
  bool is_vouched_for(ClusterId id, bool is_authoritative) const;
  // Whether this node is empty, and neither its files nor any message refers to a cluster other than `id`.
  bool is_only_known_cluster(ClusterId id) const;
  // The upper half of every ID that this node's formation can choose, or 0 if it has taken part in none.
  ClusterId get_formation_id() const;

  Context& context_;
  const TimePoint start_time_ = context_.now;
};

}  // namespace quorate::consensus
