#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "dialect/lock.h"

namespace quorate::sql {

// A statement that changes more rows is no update of a hot row, and takes no implicit lock.
inline constexpr size_t kMaxImplicitLockCount = 64;

// Why a connection holds a lock. With no reason, the running statement has acquired it.
struct LockHold {
  uint32_t session_count = 0;  // Of the calls of pg_advisory_lock that have had no pg_advisory_unlock.
  bool is_in_transaction = false;
  bool is_explicit = false;  // A statement of the transaction has asked for it.

  bool is_granted_explicitly = false;  // The master knows that it is no implicit lock.
  uint32_t pin_count = 0;  // See SessionLocks::pin_statement_locks and SessionLocks::begin_tentative_calls.

  bool is_needed() const { return session_count != 0 || is_in_transaction || pin_count != 0; }
};
using HeldLocks = absl::flat_hash_map<Lock, LockHold>;
using LockSet = absl::flat_hash_set<Lock>;

// Returns `lock`, or a stronger lock of the same row, or the end.
HeldLocks::const_iterator find_held_lock(const HeldLocks& held, Lock lock);

// Records what one execution of a statement does with locks. An execution never waits for the master. It
// assumes that it gets each lock of which nothing is known, and the session then acquires those. If the
// assumption was wrong, or the snapshot is too old, the statement runs again. Errors are SqlException.
class LockProbe {
 public:
  enum class Action : uint8_t { kLockForTransaction, kLockForSession, kUnlock, kUnlockAll };

  struct Call {
    Action action = Action::kLockForTransaction;
    Lock lock;
    LockWait wait = LockWait::kWait;
    uint32_t group_size = 1;  // The number of tables in a joined row, which has one call for each.
  };

  struct Options {
    std::shared_ptr<const HeldLocks> held;
    std::shared_ptr<const LockSet> refused;  // Since the statement began.
    bool locks_changed_rows = false;         // And the unique keys of the inserted ones.
    bool takes_explicit_locks = true;        // Otherwise the session only reads the changed rows from it.
    bool locks_new_primary_keys = false;
    // The execution will be discarded. So it consumes no sequence value, and fails if it is not short.
    bool is_trial = false;
    // If it is not 0, the execution only lists this many unknown rows of SKIP LOCKED, by skipping them, or
    // keys of pg_try_advisory_lock, by returning false.
    size_t candidate_count = 0;
    bool skips_unknown_rows = false;  // SKIP LOCKED returns only rows that are held.
  };

  explicit LockProbe(Options options) : options_(std::move(options)) {}

  // Each returns whether the statement has the locks.
  bool lock_row(std::span<const Lock> locks, LockWait wait);
  bool lock_advisory(Action action, const Lock& lock, LockWait wait);
  // Returns whether the session held `lock`.
  bool unlock(const Lock& lock);
  void unlock_all();

  bool locks_changed_rows() const { return options_.locks_changed_rows; }
  bool takes_explicit_locks() const { return options_.takes_explicit_locks; }
  bool locks_new_primary_keys() const { return options_.locks_new_primary_keys; }
  bool is_trial() const { return options_.is_trial; }
  // Returns false, and drops all implicit locks, past kMaxImplicitLockCount.
  bool count_changed_row();
  // The execution has inserted into a table that has no key to lock.
  void record_keyless_table() { has_keyless_table_ = true; }
  bool has_keyless_table() const { return has_keyless_table_; }
  void add_implicit_lock(Lock lock) { add_call({.lock = std::move(lock), .wait = LockWait::kImplicit}); }

  // In the order of the execution.
  const std::vector<Call>& get_calls() const { return calls_; }
  size_t count_calls(LockWait wait) const { return std::ranges::count(calls_, wait, &Call::wait); }
  bool is_known(const Lock& lock) const;
  // Afterwards only the calls may be read.
  void drop_knowledge() { options_ = {}; }

 private:
  void add_call(Call call);
  int64_t& get_session_count(const Lock& lock);

  Options options_;
  std::vector<Call> calls_;
  size_t changed_row_count_ = 0;
  size_t listed_candidate_count_ = 0;
  absl::flat_hash_map<Lock, int64_t> session_counts_;  // Of the locks that calls have named.
  bool has_unlocked_all_ = false;
  bool has_keyless_table_ = false;
};

}  // namespace quorate::sql
