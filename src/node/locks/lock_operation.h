// What a connection asks of the master's lock table, and what it gets.
#pragma once

#include <atomic>
#include <memory>
#include <variant>
#include <vector>

#include "base/error.h"
#include "base/sqlstate.h"
#include "base/types.h"
#include "dialect/lock.h"

namespace quorate::node {

// Takes `locks` in order. A connection has at most one such operation unanswered.
struct AcquireLocks {
  std::vector<sql::Lock> locks;
  sql::LockWait wait = sql::LockWait::kWait;
  // For SKIP LOCKED: `locks` holds rows of `group_size` locks, of which `group_count` are wanted. The rows
  // that nobody has released after `snapshot_index` are preferred, since the others have probably been dealt
  // with.
  uint32_t group_size = 1;
  uint32_t group_count = UINT32_MAX;
  Index snapshot_index;
  uint64_t timeout_ms = 0;  // Of each wait. 0 is no timeout.
  bool holds_load = false;  // Its transaction has a large COPY, for which other writes wait.
};

// Also ends the connection's wait. It ignores the locks that the connection lacks.
struct ReleaseLocks {
  std::vector<sql::Lock> locks;
  bool releases_all = false;
  bool has_written = false;  // The next holder must read what the connection has sent to the master.
};

using LockOperation = std::variant<AcquireLocks, ReleaseLocks>;

enum class LockStatus : uint8_t {
  kDone,
  kCancelled,  // By a ReleaseLocks.
  kDeadlock,
  kTimeout,
  kTableFull,
};

enum class LockState : uint8_t { kUntried, kGranted, kRefused };

struct LockResult {
  LockStatus status = LockStatus::kDone;
  std::vector<LockState> states;  // One for each of AcquireLocks::locks.
  Index release_index;            // At least that of the last write by their earlier holders.
};

// The period in which one master keeps a node's locks. It ends with the term, when their link breaks, or when
// the master stops hearing from the node. The node renews it for as long as a session refers to it.
struct LockLease {
  uint64_t number = 0;  // Rises within a run of the node.
  std::atomic<bool> is_lost = false;
};
using LockLeasePointer = std::shared_ptr<const LockLease>;

// Accompanies the write of a connection that holds locks.
struct LockFence {
  uint64_t lease_number = 0;  // 0 if it has lost them.
  bool is_required = false;   // The master refuses the write if the connection has lost its locks.
  // They are released as soon as the write has its log entry, which is a round trip before its client knows.
  std::vector<sql::Lock> released_locks;
};

inline Error make_lost_lock_error() {
  return {.sqlstate = sqlstate::kSerializationFailure,
          .message = "the connection's locks were lost",
          .detail = "The master has changed, or has lost contact with this node.",
          .hint = "The transaction might succeed if retried."};
}

}  // namespace quorate::node
