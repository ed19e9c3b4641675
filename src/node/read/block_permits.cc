#include "node/read/block_permits.h"

namespace quorate::node {

void BlockPermits::acquire(Interrupt interrupt, TimePoint now, PermitQueue::OnAcquired on_acquired) {
  if (queue_.get_balance() <= 0) try_grow(now);
  queue_.acquire(std::move(interrupt), std::move(on_acquired));
}

void BlockPermits::grow_for_waiters(TimePoint now) {
  while (queue_.get_balance() < 0 && try_grow(now)) {
  }
}

bool BlockPermits::try_grow(TimePoint now) {
  {
    const std::lock_guard lock(growth_mutex_);
    if (count_ >= max_count_ || now < next_growth_at_) return false;
    add_permit(now);
  }
  queue_.release();
  return true;
}

void BlockPermits::acquire_at_once(TimePoint now) {
  if (queue_.try_acquire()) return;
  const std::lock_guard lock(growth_mutex_);
  add_permit(now);
}

void BlockPermits::add_permit(TimePoint now) {
  next_growth_at_ =
      std::max(next_growth_at_, now - int{kMaxGrowthBurst - 1} * kGrowthInterval) + kGrowthInterval;
  ++count_;
}

bool BlockPermits::try_shrink() {
  if (std::cmp_less_equal(2 * queue_.get_balance(), count_.load()) || !queue_.try_acquire()) return false;
  --count_;
  return true;
}

}  // namespace quorate::node
