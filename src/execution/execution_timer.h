#pragma once

#include "base/thread_cpu_timer.h"

namespace quorate::execution {

// Measures an execution on the calling thread without its waits for a CPU, so that work which fits a time
// limit alone also fits it beside any other. Sleeps and waits for the disk count.
class ExecutionTimer {
 public:
  explicit ExecutionTimer(TimePoint now) : started_at_(now), cpu_timer_(now) {}

  // It counts every wait before the first call after kUpdateInterval, and up to that interval of later ones.
  Duration measure_time(TimePoint now) {
    if (now - started_at_ >= next_update_time_) [[unlikely]]
      update_wait_time(now);
    return now - started_at_ - wait_time_;
  }
  const ThreadCpuTimer& get_cpu_timer() const { return cpu_timer_; }

 private:
  static constexpr Duration kUpdateInterval = std::chrono::milliseconds(100);

  void update_wait_time(TimePoint now);

  const TimePoint started_at_;
  const ThreadCpuTimer cpu_timer_;
  Duration next_update_time_ = kUpdateInterval;  // Since `started_at_`.
  Duration wait_time_{};
  // At the last update.
  TimePoint updated_at_;
  Duration cpu_time_{};
  Duration total_wait_time_{};  // Of the thread.
};

}  // namespace quorate::execution
