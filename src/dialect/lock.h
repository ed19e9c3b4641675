// Row locks and advisory locks, as statements name them and as they travel to the master.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/error.h"

namespace quorate::sql {

// In ascending strength. An advisory lock is kShare or kUpdate.
// Only the master uses the last four, for a command that has waited for a row. They are the first four,
// except that such commands do not exclude each other.
enum class LockMode : uint8_t {
  kKeyShare,
  kShare,
  kNoKeyUpdate,
  kUpdate,
  kKeyRead,
  kRead,
  kWrite,
  kKeyWrite,
};
inline constexpr std::array kLockModes = {LockMode::kKeyShare, LockMode::kShare, LockMode::kNoKeyUpdate,
                                          LockMode::kUpdate};

constexpr bool is_command_mode(LockMode mode) {
  return mode > LockMode::kUpdate;
}
constexpr LockMode get_client_mode(LockMode mode) {
  return kLockModes[static_cast<size_t>(mode) % kLockModes.size()];
}
constexpr LockMode get_command_mode(LockMode mode) {
  return static_cast<LockMode>(static_cast<size_t>(mode) + kLockModes.size());
}

// PostgreSQL's table of conflicting row locks.
constexpr bool are_conflicting(LockMode left, LockMode right) {
  return !(is_command_mode(left) && is_command_mode(right)) &&
         static_cast<int>(get_client_mode(left)) + static_cast<int>(get_client_mode(right)) >=
             static_cast<int>(LockMode::kUpdate);
}

// What a statement does about a lock that another client holds. Among locking clauses, the highest applies.
enum class LockWait : uint8_t {
  kWait,
  kSkip,    // SKIP LOCKED
  kNoWait,  // NOWAIT
  kTry,     // pg_try_advisory_lock and the like
  // The statement has not asked for the lock. It waits while the lock changes hands, and else goes on
  // without.
  kImplicit,
};

enum class LockKind : uint8_t { kRow, kAdvisory, kAdvisoryPair };

struct LockKey {
  LockKind kind = LockKind::kRow;
  std::string table;  // Of a row, in lower case, as the statement that locked it saw it.
  // A hash of the row's primary key, or the advisory key. The first of a pair of keys is the high half.
  int64_t value = 0;
  int64_t table_oid = 0;  // It identifies the table, whose name may change.

  bool operator==(const LockKey& other) const {
    return kind == other.kind && value == other.value && table_oid == other.table_oid;
  }
  template <typename State>
  friend State AbslHashValue(State state, const LockKey& key) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), key.kind, key.value, key.table_oid);
  }
};

// The LockKey::value that LOCK TABLE locks.
inline constexpr int64_t kTableLockKey = 0;

struct Lock {
  LockKey key;
  LockMode mode = LockMode::kUpdate;

  bool operator==(const Lock&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const Lock& lock) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), lock.key, lock.mode);
  }
};

// An update of a row's primary key. Both values are as in LockKey.
struct KeyChange {
  int64_t table_oid = 0;
  int64_t old_value = 0;
  int64_t new_value = 0;
};

inline constexpr const char* kDeadlockDetected = "40P01";
inline constexpr const char* kLockNotAvailable = "55P03";

inline Error make_deadlock_error() {
  return {.sqlstate = kDeadlockDetected,
          .message = "deadlock detected",
          .detail = "The lock's holder waits for a lock of this connection.",
          .hint = "Retry the transaction, and take locks in one order."};
}

inline Error make_lock_timeout_error() {
  return {kLockNotAvailable, "canceling statement due to lock timeout"};
}

// Of one connection, and of the cluster.
inline constexpr size_t kMaxConnectionLockCount = 100'000;
inline constexpr size_t kMaxLockCount = 500'000;

}  // namespace quorate::sql
