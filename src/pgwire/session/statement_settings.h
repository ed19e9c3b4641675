#pragma once

#include "pgwire/session/settings.h"

namespace quorate::pgwire {

// The settings that were in effect when the client sent some statements, which run later and together.
struct StatementSettings {
  // Adds a statement. The strictest consistency, the longest timeout and the last priority apply.
  void add_statement(const SettingValues& values) {
    is_linearizable |= values.is_linearizable;
    min_commit_index = std::max(min_commit_index, values.min_commit_index);
    priority = values.priority;
    if (is_empty || get_time_limit(values.statement_timeout) > get_time_limit(timeout))
      timeout = values.statement_timeout;
    is_empty = false;
  }

  static std::chrono::milliseconds get_time_limit(std::chrono::milliseconds statement_timeout) {
    return statement_timeout.count() == 0 ? limits::kMaxDefaultExecutionTime : statement_timeout;
  }

  // The timeout of a command that repeats statements which have already run, each within its own timeout, for
  // `execution_time` in all. The result never allows more than the longer of `timeout` and the default limit.
  std::chrono::milliseconds get_commit_timeout(Duration execution_time) const {
    // A long command runs once on the master, which then waits up to 6 times as long for the followers.
    constexpr int kRepetitionFactor = 8;
    constexpr std::chrono::milliseconds kDefaultLimit = limits::kMaxDefaultExecutionTime;
    if (timeout.count() == 0 || timeout > kDefaultLimit) return timeout;
    const auto extension = std::chrono::ceil<std::chrono::milliseconds>(execution_time * kRepetitionFactor);
    // The default limit counts only execution time, and a deadline would also count those waits.
    return extension > kDefaultLimit ? std::chrono::milliseconds(0)
                                     : std::min(timeout + extension, kDefaultLimit);
  }

  bool is_empty = true;
  bool is_linearizable = false;
  Priority priority = Priority::kNormal;
  Index min_commit_index;
  std::chrono::milliseconds timeout{0};  // 0 leaves only the default limit on execution time.
};

}  // namespace quorate::pgwire
