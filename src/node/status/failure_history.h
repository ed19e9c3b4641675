#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace quorate::node {

// The failures after which this node has restarted, since its last clean stop and the machine's start.
struct FailureHistory {
  void record_failure(TimePoint now) {
    ++failure_count;
    previous_failure_us =
        std::exchange(last_failure_us, now.time_since_epoch() / std::chrono::microseconds(1));
  }

  // Whether another failure must be expected: the last two were at most kMaxInterval apart, and the process
  // has since run for less than twice their interval, or less than kMinStableDuration.
  bool is_failing_repeatedly(TimePoint now) const {
    constexpr Duration kMaxInterval = std::chrono::minutes(10);
    constexpr Duration kMinStableDuration = std::chrono::minutes(1);
    const Duration interval = std::chrono::microseconds(last_failure_us - previous_failure_us);
    const Duration run_duration = now.time_since_epoch() - std::chrono::microseconds(last_failure_us);
    return failure_count >= 2 && interval <= kMaxInterval &&
           run_duration < std::max(kMinStableDuration, 2 * interval);
  }

  int64_t failure_count = 0;
  int64_t last_failure_us = 0;
  int64_t previous_failure_us = 0;
};

}  // namespace quorate::node
