#pragma once

#include "dialect/resolve/scope.h"

namespace quorate::sql {

// The progress of a scope and of those around it before a call's arguments are resolved. The difference shows
// what the arguments contain.
class ProgressSnapshot {
 public:
  explicit ProgressSnapshot(const Scope& scope);

  // Each counts `call` in its query block, or throws SqlException if it is not allowed there.
  void record_aggregate_call(const Expression& call, const TokenCursor& cursor) const;
  void record_window_call(const Expression& call, const TokenCursor& cursor) const;

 private:
  struct Level {
    const Scope* scope;
    size_t reference_count;
    size_t aggregate_count;
    size_t grouped_use_count;
  };

  bool has_window_call() const {
    return levels_.front().scope->progress.window_call_count != window_call_count_;
  }

  std::vector<Level> levels_;  // From the innermost scope.
  size_t window_call_count_;
};

}  // namespace quorate::sql
