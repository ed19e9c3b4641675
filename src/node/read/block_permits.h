#pragma once

#include "node/read/permit_queue.h"

namespace quorate::node {

// One permit for each transaction block that is starting, or keeps an SQLite connection while it is idle.
// Their number follows the demand, but rises at a bounded rate.
//
// Each further block needs a new SQLite connection, which costs as much as twenty short blocks. Unpaced, a
// surge would slow the open blocks, so that still more overlap. Thread-safe.
class BlockPermits {
 public:
  static constexpr Duration kGrowthInterval = std::chrono::milliseconds(2);
  static constexpr size_t kMaxGrowthBurst = 64;

  explicit BlockPermits(size_t max_count) : max_count_(max_count) {}

  // See PermitQueue.
  void acquire(Interrupt interrupt, TimePoint now, PermitQueue::OnAcquired on_acquired);
  // For a block that cannot wait. A new permit delays the growth for others.
  void acquire_at_once(TimePoint now);
  void release() { queue_.release(); }
  void drop_waiters() { queue_.drop_waiters(); }
  size_t expire_waiters(TimePoint now) { return queue_.expire_waiters(now); }

  // Adds the permits that are due for waiters.
  void grow_for_waiters(TimePoint now);
  // Removes one permit if most are free, and returns whether it did.
  bool try_shrink();
  size_t get_count() const { return count_; }

 private:
  bool try_grow(TimePoint now);
  void add_permit(TimePoint now);  // Needs `growth_mutex_`.

  const size_t max_count_;
  PermitQueue queue_{0};
  std::atomic<size_t> count_ = 0;
  std::mutex growth_mutex_;
  TimePoint next_growth_at_;
};

}  // namespace quorate::node
