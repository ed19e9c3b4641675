#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <list>
#include <optional>

#include "execution/master/locked_rows.h"
#include "node/locks/lock_operation.h"

namespace quorate::node {

using execution::LockOwner;

// The master's locks. Waiters are served in the order of their arrival, except that a holder's upgrade goes
// first, and that a waiter passes others if that resolves a deadlock. A request that closes any other cycle
// fails. It has no I/O and no clock. Not thread-safe.
class LockTable {
 public:
  // An implicit lock is refused once it has not changed hands for this long.
  static constexpr Duration kImplicitWaitTimeout = std::chrono::seconds(1);

  struct Reply {
    LockOwner owner;
    uint64_t request_id = 0;
    LockResult result;
    bool is_for_write = false;  // Its locks have the modes of a command.
  };

  struct Row {
    LockOwner owner;
    sql::Lock lock;
    bool is_granted = false;
  };

  // The holders of earlier terms wrote at or below `first_index`.
  LockTable(execution::LockedRows& locked_rows, Index first_index,
            size_t max_lock_count = sql::kMaxLockCount);
  LockTable(const LockTable&) = delete;
  ~LockTable() { locked_rows_.stop_tracking(); }

  // Leads to exactly one Reply. After an error, the locks that it has granted stay granted. A request with
  // the modes of a command is implicit, except that it never passes an explicit lock.
  void acquire(LockOwner owner, uint64_t request_id, AcquireLocks request, TimePoint now,
               TimePoint implicit_end_time = TimePoint::max());
  // `index` is at least that of the owner's last write.
  void release(LockOwner owner, const ReleaseLocks& request, Index index, TimePoint now);
  // The entry at or below `index` has changed a row's key. Its holders now also hold the new key.
  void follow_key_change(const sql::KeyChange& change, Index index, TimePoint now);
  // Call every few milliseconds.
  void expire_waits(TimePoint now);
  // The writes of `load_waiters` wait for a large COPY, and it is unknown for whose. Fails one request that
  // has AcquireLocks::holds_load and waits for one of them, if there is any.
  void resolve_load_deadlock(std::span<const LockOwner> load_waiters, TimePoint now);
  std::vector<Reply> take_replies() { return std::exchange(replies_, {}); }

  bool has_locks(LockOwner owner) const;
  // Those that hold or await a lock. Both scan the table.
  std::vector<LockOwner> list_owners(uint64_t client_id) const;
  std::vector<Row> list_locks() const;
  size_t get_key_count() const { return entries_.size(); }
  size_t get_waiter_count() const { return waiter_count_; }
  bool is_empty() const { return owners_.empty() && entries_.empty(); }

 private:
  struct Owner;

  struct Holder {
    Owner* owner = nullptr;
    sql::LockMode mode{};
    bool is_explicit = false;
  };
  struct Entry {
    absl::InlinedVector<Holder, 1> holders;
    std::list<Owner*> waiters;
    TimePoint granted_at;
    bool stops_writes = false;  // It is in `locked_rows_`.
  };
  using Slot = std::pair<const sql::LockKey, Entry>;

  struct Request {
    uint64_t id = 0;
    AcquireLocks operation;
    LockResult result;
    size_t next_index = 0;  // In `operation.locks`.
    Slot* awaited = nullptr;
    TimePoint wait_started_at;
    TimePoint implicit_end_time;
    std::list<Owner*>::iterator position;  // Among the waiters of `awaited`.

    bool is_implicit() const { return operation.wait == sql::LockWait::kImplicit; }
    bool is_for_write() const {
      return !operation.locks.empty() && sql::is_command_mode(operation.locks.front().mode);
    }
    sql::LockMode get_next_mode() const { return operation.locks[next_index].mode; }
  };
  struct Owner {
    LockOwner id;
    absl::flat_hash_set<Slot*> held;
    std::optional<Request> request;
    // By a lock that it has asked for, the later keys of that row. They are released together.
    absl::flat_hash_map<sql::Lock, std::vector<sql::LockKey>> later_keys;
  };

  static bool has_conflicting_holder(const Entry& entry, const Owner& owner, sql::LockMode mode);
  static bool can_go_on_without_lock(const Owner& waiter);
  static bool has_timed_out(const Owner& waiter, TimePoint now);
  void fail_wait(Owner& owner, LockStatus status, TimePoint now);
  bool can_grant_at_once(Owner& owner, const sql::Lock& lock);
  Index& get_release_index(const sql::LockKey& key);
  Index publish_holders(Slot& slot);
  void grant(Owner& owner, size_t lock_index, TimePoint now);
  void try_groups(Owner& owner, TimePoint now);
  void continue_request(Owner& owner, TimePoint now);
  void start_wait(Owner& owner, TimePoint now);
  Slot& end_wait(Owner& owner);
  void finish_request(Owner& owner, LockStatus status);
  void remove_holder(Owner& owner, Slot& slot, std::optional<sql::LockMode> mode, Index index, TimePoint now);
  void release_lock(Owner& owner, const sql::Lock& lock, Index index, TimePoint now);
  void serve_waiters(Slot& slot, TimePoint now);
  void grant_awaited_lock(Owner& owner, TimePoint now);
  void resume_requests(TimePoint now);
  void remove_if_unused(Owner& owner);

  static std::vector<Owner*> list_blockers(const Owner& waiter);
  static std::vector<Owner*> find_cycle(Owner& start);
  void resolve_deadlocks(Owner& owner, TimePoint now);

  execution::LockedRows& locked_rows_;
  size_t locked_row_count_ = 0;
  TimePoint tracking_end_time_;
  const size_t max_lock_count_;
  absl::node_hash_map<sql::LockKey, Entry> entries_;
  absl::node_hash_map<LockOwner, Owner> owners_;
  absl::flat_hash_set<Owner*> timed_waiters_;
  std::deque<Owner*> resumable_owners_;  // They have a request, and await no lock.
  // By the hash of a key. A collision only makes a statement run again on a newer snapshot.
  std::vector<Index> release_indexes_;
  std::vector<Reply> replies_;
  size_t waiter_count_ = 0;
};

}  // namespace quorate::node
