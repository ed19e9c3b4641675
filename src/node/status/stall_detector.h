#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "base/types.h"

namespace quorate::node {

// Tells a thread that hangs from one that computes for long: only the latter uses CPU time. Not thread-safe.
class StallDetector {
 public:
  explicit StallDetector(TimePoint now) : last_progress_at_(now) {}

  // The thread has finished some work, or has none.
  void record_progress(TimePoint now) {
    last_progress_at_ = now;
    initial_cpu_time_.reset();
  }

  // The thread is still at the same work. `get_cpu_time` is called only if that work is long.
  void record_unfinished_work(TimePoint now, absl::FunctionRef<Duration()> get_cpu_time) {
    if (get_stall_duration(now) < kSamplingDelay) return;
    const Duration cpu_time = get_cpu_time();
    if (!initial_cpu_time_) initial_cpu_time_ = cpu_time;
    if (cpu_time - *initial_cpu_time_ >= kMinProgressCpuTime) record_progress(now);
  }

  Duration get_stall_duration(TimePoint now) const { return now - last_progress_at_; }

 private:
  static constexpr Duration kSamplingDelay = std::chrono::milliseconds(100);
  // More than a thread uses in several seconds of polling for a disk.
  static constexpr Duration kMinProgressCpuTime = std::chrono::milliseconds(250);

  TimePoint last_progress_at_;
  std::optional<Duration> initial_cpu_time_;
};

}  // namespace quorate::node
