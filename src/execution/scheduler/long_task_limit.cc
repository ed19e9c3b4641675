#include "execution/scheduler/long_task_limit.h"

namespace quorate::execution {

bool LongTaskLimit::has_free_permit(size_t class_index, bool uses_reserve) const {
  const Class& target = classes_[class_index];
  if (target.has_sole_task) return false;
  if (class_index == CommandQueue::kJobClassIndex && !queue_.can_start_long_job()) return false;
  const size_t max_count = CommandQueue::kMaxRunningCounts[class_index] / 8 * (uses_reserve ? 7 : 6);
  return target.permit_count < (target.sole_waiters.empty() ? max_count : 1);
}

void LongTaskLimit::grant_permit(CommandQueue::Lane& lane) {
  ++classes_[lane.get_class_index()].permit_count;
  lane.get_current_task().has_long_permit = true;
}

void LongTaskLimit::resume_waiters(size_t class_index) {
  Class& target = classes_[class_index];
  while (target.has_waiters() && has_free_permit(class_index)) {
    const bool needs_sole_permit = !target.sole_waiters.empty();
    auto& waiters = needs_sole_permit ? target.sole_waiters : target.waiters;
    CommandQueue::Lane& lane = *waiters.front();
    waiters.pop_front();
    target.has_sole_task = lane.get_current_task().has_sole_permit = needs_sole_permit;
    grant_permit(lane);
    queue_.unpark(lane);
  }
}

bool LongTaskLimit::try_acquire(CommandQueue::Lane& lane) {
  if (lane.get_current_task().has_long_permit) return true;
  const size_t class_index = lane.get_class_index();
  // Conflicting long tasks resume one at a time. If each then waited for a permit, it would resume the next,
  // and all would run together and conflict again.
  const bool uses_reserve = lane.get_current_task().long_task != nullptr;
  const Class& target = classes_[class_index];
  const bool must_wait = uses_reserve ? !target.sole_waiters.empty() : target.has_waiters();
  if (must_wait || !has_free_permit(class_index, uses_reserve)) return false;
  grant_permit(lane);
  return true;
}

void LongTaskLimit::release(CommandQueue::Lane& lane) {
  if (!std::exchange(lane.get_current_task().has_long_permit, false)) return;
  Class& target = classes_[lane.get_class_index()];
  --target.permit_count;
  target.has_sole_task = lane.get_current_task().has_sole_permit = false;
  resume_waiters(lane.get_class_index());
}

void LongTaskLimit::postpone(CommandQueue::Lane& lane) {
  queue_.park(lane);
  classes_[lane.get_class_index()].waiters.push_back(&lane);
  resume_waiters(lane.get_class_index());
}

void LongTaskLimit::postpone_until_alone(CommandQueue::Lane& lane) {
  queue_.park(lane);
  classes_[lane.get_class_index()].sole_waiters.push_back(&lane);
  release(lane);
  resume_waiters(lane.get_class_index());
}

void LongTaskLimit::resume_interrupted_tasks(TimePoint now) {
  for (Class& target : classes_) {
    std::erase_if(target.waiters, [&](CommandQueue::Lane* lane) {
      if (!lane->is_interrupted(now)) return false;
      queue_.unpark(*lane);
      return true;
    });
  }
}

}  // namespace quorate::execution
