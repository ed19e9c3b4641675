#include "sql/long_changes/change_claims.h"

#include "base/sqlstate.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/table_names.h"
#include "sql/long_changes/change_handler.h"
#include "sql/long_changes/change_store.h"
#include "sql/schema/relation_size.h"
#include "sqlite/nondeterministic_error.h"

namespace quorate::sql {
namespace {

bool is_outdated(TransactionContext& context, const SteppedChange& change) {
  return !change.failure && get_change_handler(change.request.kind).describe_dependencies(context, change) !=
                                change.dependencies;
}

// Returns whether there were any.
bool undo_changes_if(TransactionContext& context, absl::FunctionRef<bool(const SteppedChange&)> predicate) {
  bool has_undone = false;
  for (const SteppedChange& change : list_changes(context)) {
    if (!predicate(change)) continue;
    undo_change(context, change);
    remove_change(context, change.id);
    has_undone = true;
  }
  return has_undone;
}

}  // namespace

std::optional<SteppedChange> claim_change(TransactionContext& context, ChangeRequest request,
                                          const std::string& measured_table) {
  const std::optional<ChangeOptions> options = find_change_options(context.settings);
  if (!options) return std::nullopt;
  request.semantics_hash = options->semantics_hash;
  const int64_t id = request.compute_id();
  if (const auto outcome = std::ranges::find(options->outcomes, id, &ChangeOptions::Outcome::id);
      outcome != options->outcomes.end()) {
    if (outcome->error) throw SqlException(*outcome->error);
    return std::nullopt;
  }
  if (std::optional<SteppedChange> change = find_change(context, id);
      change && change->is_ready && !is_outdated(context, *change)) {
    remove_change(context, id);
    context.claimed_change_ids.push_back(id);
    return change;
  }
  // A statement in the log was not stopped, and a size may differ between layouts.
  if (!context.inputs.may_reject_statement() ||
      estimate_table_size(context, measured_table.empty() ? request.table : measured_table).byte_count <
          options->min_table_bytes)
    return std::nullopt;
  const bool has_written =
      may_have_written(context, request.table) || may_have_written(context, request.referenced_table);
  throw NondeterministicError{
      make_change_needed_error({std::move(request), has_written, options->statement_index})};
}

void check_unfinished_index(TransactionContext& context, const Error& error) {
  // A real index has a table. The index may be that of the running DO, which every retry would meet again.
  if (error.sqlstate != sqlstate::kUniqueViolation || !error.table.empty() ||
      !context.inputs.may_reject_statement() || find_change_options(context.settings))
    return;
  for (const SteppedChange& change : list_changes(context)) {
    if (change.request.kind == ChangeKind::kIndex && !change.failure &&
        change.request.subject == error.constraint)
      context.rows.get_load_locks().throw_index_conflict(error.constraint);
  }
}

bool may_have_written(const TransactionContext& context, const std::string& table) {
  return std::ranges::any_of(context.block_written_tables,
                             [&](const auto& entry) { return equals_ignoring_case(entry.first, table); });
}

void undo_table_changes(TransactionContext& context, const std::string& table, const std::string& column) {
  undo_changes_if(context, [&](const SteppedChange& change) {
    return change.request.follows_table(table) && (column.empty() || has_name(change.dependencies, column));
  });
}

void undo_outdated_changes(TransactionContext& context) {
  undo_changes_if(context, [&](const SteppedChange& change) { return is_outdated(context, change); });
}

bool undo_released_changes(TransactionContext& context) {
  return undo_changes_if(context, [&](const SteppedChange& change) {
    return std::ranges::count(context.claimed_change_ids, change.id) != 0;
  });
}

}  // namespace quorate::sql
