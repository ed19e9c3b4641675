#pragma once

#include <algorithm>

#include "base/types.h"

namespace quorate::node {

// Spaces steps of work, so that their bytes keep to a rate. Not thread-safe.
class BytePacer {
 public:
  // Call it once for each step. Returns how long to wait before the next.
  Duration add_bytes(uint64_t byte_count, uint64_t bytes_per_second) {
    const std::chrono::duration<double> interval(static_cast<double>(byte_count) /
                                                 static_cast<double>(bytes_per_second));
    const TimePoint now = Clock::now();
    step_time_ = std::max(now, step_time_ + std::chrono::duration_cast<Duration>(interval));
    return step_time_ - now;
  }

 private:
  TimePoint step_time_ = Clock::now();  // When the last step could start.
};

}  // namespace quorate::node
