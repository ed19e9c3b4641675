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

  bool is_empty = true;
  bool is_linearizable = false;
  Priority priority = Priority::kNormal;
  Index min_commit_index;
  std::chrono::milliseconds timeout{0};  // 0 leaves only the default limit on execution time.
};

}  // namespace quorate::pgwire
