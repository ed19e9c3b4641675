// The state of a cluster as its nodes report it on /status.
#pragma once

#include <map>

#include "base/cluster_config.h"
#include "node/status/status.h"

namespace quorate::cli {

struct ClusterView {
  std::map<std::string, node::Status> statuses;  // By name, of the nodes that answered.

  // Each returns nullptr if there is none.
  const node::Status* find_status(const std::string& name) const;
  const node::Status* find_master() const;  // The node that reports itself master in the highest term.

  // Whether the node serves, under the master if there is one: it may belong to another cluster by now.
  bool can_serve(const std::string& name) const;
  // Whether the node serves, and does not report that its votes have stalled or that it keeps failing.
  bool can_vote(const std::string& name) const;
  // Whether the voters that answered would form a quorum.
  bool has_answering_quorum() const;
  // Whether the two nodes are the same, or the first has a working link to the second.
  bool can_reach(const std::string& name, const std::string& peer_name) const;

  // The members that the master lists, or else the node with the highest commit index.
  std::vector<node::MemberStatus> get_members() const;
  // The sites with voters whose loss would leave no voter that reaches a quorum, of those that vote now.
  std::vector<std::string> find_critical_sites() const;
  // The nearest voters, as few as form a quorum, that have voted for the master's commit index. Sorted by
  // name.
  std::vector<std::string> find_quorum() const;
};

// Returns where another machine reaches `node`, which listens on `address`: a wildcard host stands for the
// host of its peer address.
Address get_reachable_address(const NodeConfig& node, const Address& address);

// Asks all nodes of `config` at once.
ClusterView fetch_cluster_view(const ClusterConfig& config,
                               std::chrono::milliseconds timeout = std::chrono::seconds(1));

}  // namespace quorate::cli
