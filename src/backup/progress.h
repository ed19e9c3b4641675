// Progress messages, which go to standard error. Each report first calls throw_if_interrupted.
#pragma once

#include <cstdio>
#include <utility>

#include "backup/interruption.h"
#include "base/types.h"

namespace quorate::backup {

template <typename... Arguments>
void report_step(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw_if_interrupted();
  fmt::print(stderr, "{}\n", fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Reports the progress within one step, at most once in two seconds. Not thread-safe.
class ProgressReporter {
 public:
  template <typename... Arguments>
  void report_progress(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    throw_if_interrupted();
    if (Clock::now() < next_report_at_) return;
    next_report_at_ = Clock::now() + kInterval;
    report_step(format, std::forward<Arguments>(arguments)...);
  }

 private:
  static constexpr Duration kInterval = std::chrono::seconds(2);

  TimePoint next_report_at_ = Clock::now() + kInterval;
};

// For node::OfflineReplica.
inline auto make_replay_reporter() {
  return [progress = ProgressReporter()](Index index) mutable {
    progress.report_progress("replayed the log to index {}", index);
  };
}

}  // namespace quorate::backup
