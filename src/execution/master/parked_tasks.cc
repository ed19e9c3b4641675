#include "execution/master/parked_tasks.h"

#include <ranges>

namespace quorate::execution {

// The lock keeps the blocking reservation from being released before the lane is among its waiters.
void ParkedTasks::park(CommandQueue::Lane& lane, std::span<const Resource> write_set) {
  Task& task = lane.get_current_task();
  const std::lock_guard lock(mutex_);
  const uint64_t blocking_ticket = sequencer_.find_blocking_ticket(task, write_set);
  queue_.park(lane);
  if (blocking_ticket == 0) return queue_.unpark(lane);
  Waiters& waiters = waiters_[blocking_ticket];
  (task.long_task ? waiters.long_tasks : waiters.short_tasks).emplace(task.reservation_ticket, &lane);
}

void ParkedTasks::release(const Task& task) {
  const std::lock_guard lock(mutex_);
  sequencer_.release(task);
  auto node = waiters_.extract(task.reservation_ticket);
  if (!node) return;
  auto& [short_tasks, long_tasks] = node.mapped();
  // Long waiters tend to conflict with each other, and a conflict is expensive, so they resume one at a time.
  if (!long_tasks.empty()) {
    const auto oldest = long_tasks.extract(long_tasks.begin());
    if (!long_tasks.empty()) waiters_[oldest.key()].long_tasks.merge(long_tasks);
    queue_.unpark(*oldest.mapped());
  }
  // Each goes to the front of its queue, so the oldest runs first.
  for (const auto& [ticket, lane] : std::views::reverse(short_tasks)) queue_.unpark(*lane);
}

void ParkedTasks::defer(CommandQueue::Lane& lane, TimePoint resume_at) {
  const std::lock_guard lock(mutex_);
  queue_.park(lane);
  deferred_.emplace(resume_at, &lane);
  has_deferred_tasks_ = true;
}

void ParkedTasks::resume_due_tasks() {
  if (!has_deferred_tasks_) return;
  const std::lock_guard lock(mutex_);
  for (const TimePoint now = Clock::now(); !deferred_.empty() && deferred_.begin()->first <= now;) {
    queue_.unpark(*deferred_.extract(deferred_.begin()).mapped());
  }
  has_deferred_tasks_ = !deferred_.empty();
}

}  // namespace quorate::execution
