#include "sql/long_changes/change_steps.h"

#include "sql/long_changes/change_handler.h"
#include "sql/long_changes/change_store.h"

namespace quorate::sql {
namespace {

// Returns nullopt unless the driver may still advance the change.
std::optional<SteppedChange> find_driven_change(TransactionContext& context, int64_t id, int64_t driver_id) {
  std::optional<SteppedChange> change = find_change(context, id);
  return change && change->driver_id == driver_id && !change->failure ? change : std::nullopt;
}

std::optional<SteppedChange> find_held_change(TransactionContext& context, int64_t lease_id) {
  std::vector<SteppedChange> changes = list_changes(context);
  const auto found = std::ranges::find(changes, lease_id, &SteppedChange::lease_id);
  return found != changes.end() ? std::optional(std::move(*found)) : std::nullopt;
}

void check_table_is_not_loaded(TransactionContext& context, const BeginChange& step) {
  LoadLocks& locks = context.rows.get_load_locks();
  for (const LoadLocks::Load& load : locks.list_loads()) {
    for (const TableLock& lock : load.definition.locks) {
      if (lock.mode == TableLockMode::kFork && step.request.follows_table(lock.table))
        locks.throw_conflict(lock.table, /*holds_load=*/!step.may_wait);
    }
  }
}

}  // namespace

bool run_change_step(TransactionContext& context, const BeginChange& step) {
  const int64_t id = step.request.compute_id();
  std::optional<SteppedChange> change = find_change(context, id);
  // A repeated step must not hide the failure from its session.
  if (change && change->lease_id == step.lease_id) return false;
  context.connection.run_as_ddl([&] {
    if (!change || change->failure) {
      check_table_is_not_loaded(context, step);
      change = {.id = id, .request = step.request};
      const ChangeHandler& handler = get_change_handler(step.request.kind);
      handler.begin_change(context, *change);
      context.schema.clear();
      change->dependencies = handler.describe_dependencies(context, *change);
    }
    change->lease_id = step.lease_id;
    change->process_id = step.process_id;
    write_change(context, *change);
  });
  return change->is_ready;
}

bool run_change_step(TransactionContext& context, const TakeOverChange& step) {
  std::optional<SteppedChange> change = find_change(context, step.id);
  if (!change || change->is_ready || change->failure) return false;
  if (std::exchange(change->driver_id, step.driver_id) != step.driver_id) change->step_count = 0;
  write_change(context, *change);
  return true;
}

bool run_change_step(TransactionContext& context, const AdvanceChange& step) {
  std::optional<SteppedChange> change = find_driven_change(context, step.id, step.driver_id);
  if (!change || step.step_number != change->step_count)
    return change && step.step_number < change->step_count;
  if (step.payload) get_change_handler(change->request.kind).apply_step(context, *change, *step.payload);
  ++change->step_count;
  change->progress = step.progress;
  change->is_ready = step.is_last;
  write_change(context, *change);
  return true;
}

bool run_change_step(TransactionContext& context, const FailChange& step) {
  std::optional<SteppedChange> change = find_driven_change(context, step.id, step.driver_id);
  if (!change || change->is_ready) return false;
  undo_change(context, *change);
  change->failure = step.error;
  write_change(context, *change);
  return true;
}

void run_change_step(TransactionContext& context, const RenewChange& step) {
  std::optional<SteppedChange> change = find_held_change(context, step.lease_id);
  if (!change) return;
  ++change->renewal_count;
  write_change(context, *change);
}

void run_change_step(TransactionContext& context, const AbortChange& step) {
  const std::optional<SteppedChange> change = find_held_change(context, step.lease_id);
  if (!change) return;
  undo_change(context, *change);
  remove_change(context, change->id);
}

}  // namespace quorate::sql
