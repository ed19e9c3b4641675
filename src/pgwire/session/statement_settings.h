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
    if (is_empty || values.statement_timeout.count() == 0) {
      timeout = values.statement_timeout;
    } else if (timeout.count() != 0) {
      timeout = std::max(timeout, values.statement_timeout);
    }
    is_empty = false;
  }

  bool is_empty = true;
  bool is_linearizable = false;
  Priority priority = Priority::kNormal;
  Index min_commit_index;
  std::chrono::milliseconds timeout{0};  // 0 is no timeout.
};

}  // namespace quorate::pgwire
