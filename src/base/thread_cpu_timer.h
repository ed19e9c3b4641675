#pragma once

#include <ctime>

#include "base/types.h"

namespace quorate {

// Measures the calling thread's CPU time since its construction, and may add up to kMaxError. Reading that
// clock is a system call, so short spans share one reading.
class ThreadCpuTimer {
 public:
  static constexpr Duration kMaxError = std::chrono::milliseconds(5);

  explicit ThreadCpuTimer(TimePoint now) : started_at_(now) {
    thread_local TimePoint read_at;
    thread_local Duration cpu_time;
    if (now - read_at > kMaxError) {
      read_at = now;
      cpu_time = read_cpu_time();
    }
    start_cpu_time_ = cpu_time;
  }

  bool has_exceeded(Duration limit, TimePoint now) const {
    return now - started_at_ > limit && read_cpu_time() - start_cpu_time_ > limit;
  }

  static Duration read_cpu_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

 private:
  TimePoint started_at_;
  Duration start_cpu_time_{};
};

}  // namespace quorate
