// The part of a Transaction that waits for stepped changes. See sql/long_changes/stepped_change.h.
#include <map>
#include <set>

#include "node/format_versions.h"
#include "node/interrupt.h"
#include "node/step_support.h"
#include "pgwire/session/transaction.h"
#include "sql/long_changes/change_store.h"

namespace quorate::pgwire {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinPollInterval = milliseconds(5);
constexpr Duration kMaxPollInterval = milliseconds(100);
// How long a statement waits while its node reaches no master.
constexpr Duration kRetryTimeout = milliseconds(60'000);
// After it, the node's Maintenance or the master's timeout undoes the change.
constexpr Duration kUndoTimeout = milliseconds(2000);

// Each attempt of a statement has another time, and so may ask for another change of the same object.
class RequestHistory {
 public:
  // Returns false if the attempts would not end.
  bool try_add_request(const sql::ChangeRequest& request) {
    std::set<int64_t>& ids = variant_ids_[{request.table, request.subject}];
    ids.insert(request.compute_id());
    return ids.size() <= kMaxVariantCount;
  }

 private:
  static constexpr size_t kMaxVariantCount = 2;

  std::map<std::pair<std::string, std::string>, std::set<int64_t>> variant_ids_;
};

// For the error of a statement that has succeeded before a change began. Its hidden index or trigger may have
// refused a row that the transaction removes or corrects before the statement of that change.
bool may_be_caused_by_change(const Error& error) {
  return error.sqlstate.starts_with("22") || error.sqlstate.starts_with("23") ||
         error.sqlstate == sqlstate::kSerializationFailure;
}

// `update` also gets the index of the statement.
void update_change_options(std::span<sql::Statement> statements,
                           absl::FunctionRef<void(sql::ChangeOptions&, size_t)> update) {
  for (size_t index = 0; index < statements.size(); ++index) {
    std::optional<sql::ChangeOptions> options = sql::find_change_options(statements[index].settings);
    if (!options) continue;
    update(*options, index);
    sql::set_change_options(statements[index], *options);
  }
}

void add_outcome(std::span<sql::Statement> statements, const sql::ChangeOptions::Outcome& outcome) {
  update_change_options(statements,
                        [&](sql::ChangeOptions& options, size_t) { options.outcomes.push_back(outcome); });
}

void remove_change_options(sql::Statement& statement) {
  std::erase_if(statement.settings, [](const sql::SessionSetting& setting) {
    return setting.name == sql::kChangeOptionsSetting;
  });
}

// For the result of a statement that has had to do the work of a change itself.
void add_limit_hint(std::optional<Error>& error) {
  if (!error ||
      (error->sqlstate != sqlstate::kProgramLimitExceeded && error->sqlstate != sqlstate::kQueryCanceled))
    return;
  error->hint =
      "The statement could not run in steps, because it depends on earlier changes of its transaction. "
      "Commit "
      "those first, and then run it alone.";
}

// Removes the first `count` statements.
void skip_statements(LocalRun& run, size_t count) {
  run.statements.erase(run.statements.begin(), run.statements.begin() + static_cast<ptrdiff_t>(count));
  std::erase_if(run.locking, [&](const LockingStatement& locking) { return locking.index < count; });
  for (LockingStatement& locking : run.locking) locking.index -= count;
  std::erase_if(run.cursor_indexes, [&](size_t index) { return index < count; });
  for (size_t& index : run.cursor_indexes) index -= count;
}

// `later` continues `total`.
void append_result(LocalRunResult& total, LocalRunResult later) {
  const auto prepend = [](auto& earlier_items, auto& items) {
    items.insert(items.begin(), std::make_move_iterator(earlier_items.begin()),
                 std::make_move_iterator(earlier_items.end()));
  };
  for (auto& [index, error] : later.cursor_errors) index += total.command.statements.size();
  prepend(total.cursor_errors, later.cursor_errors);
  prepend(total.command.statements, later.command.statements);
  prepend(total.executed_statements, later.executed_statements);
  later.execution_time += total.execution_time;
  total = std::move(later);
}

}  // namespace

void Transaction::allow_stepped_changes(sql::Statement& statement) const {
  remove_change_options(statement);
  const std::optional<uint64_t> min_table_bytes = context_.settings.get_values().stepped_change_threshold;
  // A block that waits for a change must then repeat its statements on a newer snapshot.
  const bool is_repeatable = !state_.has_unrecorded_read && !state_.has_deferred_unrecorded_read &&
                             state_.sequence_update_count == 0;
  if (min_table_bytes && is_repeatable)
    sql::set_change_options(statement, {*min_table_bytes, node::get_semantics_hash()});
}

Task<> Transaction::pause_change(Duration duration, node::Interrupt interrupt) {
  co_await context_.client.pause_task(duration);
  if (std::optional<Error> error = node::poll_interrupt(interrupt, Clock::now()))
    throw SqlException(std::move(*error));
}

// Returns the outcome of the step, unless that is a transient error.
Task<node::WriteOutcome> Transaction::begin_change(sql::BeginChange step, node::Interrupt interrupt) {
  for (const TimePoint started_at = Clock::now();; co_await pause_change(kMaxPollInterval, interrupt)) {
    node::WriteRequest request{.command = {.user = context_.user},
                               .deadline = interrupt.deadline,
                               .load = {.is_admitted_block = true}};
    request.command.statements.push_back(sql::make_step_statement(step));
    const StepWait wait = make_step_wait();
    request.lock_fence = wait.lock_fence;
    request.lock_timeout_ms = wait.lock_timeout_ms;
    node::WriteOutcome outcome = co_await context_.client.execute_write(std::move(request));
    const std::optional<Error>& error = outcome.result.error;
    if (!error || !node::is_transient_error(*error)) co_return outcome;
    if (Clock::now() - started_at > kRetryTimeout)
      throw SqlException(sqlstate::kCannotConnectNow, "the schema change has found no master");
  }
}

// Returns its error if it has failed, and nullopt if it is ready or gone.
Task<std::optional<Error>> Transaction::wait_for_change(int64_t id, node::Interrupt interrupt) {
  const auto read_change = [id](node::LocalTransaction& transaction) {
    std::optional<sql::SteppedChange> change;
    transaction.inspect([&](sql::TransactionContext& context) { change = sql::find_change(context, id); });
    return std::pair(std::move(change), transaction.get_commit_index());
  };
  TimePoint renewed_at = Clock::now();
  uint64_t renewal_count = 0;
  for (Duration interval = kMinPollInterval;; interval = std::min(interval * 9 / 8, kMaxPollInterval)) {
    co_await pause_change(interval, interrupt);
    if (Clock::now() - renewed_at > kRetryTimeout)
      throw SqlException(sqlstate::kCannotConnectNow, "the schema change has lost contact with the master");
    node::SnapshotRequest request{false, state_.change_index, interrupt};
    try {
      auto [change, index] = co_await context_.client.run_once(std::move(request), read_change);
      state_.change_index = index;
      if (!change || change->is_ready || change->failure) co_return change ? change->failure : std::nullopt;
      if (std::exchange(renewal_count, change->renewal_count) != change->renewal_count)
        renewed_at = Clock::now();
    } catch (const SqlException& exception) {
      if (!node::is_transient_error(exception.get_error())) throw;
    }
  }
}

// Returns nullopt if the statement should simply run again.
Task<std::optional<sql::ChangeOptions::Outcome>> Transaction::run_change(sql::NeededChange needed,
                                                                         node::Interrupt interrupt) {
  const sql::ChangeOptions::Outcome without_steps{needed.request.compute_id()};
  const int64_t id = without_steps.id;
  for (const HeldLoad& load : state_.loads) {
    for (const sql::TableLock& lock : load.definition.locks) {
      if (lock.mode == sql::TableLockMode::kFork && needed.request.follows_table(lock.table))
        co_return without_steps;
    }
  }
  const size_t held_count = std::ranges::count(state_.changes, id, &HeldChange::id);
  const sql::BeginChange step{std::move(needed.request), node::generate_random_id(),
                              context_.cancel_key.process_id,
                              state_.loads.empty() && state_.changes.size() == held_count};
  state_.changes.push_back(
      {id, step.lease_id, context_.resources.database.hold_lease(step.lease_id), step.request});
  std::optional<Error> interruption;
  try {
    const node::WriteOutcome begun = co_await begin_change(step, interrupt);
    if (const std::optional<Error>& error = begun.result.error) {
      if (is_retry_error(*error) || error->sqlstate == sql::kLockNotAvailable) throw SqlException(*error);
      co_return without_steps;
    }
    state_.change_index = std::max(state_.change_index, begun.commit_index);
    // The statement has already seen the ready change, so its own transaction must have made that unusable.
    if (held_count != 0 && sql::decode_step_result<bool>(begun.result.statements.at(0))) {
      co_await undo_last_change();
      co_return without_steps;
    }
    const std::optional<Error> failure = co_await wait_for_change(id, interrupt);
    if (!failure) co_return std::nullopt;
    state_.changes.pop_back();
    // The steps have seen the committed rows and objects, which the transaction may have corrected or
    // created.
    if (needed.has_written_table || failure->sqlstate.starts_with("42")) co_return without_steps;
    co_return sql::ChangeOptions::Outcome{id, failure};
  } catch (const SqlException& exception) {
    interruption = exception.get_error();
  }
  co_await undo_last_change();
  throw SqlException(std::move(*interruption));
}

Task<> Transaction::undo_last_change() {
  submit_undo(state_.changes.back().lease_id);
  state_.changes.pop_back();
  return wait_for_undos();
}

// The connection's later writes follow it.
void Transaction::submit_undo(int64_t lease_id) {
  node::WriteRequest request{.command = {.user = context_.user},
                             .deadline = Clock::now() + kUndoTimeout,
                             .load = {.is_admitted_block = true}};
  request.command.statements.push_back(sql::make_step_statement(sql::AbortChange{lease_id}));
  ++pending_undo_count_;
  context_.client.submit_write(std::move(request), [this](const node::WriteOutcome& outcome) {
    --pending_undo_count_;
    undo_index_ = std::max(undo_index_, outcome.commit_index);
  });
}

Task<> Transaction::wait_for_undos() {
  while (pending_undo_count_ != 0) co_await context_.event.wait();
}

Task<node::WriteOutcome> Transaction::execute_write_with_changes(node::WriteRequest request) {
  const node::Interrupt interrupt = context_.client.make_interrupt(request.deadline);
  RequestHistory history;
  update_change_options(request.command.statements,
                        [](sql::ChangeOptions& options, size_t index) { options.statement_index = index; });
  size_t affected_count = 0;  // Of the first statements, whose writes the last change may refuse.
  for (bool has_forgone_steps = false;;) {
    node::WriteOutcome written = co_await context_.client.execute_write(request);
    if (written.result.statements.size() < std::exchange(affected_count, 0) && written.result.error &&
        may_be_caused_by_change(*written.result.error)) {
      add_outcome(request.command.statements, {state_.changes.back().id});
      has_forgone_steps = true;
      co_await undo_last_change();
      continue;
    }
    std::optional<sql::NeededChange> needed = sql::find_needed_change(written.result.error);
    if (has_forgone_steps) add_limit_hint(written.result.error);
    if (!needed) co_return written;
    try {
      // The failed attempt has released them. The block has had the change, and has lost it since.
      if (request.lock_fence && !request.lock_fence->released_locks.empty()) {
        throw SqlException(Error{.sqlstate = sqlstate::kSerializationFailure,
                                 .message = "a schema change of the transaction must be prepared again",
                                 .hint = "Retry the transaction."});
      }
      if (!history.try_add_request(needed->request)) {
        std::ranges::for_each(request.command.statements, remove_change_options);
        has_forgone_steps = true;
      } else if (const auto outcome = co_await run_change(*needed, interrupt)) {
        add_outcome(request.command.statements, *outcome);
        has_forgone_steps |= !outcome->error;
      } else if (needed->has_written_table) {
        affected_count = needed->statement_index;
      }
    } catch (const SqlException& exception) {
      written.result.error = exception.get_error();
      co_return written;
    }
  }
}

// Repeats the executed statements and then `finished`, on a snapshot that has the block's changes.
Task<> Transaction::replay_block(std::span<const sql::Statement> finished) {
  LocalRun replay = make_restart_run();
  if (!state_.executed.empty()) replay.statements = state_.executed;
  std::ranges::copy(finished, std::back_inserter(replay.statements));
  replay.is_replay = true;
  node::SnapshotRequest request = make_snapshot_request();
  request.min_commit_index = std::max({request.min_commit_index, state_.change_index, undo_index_});
  request.use = node::SnapshotUse::kBlock;
  request.block_time_us = state_.block_time_us;
  return replace_snapshot(std::move(replay), std::move(request));
}

Task<LocalRunResult> Transaction::run_locally_with_changes(LocalRun run) {
  const node::Interrupt interrupt = make_snapshot_request().interrupt;
  LocalRunResult total;
  RequestHistory history;
  for (bool has_forgone_steps = false;;) {
    const size_t earlier_count = total.command.statements.size();
    append_result(total, co_await run_locally(run, state_.change_index));
    std::optional<sql::NeededChange> needed = sql::find_needed_change(total.command.error);
    if (has_forgone_steps) add_limit_hint(total.command.error);
    if (!needed) co_return total;
    try {
      if (!total.sequence_updates.empty()) {
        throw SqlException(
            Error{.sqlstate = sqlstate::kFeatureNotSupported,
                  .message = "a schema change of a large table cannot follow setval in one query",
                  .hint = "Send the statements one at a time."});
      }
      // A snapshot of hours would keep every page that changes meanwhile.
      if (state_.savepoints.empty()) state_.local.reset();
      std::optional<sql::ChangeOptions::Outcome> outcome;
      const bool takes_steps = history.try_add_request(needed->request);
      if (takes_steps) outcome = co_await run_change(*needed, interrupt);
      const size_t finished_count = total.command.statements.size();
      const std::span finished = std::span(total.executed_statements).first(finished_count);
      bool is_replayed = false;
      if (takes_steps && !outcome && needed->has_written_table) {
        try {
          co_await replay_block(finished);
          is_replayed = true;
        } catch (const SqlException& exception) {
          if (!may_be_caused_by_change(exception.get_error())) throw;
          outcome = {state_.changes.back().id};
        }
        if (!is_replayed) co_await undo_last_change();
      }
      if (outcome && !outcome->error) {
        // An earlier statement may have claimed the same change, which is now undone.
        add_outcome(state_.executed, *outcome);
        add_outcome(finished, *outcome);
      }
      if (!is_replayed) co_await replay_block(finished);
      total.executed_statements.resize(finished_count);
      skip_statements(run, finished_count - earlier_count);
      if (outcome) add_outcome(run.statements, *outcome);
      if (!takes_steps) remove_change_options(run.statements.front());
      has_forgone_steps |= !takes_steps || (outcome && !outcome->error);
    } catch (const SqlException& exception) {
      total.command.error = exception.get_error();
      co_return total;
    }
  }
}

}  // namespace quorate::pgwire
