#include "dialect/resolve/aggregate_placement.h"

#include "base/sqlstate.h"

namespace quorate::sql {

ProgressSnapshot::ProgressSnapshot(const Scope& scope)
    : window_call_count_(scope.progress.window_call_count) {
  for (const Scope* level = &scope; level != nullptr; level = level->parent) {
    const BlockProgress& progress = level->progress;
    levels_.push_back(
        {level, progress.reference_count, progress.aggregate_count, progress.grouped_uses.size()});
  }
}

void ProgressSnapshot::record_aggregate_call(const Expression& call, const TokenCursor& cursor) const {
  // An aggregate belongs to the innermost statement whose columns it reads. The outermost scope has only a
  // trigger's rows, which are constants. So are the arguments of a function.
  auto level = std::ranges::find_if(levels_, [](const Level& candidate) {
    const std::vector<Source>& sources = candidate.scope->sources;
    return candidate.scope->parent != nullptr && (sources.empty() || !sources.front().has_arguments) &&
           candidate.scope->progress.reference_count != candidate.reference_count;
  });
  if (level == levels_.end()) level = levels_.begin();
  BlockProgress& progress = level->scope->progress;
  if (level->scope->block == nullptr || !progress.is_after_grouping()) {
    cursor.throw_error(
        call.token_index, sqlstate::kGroupingError,
        "aggregate functions are allowed only in the result columns, HAVING and ORDER BY of a query");
  }
  if (progress.aggregate_count != level->aggregate_count || has_window_call()) {
    cursor.throw_error(call.token_index, sqlstate::kGroupingError,
                       "an aggregate call cannot contain an aggregate or window call");
  }
  ++progress.aggregate_count;
  progress.aggregate_token_indexes.push_back(call.token_index);
  progress.grouped_uses.resize(level->grouped_use_count);
}

void ProgressSnapshot::record_window_call(const Expression& call, const TokenCursor& cursor) const {
  BlockProgress& progress = levels_.front().scope->progress;
  if (progress.clause != Clause::kItems && progress.clause != Clause::kOrderBy) {
    cursor.throw_error(call.token_index, sqlstate::kWindowingError,
                       "window functions are allowed only in the result columns and ORDER BY of a query");
  }
  if (has_window_call())
    cursor.throw_error(call.token_index, sqlstate::kWindowingError, "window function calls cannot be nested");
  if (call.is_distinct) cursor.throw_unsupported(call.token_index, "DISTINCT in a window function");
  ++progress.window_call_count;
}

}  // namespace quorate::sql
