#include "node/read/permit_queue.h"

#include "node/interrupt.h"

namespace quorate::node {

bool PermitQueue::try_acquire() {
  const std::lock_guard lock(mutex_);
  if (free_count_ == 0) return false;
  --free_count_;
  return true;
}

void PermitQueue::acquire(Interrupt interrupt, OnAcquired on_acquired) {
  std::unique_lock lock(mutex_);
  if (free_count_ == 0) return waiters_.push_back({std::move(interrupt), std::move(on_acquired)});
  --free_count_;
  lock.unlock();
  on_acquired(std::nullopt);
}

void PermitQueue::release() {
  std::unique_lock lock(mutex_);
  if (waiters_.empty()) {
    ++free_count_;
    return;
  }
  OnAcquired on_acquired = std::move(waiters_.front().on_acquired);
  waiters_.pop_front();
  lock.unlock();
  on_acquired(std::nullopt);
}

void PermitQueue::drop_waiters() {
  std::list<Waiter> dropped_waiters;
  const std::lock_guard lock(mutex_);
  dropped_waiters.swap(waiters_);
}

ptrdiff_t PermitQueue::get_balance() {
  const std::lock_guard lock(mutex_);
  return static_cast<ptrdiff_t>(free_count_) - std::ssize(waiters_);
}

size_t PermitQueue::expire_waiters(TimePoint now) {
  std::vector<std::pair<OnAcquired, Error>> expired;
  std::unique_lock lock(mutex_);
  waiters_.remove_if([&](Waiter& waiter) {
    const std::optional<Error> error = poll_interrupt(waiter.interrupt, now);
    if (error) expired.emplace_back(std::move(waiter.on_acquired), *error);
    return error.has_value();
  });
  const size_t waiter_count = waiters_.size();
  lock.unlock();
  for (auto& [on_acquired, error] : expired) on_acquired(std::move(error));
  return waiter_count;
}

}  // namespace quorate::node
