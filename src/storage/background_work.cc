#include "storage/background_work.h"

#include <thread>
#include <utility>

#include "storage/log/flush_monitor.h"

namespace quorate::storage {
namespace {

constexpr size_t kStepsPerClockRead = 32;
constexpr Duration kSliceDuration = std::chrono::microseconds(250);
constexpr Duration kPauseDuration = std::chrono::microseconds(600);

thread_local BackgroundWork* current_work = nullptr;

}  // namespace

BackgroundWork::BackgroundWork(Duration max_pause)
    : outer_(std::exchange(current_work, this)), max_pause_(max_pause) {}

BackgroundWork::~BackgroundWork() {
  current_work = outer_;
}

void pace_background_work(size_t step_count) {
  BackgroundWork* const work = current_work;
  if (work == nullptr || work->total_pause_ >= work->max_pause_) return;
  work->step_count_ += step_count;
  if (work->step_count_ < kStepsPerClockRead) return;
  work->step_count_ = 0;
  const TimePoint now = Clock::now();
  if (now - work->slice_started_at_ < kSliceDuration || !get_flush_monitor().is_log_busy(now)) return;
  std::this_thread::sleep_for(kPauseDuration);
  work->slice_started_at_ = Clock::now();
  work->total_pause_ += work->slice_started_at_ - now;
}

}  // namespace quorate::storage
