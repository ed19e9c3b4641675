#pragma once

#include <sqlite3.h>

#include "base/memory/memory_pool.h"
#include "dialect/command.h"
#include "dialect/working_memory_pool.h"

namespace quorate::sql {

// While it exists, an allocation by SQLite on this thread fails if it would take the net allocations
// since construction past `max_bytes`, or the working memory pool past its limit. Budgets do not nest.
class MemoryBudget {
 public:
  // Counts memory that is not SQLite's in this thread's budget, until its destruction.
  class Charge {
   public:
    Charge() = default;
    Charge(const Charge&) = delete;
    ~Charge() { add_bytes(-byte_count_); }

    // Throws bad_alloc past the budget.
    void set_bytes(size_t byte_count) {
      if (!add_bytes(static_cast<int64_t>(byte_count) - byte_count_)) throw std::bad_alloc();
      byte_count_ = static_cast<int64_t>(byte_count);
    }

   private:
    int64_t byte_count_ = 0;
  };

  // While it exists, this thread's budgets give way to another thread's Precedence: past
  // MemoryLease::kFreeBytes they fail as if the pool were full.
  struct Preemptible {
    Preemptible();
    Preemptible(const Preemptible&) = delete;
    ~Preemptible();
  };
  // At most one exists at a time.
  struct Precedence {
    Precedence();
    Precedence(const Precedence&) = delete;
    ~Precedence();
  };

  explicit MemoryBudget(size_t max_bytes);
  MemoryBudget(const MemoryBudget&) = delete;
  ~MemoryBudget();

  // Throws 54000 or 53000 if it has made an allocation fail.
  void throw_if_exceeded() const;
  // Leaves the result's part of the pool, if it has one, with `result`. Ends the budget's use.
  void transfer_lease(StatementResult& result);

  // Whether this thread's budget holds memory that it should give up to a Precedence.
  static bool is_preempted();
  // The net allocations under this thread's budget, or 0 without one.
  static int64_t get_used_bytes();
  // Whether this thread's budget and the pool are at most half used, so that a cache may grow.
  static bool has_spare_memory();
  // Counts the result so far in this thread's budget. Throws bad_alloc past it.
  static void set_result_bytes(size_t byte_count);
  // Counts a part of the result that later calls of set_result_bytes leave out.
  static void add_finished_result_bytes(size_t byte_count);
  // Counts memory that outlasts this thread's budget. Throws bad_alloc past the budget.
  static void charge_bytes(size_t byte_count);
  static void credit_bytes(size_t byte_count) { add_bytes(-static_cast<int64_t>(byte_count)); }
  // Leases room for `byte_count` of short-lived memory that is not SQLite's. Throws bad_alloc past the
  // budget.
  static void reserve_bytes(size_t byte_count);
  // Returns `allocator` with the enforcement of budgets added, for SQLITE_CONFIG_MALLOC. Called once.
  static sqlite3_mem_methods wrap_allocator(const sqlite3_mem_methods& allocator);

 private:
  enum class Failure { kNone, kOwnLimit, kPoolLimit, kOutOfMemory };

  // Returns whether this thread's budget, if it has one, allows the change.
  static bool add_bytes(int64_t byte_count);
  // Returns `memory`. If that is null, throw_if_exceeded will throw 53200. Otherwise it counts the bytes
  // that the allocator added to `requested_bytes`, because freeing credits them too.
  static void* check_allocation(void* memory, int requested_bytes);

  const size_t max_bytes_;
  MemoryLease lease_;
  int64_t used_bytes_ = 0;  // Negative after SQLite has freed older memory.
  int64_t result_bytes_ = 0;
  size_t finished_result_bytes_ = 0;
  bool uses_pool_ = false;
  Failure failure_ = Failure::kNone;
};

// The error for an allocation that the system refused.
SqlException make_out_of_memory_error();

}  // namespace quorate::sql
