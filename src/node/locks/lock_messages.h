// The messages between a node's LockClient and the master's LockServer. They travel on the escalation
// channel, in order with the node's writes. None is ever sent again: a broken link ends the lease.
#pragma once

#include "execution/entry.h"
#include "node/locks/lock_operation.h"

namespace quorate::node {

// A lease ends after this much silence. No promise depends on it: see LockFence.
inline constexpr Duration kLockLeaseTimeout = std::chrono::seconds(2);
inline constexpr Duration kLockHeartbeatInterval = std::chrono::milliseconds(250);

struct NumberedLockOperation {
  uint64_t request_id = 0;
  uint64_t connection_id = 0;
  LockOperation operation;
};

// Without operations, it only renews the lease.
struct LockRequests {
  Term term;
  execution::OriginId origin;
  uint64_t lease_number = 0;
  std::vector<NumberedLockOperation> operations;
};

struct NumberedLockResult {
  uint64_t request_id = 0;
  LockResult result;
};

struct LockReplies {
  execution::OriginId origin;
  uint64_t lease_number = 0;
  bool has_lease_expired = false;
  std::vector<NumberedLockResult> results;
};

}  // namespace quorate::node
