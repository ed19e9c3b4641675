#pragma once

#include "node/snapshot/snapshot_client.h"

namespace quorate::node {

// Lets the voters that restart for a repair do so one at a time, so that the cluster keeps its quorum. A node
// announces its restart before it asks the others, so of two nodes at least one sees the other.
class RestartTurn {
 public:
  struct Voter {
    NodeId id;
    bool is_reachable = false;
  };
  // Returns the other voters, or none if this node need not wait any longer.
  using VoterLister = std::function<std::vector<Voter>()>;

  // Blocks until no other voter is about to restart or catching up, or until a timeout. The turn lasts until
  // the object is destroyed.
  RestartTurn(RpcEndpoint& rpc, NodeId self_id, const VoterLister& list_voters);
  RestartTurn(const RestartTurn&) = delete;
  ~RestartTurn();

  // Whether this process has a turn, or asks for one. Thread-safe.
  static bool is_announced();
  // Notes that `peer` asks for a turn, so that its absence afterwards counts as a restart. Thread-safe.
  static void record_request(NodeId peer);
};

}  // namespace quorate::node
