#pragma once

#include <ctime>

#include "base/types.h"

namespace quorate {

// The time since the epoch of Clock, up to 10 ms behind it. It is cheaper than Clock::now.
inline Duration read_coarse_clock() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace quorate
