#pragma once

#include <list>

#include "execution/replica.h"
#include "node/snapshot/snapshot_protocol.h"

namespace quorate::node {

// Runs the jobs of snapshot_protocol::HashState, each on a thread of its own. Not thread-safe.
class StateHasher {
 public:
  explicit StateHasher(execution::Replica& replica);
  ~StateHasher();

  // Does not block.
  snapshot_protocol::HashState::Reply poll_job(NodeId peer, const snapshot_protocol::HashState& request);

 private:
  class Job;

  execution::Replica& replica_;
  std::list<std::unique_ptr<Job>> jobs_;
};

}  // namespace quorate::node
