#include "execution/scheduler/long_task_limit.h"

namespace quorate::execution {
namespace {

constexpr Duration kScanInterval = std::chrono::milliseconds(20);

}  // namespace

bool LongTaskLimit::try_acquire(CommandQueue::Lane& lane) {
  if (lane.get_current_task().has_long_permit) return true;
  const size_t class_index = lane.get_class_index();
  if (classes_[class_index].permit_count >= CommandQueue::kMaxRunningCounts[class_index] / 4 * 3)
    return false;
  ++classes_[class_index].permit_count;
  return lane.get_current_task().has_long_permit = true;
}

void LongTaskLimit::release(CommandQueue::Lane& lane) {
  if (!std::exchange(lane.get_current_task().has_long_permit, false)) return;
  Class& target = classes_[lane.get_class_index()];
  --target.permit_count;
  if (target.waiters.empty()) return;
  try_acquire(*target.waiters.front());
  queue_.unpark(*target.waiters.front());
  target.waiters.pop_front();
}

void LongTaskLimit::postpone(CommandQueue::Lane& lane) {
  queue_.park(lane);
  if (try_acquire(lane)) return queue_.unpark(lane);
  classes_[lane.get_class_index()].waiters.push_back(&lane);
}

void LongTaskLimit::resume_interrupted_tasks(TimePoint now) {
  if (now < next_scan_at_) return;
  next_scan_at_ = now + kScanInterval;
  for (Class& target : classes_) {
    std::erase_if(target.waiters, [&](CommandQueue::Lane* lane) {
      if (!lane->is_cancelled() && now <= lane->get_current_task().deadline) return false;
      queue_.unpark(*lane);
      return true;
    });
  }
}

}  // namespace quorate::execution
