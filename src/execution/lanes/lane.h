#pragma once

#include <deque>
#include <mutex>

#include "base/adaptive_mutex.h"
#include "sql/executor.h"
#include "sqlite/retained_page_cache.h"

namespace quorate::execution {

// A SQLite connection whose page cache stays valid from one attempt to the next, so that an attempt copies
// few pages in. It serves one attempt at a time, and hears of every installation. Thread-safe.
//
// Invariant: at the start of an attempt, each cached page that is in use equals that of the attempt's
// snapshot.
class Lane {
 public:
  // Counts a lane's attempts from 1. Any other attempt has 0.
  using AttemptNumber = uint64_t;
  using Lock = std::unique_lock<std::mutex>;

  explicit Lane(size_t cache_bytes) : cache_(cache_bytes), executor_(&cache_) {}

  // Never waits. The next three methods require that the lock is owned.
  Lock try_lock() { return {attempt_mutex_, std::try_to_lock}; }
  // The snapshot of `pages` must have been opened under the lock.
  AttemptNumber begin_attempt(storage::PageTransaction& pages);
  sql::Executor& get_executor() { return executor_; }
  // Call if the attempt's changes hold all that it wrote. Its pages then stay cached if it is installed.
  void mark_attempt_successful() { is_attempt_successful_ = true; }

  // Call before any snapshot can have `index`.
  void record_installation(Index index, AttemptNumber attempt_number, const storage::PageChanges& changes);
  // Requires that no attempt exists.
  void discard_pages();

 private:
  struct InstalledWrite {
    Index index;
    AttemptNumber attempt_number = 0;
    storage::PageNumber page_number = 0;  // 0 stands for an attempt without writes.
  };

  std::mutex attempt_mutex_;
  sql::RetainedPageCache cache_;
  sql::Executor executor_;
  // Of the last attempt.
  AttemptNumber attempt_number_ = 0;
  Index snapshot_index_;
  bool is_attempt_successful_ = false;

  AdaptiveMutex writes_mutex_;  // Locked after `attempt_mutex_`.
  // Every write above both `snapshot_index_` and `last_dropped_index_`, in index order.
  std::deque<InstalledWrite> writes_;
  Index last_dropped_index_;
};

}  // namespace quorate::execution
