// What the master's workers and its lock table (node/locks) know of each other.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <span>

#include "base/adaptive_mutex.h"
#include "base/mailbox.h"
#include "dialect/updated_rows.h"
#include "execution/scheduler/task.h"

namespace quorate::execution {

// A task that is parked until Master::resume_lock_waiters.
struct RowWait {
  CommandId id;
  LockOwner owner;  // See Task::lock_client_id.
  std::vector<sql::Lock> rows;
  TimePoint implicit_end_time;     // Of its waits for implicit locks.
  uint32_t timeout_ms = 0;         // Of each wait, or 0.
  std::weak_ptr<LockToken> token;  // It expires once the task has its log entry.
  bool changes_schema = false;     // So it may end a load or a stepped change, for which the holders wait.
};

// Orders each write of a row with the grants of that row's lock: either the write waits for the holder, or
// the holder learns the write's index. Executions list their rows only while the lock table *tracks* writes,
// which it does from a grant until it has been idle for a while. Thread-safe.
class LockedRows {
 public:
  // Those of one row in one mode.
  struct Holders {
    std::optional<LockOwner> sole_holder;   // Its own writes do not wait.
    TimePoint end_time = TimePoint::min();  // Writes wait until then. It is the maximum for an explicit lock.
  };
  using LockedRow = std::array<Holders, sql::kLockModes.size()>;

  // As the time of a write, it makes that pass all implicit locks.
  static constexpr TimePoint kAfterImplicitLocks = TimePoint::max() - Duration(1);

  // These are for the workers. Calls that record a write must not overlap, and each that succeeds must be
  // followed by the installation of `index`.
  bool is_tracking() const { return untracked_index_.load(std::memory_order_relaxed) == kTracking; }
  // For an execution that has not listed its rows. Returns false if it should have.
  bool try_record_untracked_write(Index index);
  // Whether another owner has a conflicting explicit lock.
  bool is_locked(const sql::RowAccess& row, LockOwner owner);
  // Records the write, or else returns those of `rows` on which another owner has a conflicting lock.
  std::vector<sql::RowAccess> try_record_write(std::span<const sql::RowAccess> rows, LockOwner owner,
                                               Index index, TimePoint now);
  // For an execution that may have written any row. Returns false if there is an explicit lock.
  bool try_record_unlisted_write(Index index, bool passes_explicit_locks);
  void push_wait(RowWait wait) { waits_.push(std::move(wait)); }

  // These are for the lock table. Returns an index that is at least that of the row's last write.
  Index lock_row(const sql::LockKey& key, const LockedRow& row);
  void unlock_row(const sql::LockKey& key);
  // Also unlocks all rows.
  void stop_tracking();
  // Call while no worker runs. A new term may have fewer entries than the last one.
  void forget_writes();
  std::vector<RowWait> take_waits() { return waits_.take_all(); }

 private:
  static constexpr uint64_t kTracking = UINT64_MAX;
  static constexpr size_t kWriteIndexCount = 65'536;

  using RowId = std::pair<int64_t, int64_t>;

  static RowId get_row_id(const sql::LockKey& key) { return {key.table_oid, key.value}; }
  static bool has_explicit_lock(const LockedRow& row);
  bool has_conflict(const sql::RowAccess& row, LockOwner owner, TimePoint now) const;
  Index& get_write_index(RowId row);

  // That of the last write, or kTracking. So a write either precedes the start of tracking, or notices it.
  std::atomic<uint64_t> untracked_index_ = 0;

  AdaptiveMutex mutex_;  // Guards the next four.
  absl::flat_hash_map<RowId, LockedRow> rows_;
  size_t explicit_row_count_ = 0;
  std::vector<Index> write_indexes_;  // By the hash of a row. A collision only causes a newer snapshot.
  Index min_write_index_;             // Covers the writes whose rows are unknown.

  Mailbox<RowWait> waits_;
};

}  // namespace quorate::execution
