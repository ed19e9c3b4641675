#pragma once

#include <algorithm>

#include "base/types.h"

namespace quorate::execution {

// How many workers should replay at once. Installation is serial, and so are entries that depend on recent
// ones. Past the number that this allows, a further worker only makes all wait for their turn. Not
// thread-safe.
class ReplayConcurrency {
 public:
  explicit ReplayConcurrency(size_t max_count) : max_count_(max_count), count_(max_count) {}

  size_t get_count() const { return count_; }

  // A run has taken `duration`, of which its worker has waited `wait`. It started as one of `worker_count`.
  void record_run(Duration duration, Duration wait, size_t worker_count) {
    total_duration_ += duration;
    total_wait_ += wait;
    max_worker_count_ = std::max(max_worker_count_, worker_count);
    if (total_duration_ < kSampleDuration) return;
    const size_t used_count = std::min(count_, max_worker_count_);
    if (used_count > kMinCount && total_wait_ * used_count * 100 > total_duration_ * kMaxIdlePercent) {
      count_ = used_count - 1;
      sample_count_ = 0;
    } else if (++sample_count_ % kSamplesBetweenIncreases == 0) {
      count_ = std::min(count_ + 1, max_count_);
    }
    total_duration_ = total_wait_ = {};
    max_worker_count_ = 0;
  }

 private:
  // One preempted worker looks like a serial load, and a single worker falls behind until the next increase.
  static constexpr size_t kMinCount = 2;
  static constexpr Duration kSampleDuration = std::chrono::milliseconds(10);
  static constexpr int kMaxIdlePercent = 75;  // Of one worker.
  static constexpr uint64_t kSamplesBetweenIncreases = 6;

  const size_t max_count_;
  size_t count_;
  uint64_t sample_count_ = 0;  // Since the last decrease.
  // Of the current sample.
  Duration total_duration_{};
  Duration total_wait_{};
  size_t max_worker_count_ = 0;
};

}  // namespace quorate::execution
