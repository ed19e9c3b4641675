// The rules by which a node that has started may vote again. docs/consensus.md states them.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>

#include "consensus/options.h"

namespace quorate::consensus {

// All that a recovering node knows about itself and its peers.
struct RecoveryEvidence {
  const Options& options;
  NodeId self;
  RecoveryReply own_reply;                         // What this node answers to its peers.
  const std::map<NodeId, RecoveryReply>& replies;  // Recent ones, to this incarnation's requests.
  // The peers that have kept running, or have recovered, since this node's start.
  std::set<NodeId> recovered_peers;
  // A peer that has restarted in the same outage as this node has skipped terms. See kTrustTermGap.
  bool has_peer_skipped_terms = false;
  Index cluster_commit_index;  // The highest that any node has reported.

  // See Context.
  ClusterId cluster_id;
  const std::map<NodeId, ClusterId>& other_cluster_ids;
  bool has_heard_other_master = false;
  bool has_member_marker = false;
  bool may_predate_growth = false;
  bool is_witnessed = false;

  std::optional<LogShape> accepted_log;  // Set while an operator's TrustDisk lasts.
  // A peer that still replays its log, and may have commits that the replies and this node lack.
  std::optional<NodeId> replaying_peer;
};

namespace recovery_decision {

// The evidence does not suffice.
struct Wait {
  std::optional<std::string> reason;  // For an operator. nullopt if the wait ends by itself.
};

// Every node of the cluster file is empty, and no cluster has contacted any of them.
struct Form {};

// The replies intersect every quorum, so the node has recovered once it has flushed `target`.
struct CatchUp {
  LogPosition target;
  bool must_skip_terms = false;
  bool is_confirmed = true;  // False if the replies suffice only because no voter is left to wait for.
};

// The replies suffice only if no disk is an undetectable old copy. The node accepts that risk once this has
// been the decision for kDiskTrustDelay, or at once for an operator.
struct TrustDisks {
  LogPosition target;
  bool must_skip_terms = false;
  Wait wait;  // Until then.
};

}  // namespace recovery_decision

using RecoveryDecision = std::variant<recovery_decision::Wait, recovery_decision::Form,
                                      recovery_decision::CatchUp, recovery_decision::TrustDisks>;

// A pure function of `evidence`.
RecoveryDecision decide_recovery(const RecoveryEvidence& evidence);

// Returns the latest among `own_history` and those of `replies` that a node with `own_history` can copy.
History find_latest_history(History own_history, const std::map<NodeId, RecoveryReply>& replies);
// Returns the peer with the most recent log that continues the latest history, or nullopt if `own_log` is
// such a log.
std::optional<NodeId> find_most_recent_reply(const History& own_history, const LogShape& own_log,
                                             const std::map<NodeId, RecoveryReply>& replies);

}  // namespace quorate::consensus
