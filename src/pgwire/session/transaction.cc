#include "pgwire/session/transaction.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>

#include "base/memory/memory_pool.h"
#include "execution/interrupt_errors.h"
#include "sql/long_changes/stepped_change.h"
#include "sql/request_ids/request_record.h"

namespace quorate::pgwire {
namespace {

using sql::StatementKind;

// How often a request may fail locally and then succeed on the master before the client gets 40001.
constexpr int kMaxFlushAttemptCount = 16;
constexpr size_t kMaxReadPageCount = 4096;
constexpr std::string_view kCursorSavepointName = "quorate_cursor";

bool is_schema_change(StatementKind kind) {
  return kind == StatementKind::kDdl || kind == StatementKind::kCreateProcedure ||
         kind == StatementKind::kDropProcedure;
}

// For ContendedRows. `statements` has a pure read.
uint64_t hash_first_query(std::span<const sql::Statement> statements) {
  const auto is_savepoint = [](const sql::Statement& statement) {
    return absl::StartsWithIgnoreCase(statement.text, "SAVEPOINT");
  };
  return ContendedRows::hash_statement(*std::ranges::find_if_not(statements, is_savepoint));
}

}  // namespace

bool Transaction::is_open() const {
  return state_.status != TransactionStatus::kIdle || state_.local || has_deferred_work();
}

size_t Transaction::defer_statement(sql::Statement statement, const sql::ParsedStatement& parsed) {
  if (parsed.kind == StatementKind::kDdl) allow_stepped_changes(statement);
  const size_t index = state_.executed.size() + state_.deferred.size();
  const size_t bytes = state_.bytes + pgwire::estimate_bytes(statement);
  check_limit(index + 1, limits::kMaxTransactionStatementCount, "statement count of the transaction",
              "kMaxTransactionStatementCount");
  check_command_bytes(bytes, "command size in bytes");
  if (parsed.priority) {
    const auto* text = std::get_if<std::string>(&parsed.priority->get_value(statement.parameters));
    state_.priority = parse_priority(text == nullptr ? std::string_view() : *text);
  }
  record_access(parsed);
  record_locking(statement, parsed);
  if (!is_savepoint_statement(parsed.kind)) {
    state_.deferred_settings.add_statement(context_.settings.get_values());
    state_.command_settings.add_statement(context_.settings.get_values());
  }
  state_.has_only_request_statements &= parsed.request_id.has_value();
  state_.has_deferred_request |= parsed.request_id.has_value();
  if (context_.settings.get_values().request_id.empty()) state_.block_request_index = index + 1;
  state_.bytes = bytes;
  state_.deferred.push_back(std::move(statement));
  return index;
}

void Transaction::record_access(const sql::ParsedStatement& parsed) {
  if (is_savepoint_statement(parsed.kind)) return;
  const bool is_read_only = state_.is_read_only || context_.settings.get_values().is_read_only();
  // The end of a savepoint may make the transaction writable again, and its commit must then verify these
  // reads.
  const bool is_reversible =
      !state_.savepoints.empty() && !state_.savepoints.front().settings.current->is_read_only();
  state_.is_read_only = is_read_only && !state_.has_write && (state_.is_read_only || !is_reversible);
  if (context_.account.user.role == sql::Role::kReadOnly && !is_read_only && !check_needs_master(parsed))
    return;
  // The executor refuses a procedure that writes when it is called as a read.
  if (parsed.kind == StatementKind::kRead || parsed.kind == StatementKind::kCopyTo ||
      (parsed.kind == StatementKind::kCall && state_.is_read_only)) {
    return;
  }
  if (is_read_only) {
    throw SqlException(sqlstate::kReadOnlySqlTransaction,
                       fmt::format("cannot execute {} in a read-only transaction", parsed.verb));
  }
  state_.has_write = true;
  if (is_schema_change(parsed.kind)) {
    state_.has_ddl = true;
    ++context_.ddl_count;
  }
}

// For a user with the role read_only. Every node executes what reaches the master, and other writes may wait
// for it. So this node runs or refuses all but a change of the password and a retry of a request.
bool Transaction::check_needs_master(const sql::ParsedStatement& parsed) {
  const bool needs_master = parsed.kind == StatementKind::kAlterUser || parsed.request_id;
  if (needs_master ? state_.has_local_statement : state_.has_master_statement) {
    throw SqlException(
        sqlstate::kInsufficientPrivilege,
        "permission denied: the role read_only cannot mix ALTER USER or a request ID with other "
        "statements in one transaction");
  }
  (needs_master ? state_.has_master_statement : state_.has_local_statement) = true;
  return needs_master;
}

void Transaction::cancel_deferred_work() {
  state_.is_cancelled |=
      state_.is_commit_requested || (has_deferred_statements() && !state_.deferred_settings.is_empty);
}

void Transaction::begin_block() {
  if (state_.status == TransactionStatus::kIdle && !state_.deferred.empty()) {
    state_.begin_index = state_.executed.size() + state_.deferred.size();
  }
  if (!state_.block_time_us) state_.block_time_us = get_wall_time_us();
  state_.status = TransactionStatus::kInBlock;
}

// If a deferred statement before BEGIN has failed, the client sees BEGIN skipped, so no block is open.
void Transaction::skip_begin_after_failure(const Outcome& outcome) {
  const size_t end_index = outcome.first_statement_index + outcome.result.statements.size();
  if (end_index < std::exchange(state_.begin_index, 0)) state_.status = TransactionStatus::kIdle;
}

std::optional<size_t> Transaction::request_commit() {
  state_.is_commit_requested = true;
  const bool can_fail = state_.has_write || !state_.deferred.empty() || context_.locks.has_locks() ||
                        !context_.settings.get_values().request_id.empty();
  if (!can_fail) return std::nullopt;
  state_.has_commit_slot = true;
  return state_.executed.size() + state_.deferred.size();
}

void Transaction::roll_back() {
  end_transaction(/*is_committed=*/false);
}

// Such a block must never commit: its retry would call setval again before anything shows that it is a retry.
bool Transaction::has_request_id_after_setval() const {
  return state_.has_setval_without_request_id &&
         (state_.has_deferred_request || !context_.settings.get_values().request_id.empty());
}

// As in PostgreSQL, setval takes effect at once, whatever becomes of its transaction. See
// sequence_functions.h.
Task<> Transaction::commit_sequence_updates(LocalRunResult& result) {
  state_.has_setval_without_request_id |=
      !std::ranges::all_of(result.sequence_updates, sql::requires_unused_request_id);
  if (has_request_id_after_setval()) {
    state_.savepoints.clear();  // The statements have run, although the client gets none of their results.
    throw sql::make_late_request_id_error();
  }
  while (state_.sequence_update_count < result.sequence_updates.size()) {
    node::WriteRequest request{.command = {.user = context_.user}, .deadline = context_.make_deadline()};
    request.command.statements.push_back(std::move(result.sequence_updates[state_.sequence_update_count++]));
    const node::WriteOutcome written = co_await context_.client.execute_write(std::move(request));
    result.commit_index = std::max(result.commit_index, written.commit_index);
    const std::optional<Error>& error = written.result.error;
    if (!error || error->sqlstate == sqlstate::kUndefinedTable) continue;
    // The block has used the new state, so not even ROLLBACK TO may resume it.
    state_.savepoints.clear();
    throw SqlException(
        Error{error->sqlstate, "could not commit setval: " + error->message, error->detail, error->hint});
  }
}

// 22023 acknowledges the first attempt, which a snapshot can show before a quorum has executed it. The reply
// to a later command waits for that.
Task<> Transaction::confirm_first_attempt(LocalRunResult& result) {
  if (!result.command.error || result.command.error->sqlstate != sqlstate::kRequestIdReused) co_return;
  node::WriteRequest request{.command = {.user = context_.user}, .deadline = context_.make_deadline()};
  request.command.statements.emplace_back();
  node::WriteOutcome written = co_await context_.client.execute_write(std::move(request));
  if (written.result.error) result.command.error = std::move(written.result.error);
}

// Throws 22023 if the block's request ID has committed. It leaves no snapshot open, since the block's first
// query needs a later one, which checks the ID again.
Task<> Transaction::look_up_request_id(bool is_linearizable) {
  if (!context_.pipeline.is_empty()) co_await context_.pipeline.wait_until_empty();
  state_.has_looked_up_request_id = true;
  if (const SettingValues& settings = context_.settings.get_values(); !is_linearizable) {
    const Index min_commit_index = std::max(settings.min_commit_index, context_.pipeline.get_commit_index());
    const bool may_refuse = co_await context_.client.may_refuse_request_id(
        settings.request_id, min_commit_index, context_.resources.reader_queue.get());
    if (!may_refuse) co_return;
  }
  node::SnapshotRequest request = context_.make_snapshot_request();
  request.is_linearizable &= is_linearizable;
  auto look_up =
      [run = LocalRun{.user = context_.user, .request_id = context_.settings.get_values().request_id}](
          node::LocalTransaction& transaction) mutable {
        return execute_local_run(transaction, std::move(run));
      };
  LocalRunResult result;
  try {
    result = co_await context_.client.run_once(std::move(request), std::move(look_up));
  } catch (const SqlException& exception) {
    result.command.error = exception.get_error();
  }
  if (result.command.error) co_await confirm_first_attempt(result);
  co_await resolve_local_run(std::move(result));
}

void Transaction::record_error(const Error& error) {
  has_retry_error_ = is_retry_error(error);
  // After a failed commit, or in a block that had already failed, skip_commit has nothing to decide.
  was_block_interactive_ =
      state_.has_sent_results || has_failed_before_commit_ || state_.status == TransactionStatus::kFailed;
  has_failed_before_commit_ = false;
  if (state_.status == TransactionStatus::kIdle || state_.is_commit_requested) return roll_back();
  if (state_.savepoints.empty()) roll_back();  // Nothing can resume it, so its snapshot is released now.
  if (!has_deferred_statements()) release_unpublished_load();
  state_.status = TransactionStatus::kFailed;
}

// As for an error that the commit itself meets: see reopen_block_if_commit_was_skipped.
void Transaction::skip_commit() {
  if (state_.status == TransactionStatus::kFailed && !was_block_interactive_ &&
      (context_.is_pipelining || has_retry_error_))
    roll_back();
}

void Transaction::end_transaction(bool is_committed) {
  if (is_committed) {
    context_.settings.commit();
  } else {
    context_.settings.roll_back();
  }
  if (state_.has_ddl) ++context_.ddl_count;
  if (!is_committed) {
    context_.portals.remove_uncommitted();
    for (const HeldChange& change : state_.changes) submit_undo(change.lease_id);
    for (const HeldLoad& load : state_.loads) submit_undo(load.id);
  }
  context_.portals.end_transaction();
  if (is_committed && !state_.updated_rows.empty() && !state_.has_read_back) read_back_table_.clear();
  if (context_.locks.has_locks()) context_.locks.end_transaction(state_.is_lock_fence_applied);
  std::destroy_at(&state_);  // Cheaper than building a temporary and moving each member.
  std::construct_at(&state_);
}

Task<> Transaction::run_savepoint_statement(std::shared_ptr<Portal> portal) {
  const sql::ParsedStatement& parsed = portal->statement->parsed;
  const std::string& name = std::get<sql::NameDetails>(parsed.details).name;
  std::vector<Savepoint>& savepoints = state_.savepoints;
  if (state_.status == TransactionStatus::kIdle) {
    throw SqlException(sqlstate::kNoActiveSqlTransaction,
                       "savepoints can only be used in transaction blocks");
  }
  // The depth of the newest savepoint with that name, or 0.
  const size_t depth =
      savepoints.rend() - std::ranges::find(savepoints.rbegin(), savepoints.rend(), name, &Savepoint::name);
  if (parsed.kind == StatementKind::kSavepoint) {
    check_limit(savepoints.size() + 1, limits::kMaxSavepointDepth, "savepoint depth", "kMaxSavepointDepth");
  } else if (depth == 0) {
    throw SqlException(sqlstate::kInvalidSavepointSpecification,
                       fmt::format("savepoint \"{}\" does not exist", name));
  }

  // Rendering an earlier result can fail, and must then skip this statement.
  if (has_deferred_statements()) co_await run_deferred_statements();
  state_.has_failed_rollback_to = parsed.kind == StatementKind::kRollbackTo;
  const size_t index = defer_statement({.text = portal->statement->text}, parsed);
  context_.pipeline.get_open_reply().add_execution(portal, 0, index);
  co_await run_deferred_statements(/*ends_with_savepoint=*/true);
  state_.has_failed_rollback_to = false;

  if (parsed.kind == StatementKind::kSavepoint) {
    savepoints.push_back({name, context_.settings.get_state(), portal->statement->text,
                          context_.portals.get_bind_count(), context_.locks.get_transaction_lock_count()});
  } else if (parsed.kind == StatementKind::kRelease) {
    context_.settings.restore_access_mode(savepoints[depth - 1].settings);
    savepoints.resize(depth - 1);
  } else {
    savepoints.resize(depth);
    context_.portals.remove_newer(savepoints.back().bind_count);
    context_.settings.restore_state(savepoints.back().settings);
    context_.locks.release(context_.locks.drop_transaction_locks(savepoints.back().lock_count));
    state_.key_locks.clear();
    state_.status = TransactionStatus::kInBlock;
    if (state_.has_ddl) ++context_.ddl_count;
  }
}

Task<> Transaction::run_cursor_savepoint_statement(std::string_view verb) {
  const std::string text = fmt::format("{} {}", verb, kCursorSavepointName);
  defer_statement({.text = text}, sql::parse_statement(text));
  co_await run_deferred_statements(/*ends_with_savepoint=*/true);
}

Task<> Transaction::run_cursor_query(std::shared_ptr<Portal> portal, sql::Statement query) {
  co_await run_cursor_savepoint_statement("SAVEPOINT");
  state_.savepoints.push_back({.settings = context_.settings.get_state(),
                               .statement_text = fmt::format("SAVEPOINT {}", kCursorSavepointName)});
  const absl::Cleanup remove_savepoint = [this] {
    if (!state_.savepoints.empty()) state_.savepoints.pop_back();
  };
  const size_t index = defer_statement(std::move(query), portal->statement->parsed);
  context_.pipeline.get_open_reply().add_start(portal, index);
  try {
    co_await run_deferred_statements();
  } catch (const SqlException& exception) {
    if (is_retry_error(exception.get_error())) throw;
    portal->query_error = std::make_shared<Error>(exception.get_error());
  }
  try {
    if (portal->query_error) co_await run_cursor_savepoint_statement("ROLLBACK TO");
  } catch (const SqlException&) {
    throw SqlException(*portal->query_error);  // It has rolled back the whole transaction.
  }
  co_await run_cursor_savepoint_statement("RELEASE");
}

void Transaction::defer_cursor_query(const std::shared_ptr<Portal>& portal, sql::Statement query) {
  const size_t index = defer_statement(std::move(query), portal->statement->parsed);
  state_.deferred_cursors[state_.deferred.size() - 1] = portal;
  context_.pipeline.get_open_reply().add_start(portal, index);
}

// Call when no Execute can follow. The replacements keep the indexes of the other statements.
void Transaction::skip_unused_cursor_queries() {
  for (const auto& [index, portal] : state_.deferred_cursors) {
    portal->is_query_skipped = !portal->has_received_execute;
    if (portal->is_query_skipped) state_.deferred[index] = {};
  }
  state_.deferred_cursors.clear();
}

Task<> Transaction::finish_deferred_work() {
  return state_.is_commit_requested ? commit_and_wait() : run_deferred_statements();
}

Task<> Transaction::handle_flush() {
  if (!state_.is_commit_requested) {
    record_sent_results();
    if (is_single_request()) co_return co_await flush_single_request();
    co_return co_await run_deferred_statements();
  }
  try {
    co_await commit_and_wait();
  } catch (const SqlException&) {
    reopen_block_if_commit_was_skipped();
    throw;
  }
}

// In PostgreSQL an error before COMMIT skips it, and the block stays aborted until the client ends it. That
// would fail a pipelining client's later commands, so a block that it sent whole stays rolled back instead.
void Transaction::reopen_block_if_commit_was_skipped() {
  if (has_failed_before_commit_ && (was_block_interactive_ || !context_.is_pipelining)) begin_block();
}

Task<> Transaction::reject_deferred_statements(Error error) {
  co_await context_.pipeline.wait_until_empty();
  state_.deferred.clear();
  state_.deferred_locking.clear();
  state_.deferred_cursors.clear();
  LocalRunResult result{.command = {.error = std::move(error)}};
  co_await resolve_local_run(std::move(result));
}

Task<> Transaction::run_deferred_statements(bool ends_with_savepoint, bool can_escalate) {
  const std::string& request_id = context_.settings.get_values().request_id;
  const bool must_check_request_id = !request_id.empty() && request_id != state_.checked_request_id &&
                                     state_.status != TransactionStatus::kFailed;
  if (state_.deferred.empty() && !must_check_request_id) co_return;
  if (state_.deferred.empty() && !state_.local) {
    if (!state_.has_looked_up_request_id) co_await look_up_request_id(/*is_linearizable=*/false);
    co_return;
  }

  LocalRun run{.user = context_.user,
               .statements = std::exchange(state_.deferred, {}),
               .request_id = must_check_request_id ? request_id : "",
               .can_escalate = can_escalate,
               .locking = std::exchange(state_.deferred_locking, {})};
  if (state_.is_read_only) run.read_count = run.statements.size() - (ends_with_savepoint ? 1 : 0);
  if (must_check_request_id) state_.checked_request_id = request_id;
  const auto cursors = std::exchange(state_.deferred_cursors, {});
  for (const auto& [index, portal] : cursors) {
    if (!portal->has_received_execute) run.cursor_indexes.push_back(index);
  }
  const TimePoint deadline = SessionContext::make_deadline(state_.deferred_settings.timeout);
  Task<LocalRunResult> running =
      state_.has_ddl ? run_locally_with_changes(std::move(run)) : run_locally(std::move(run), Index{});
  LocalRunResult result = co_await std::move(running);
  if (!result.escalated_statements.empty()) {
    state_.deferred = std::move(result.escalated_statements);
    if (result.locking_run) state_.deferred_locking = std::move(result.locking_run->locking);
    state_.deferred_cursors = cursors;
    state_.has_write = true;
    co_return;
  }
  for (auto& [index, error] : result.cursor_errors) {
    cursors.at(index)->query_error = std::make_shared<Error>(std::move(error));
    cursors.at(index)->is_query_skipped = true;
  }
  co_await resolve_local_run(std::move(result), deadline);
}

// For the deferred statements, with the settings under which the client sent them.
node::SnapshotRequest Transaction::make_snapshot_request() const {
  const StatementSettings& settings = state_.deferred_settings;
  if (settings.is_empty) return context_.make_snapshot_request();
  return context_.make_snapshot_request(settings.is_linearizable, settings.min_commit_index,
                                        settings.timeout);
}

bool Transaction::may_snapshot_be_stale() const {
  const StatementSettings& settings = state_.deferred_settings;
  return state_.snapshot_index < settings.min_commit_index ||
         (settings.is_linearizable && !(state_.is_snapshot_linearizable && state_.has_used_snapshot));
}

// Brings a new snapshot to the state of a block that has run no query.
LocalRun Transaction::make_restart_run() const {
  LocalRun run{.user = context_.user, .request_id = state_.checked_request_id};
  for (const Savepoint& savepoint : state_.savepoints)
    run.statements.push_back({.text = savepoint.statement_text});
  return run;
}

// The open snapshot stays if `run` fails on the new one.
Task<> Transaction::replace_snapshot(LocalRun run, node::SnapshotRequest request) {
  auto execute = [run = std::move(run)](node::LocalTransaction& transaction) mutable {
    return execute_local_run(transaction, std::move(run));
  };
  LocalTransactionPointer local;
  const LocalRunResult result =
      co_await context_.client.run_local(local, std::move(request), std::move(execute));
  if (sql::find_needed_change(result.command.error)) {
    throw SqlException(Error{.sqlstate = sqlstate::kSerializationFailure,
                             .message = "a concurrent schema change has invalidated one of this transaction",
                             .hint = "Retry the transaction."});
  }
  if (result.command.error) throw SqlException(*result.command.error);
  state_.local = std::move(local);
  state_.snapshot_index = result.commit_index;
}

// Makes the open snapshot satisfy `request`. Throws 40001 if it is too old and has been used.
Task<> Transaction::refresh_snapshot(node::SnapshotRequest request) {
  if (!state_.has_used_snapshot) {
    co_await replace_snapshot(make_restart_run(), request);
  } else if (const Index index = co_await context_.client.wait_for_snapshot(request);
             index != state_.snapshot_index) {
    throw SqlException(
        Error{.sqlstate = sqlstate::kSerializationFailure,
              .message = "the transaction's snapshot is older than quorate.min_commit_index or "
                         "quorate.read_consistency allows",
              .hint = "Retry the transaction, and change these settings before its first query."});
  }
  state_.is_snapshot_linearizable |= request.is_linearizable;
}

Task<LocalRunResult> Transaction::run_on_snapshot(LocalRun run, node::SnapshotRequest request) {
  auto execute = [run = std::move(run)](node::LocalTransaction& transaction) mutable {
    const TimePoint started_at = Clock::now();
    LocalRunResult result = execute_local_run(transaction, std::move(run));
    result.execution_time = Clock::now() - started_at;
    return result;
  };
  request.key_index = std::max(request.key_index, context_.locks.get_release_index());
  return context_.client.run_local(state_.local, std::move(request), std::move(execute));
}

Task<LocalRunResult> Transaction::run_attempt(LocalRun run, node::SnapshotRequest request) {
  if (!state_.local) {
    state_.sequence_update_count = 0;
    state_.is_snapshot_linearizable = request.is_linearizable;
  } else if (may_snapshot_be_stale()) {
    co_await refresh_snapshot(request);
  }
  // A view can write, and this node may not have applied the role that allows it yet.
  std::optional<LocalRun> second_run;
  if (context_.account.user.role == sql::Role::kReadOnly && !state_.is_snapshot_linearizable &&
      !state_.has_used_snapshot && !run.lock_probe)
    second_run = run;
  LocalRunResult result = co_await run_on_snapshot(std::move(run), request);
  if (second_run && needs_current_role(second_run->statements, result.command)) {
    request.is_linearizable = true;
    co_await refresh_snapshot(request);
    result = co_await run_on_snapshot(std::move(*second_run), request);
  }
  state_.snapshot_index = result.commit_index;
  state_.has_used_snapshot |= !state_.deferred_settings.is_empty;
  co_return result;
}

Task<LocalRunResult> Transaction::run_locally(LocalRun run, Index min_commit_index) {
  if (!context_.pipeline.is_empty()) co_await context_.pipeline.wait_until_empty();
  node::SnapshotRequest request = make_snapshot_request();
  if (pending_undo_count_ != 0) co_await wait_for_undos();
  request.min_commit_index = std::max({request.min_commit_index, min_commit_index, undo_index_});
  request.key_index = std::max(context_.client.get_key_index(), state_.deferred_settings.min_commit_index);
  // The first query replaces a snapshot that has run only savepoint statements.
  const bool has_queries = !state_.deferred_settings.is_empty;
  request.is_linearizable &= has_queries;
  request.block_time_us = state_.block_time_us;
  request.use = state_.is_commit_requested ? node::SnapshotUse::kLookup : node::SnapshotUse::kBlock;
  LocalRunResult result;
  try {
    // An open block keeps an SQLite connection, whose cache grows with each statement. Its savepoint
    // statements are exempt, because drivers rely on ROLLBACK TO.
    if (std::exchange(state_.is_cancelled, false)) throw SqlException(execution::make_cancellation_error());
    if (!state_.is_commit_requested && (has_queries || !state_.local) && is_memory_exhausted()) {
      throw make_pool_exhausted_error();
    }
    std::optional<node::BlockTicket> ticket;
    if (state_.has_write && has_queries && !state_.is_admitted) {
      const Priority priority = state_.deferred_settings.priority;
      ticket = context_.resources.database.try_admit_block(priority);
      if (!ticket) ticket = co_await context_.client.wait_for_admission(priority, request.interrupt);
      state_.is_admitted = true;
      // A queue for a lock is no load.
      if (std::ranges::any_of(run.locking, [](const LockingStatement& statement) {
            return statement.is_explicit || statement.locks_changed_rows || statement.is_contended;
          }))
        ticket.reset();
    }
    const bool only_acquires_locks = run.only_acquires_locks;
    if (run.locking.empty()) {
      LocalRunResult earlier;
      result = co_await run_attempt(std::move(run), request);
      if (result.locking_run) {
        result = co_await repeat_with_locks(std::move(result), std::move(request), earlier);
      } else if (take_key_draws() && !result.command.error) {
        result = co_await order_keys(std::move(result), std::move(request), earlier);
      }
    } else {
      result = co_await run_with_locks(std::move(run), std::move(request));
    }
    if (result.command.error && result.command.error->sqlstate == sqlstate::kRequestIdReused) {
      // A retry changes nothing, so ROLLBACK TO must not resume a block that has used a new sequence state.
      if (state_.sequence_update_count < result.sequence_updates.size()) state_.savepoints.clear();
    } else if (!only_acquires_locks && (!result.sequence_updates.empty() || has_request_id_after_setval())) {
      co_await commit_sequence_updates(result);
    }
    if (has_queries) context_.locks.check_lease();
  } catch (const SqlException& exception) {
    result.command.statements.clear();
    result.command.error = exception.get_error();
  }
  if (result.command.error) co_await confirm_first_attempt(result);
  co_return result;
}

Task<> Transaction::resolve_local_run(LocalRunResult result, TimePoint deadline) {
  Outcome outcome{std::move(result.command), state_.executed.size()};
  skip_begin_after_failure(outcome);
  state_.deferred_settings = {};
  state_.has_deferred_request = false;
  state_.has_write |= result.has_attempted_write;
  if (state_.is_read_only) {
    state_.has_unrecorded_read |= state_.has_deferred_unrecorded_read || !state_.executed.empty();
    keep_recorded_reads(std::move(result.executed_statements));
    state_.bytes = 0;
  } else {
    for (sql::Statement& statement : result.executed_statements) {
      if (!statement.expectation) continue;
      for (const sql::SequenceValue& value : statement.expectation->sequence_values)
        state_.expectation_bytes += sizeof value + value.sequence_name.size();
      // Read sets must not make a command much larger.
      std::optional<sql::PageReadSet>& read_set = statement.expectation->read_set;
      state_.read_page_count += read_set ? read_set->pages.size() + 4 : 0;
      if (state_.read_page_count > kMaxReadPageCount) read_set.reset();
    }
    constexpr size_t kTypicalStatementCount = 4;
    if (state_.executed.empty() && !result.executed_statements.empty())
      state_.executed.reserve(kTypicalStatementCount);
    std::ranges::move(result.executed_statements, std::back_inserter(state_.executed));
    state_.execution_time += result.execution_time;
  }
  try {
    context_.pipeline.resolve_open_reply(std::move(outcome), result.commit_index);
  } catch (const SqlException&) {
    context_.portals.retain_results();  // A savepoint may keep the portals open.
    throw;
  }
  if (!context_.pipeline.is_empty()) return send_streamed_reply(deadline);
  retain_portal_results();
  return {};
}

Task<> Transaction::send_streamed_reply(TimePoint deadline) {
  try {
    co_await context_.pipeline.send_streamed_reply(context_.client.make_interrupt(deadline));
  } catch (const SqlException&) {
    context_.portals.retain_results();
    throw;
  }
  retain_portal_results();
}

Task<> Transaction::finish_streaming_work() {
  if (has_deferred_work()) co_return co_await finish_deferred_work();
  co_await context_.pipeline.wait_until_empty();
  context_.pipeline.resolve_open_reply({}, Index{});
  if (!context_.pipeline.is_empty()) co_await send_streamed_reply(context_.make_deadline());
}

void Transaction::retain_portal_results() {
  if (!state_.is_commit_requested && !context_.portals.retain_results()) {
    throw SqlException(Error{sqlstate::kBusy, "suspended portals hold their whole share of memory_limit",
                             "retry_after_ms=1000"});
  }
}

// Whether the transaction so far is one statement with a request ID, outside a block.
bool Transaction::is_single_request() const {
  return state_.has_only_request_statements && state_.status == TransactionStatus::kIdle &&
         state_.executed.size() + state_.deferred.size() == 1 &&
         context_.settings.get_values().request_id.empty();
}

// A single request's final error must be recorded before the client sees it, but its success must not commit
// before the Sync. So the master gets the failed statement with its expectation, and either records an error
// or answers 40001.
Task<> Transaction::flush_single_request() {
  const LocalRun run{.user = context_.user,
                     .statements = std::exchange(state_.deferred, {}),
                     .locking = std::exchange(state_.deferred_locking, {})};
  LocalRunResult result;
  for (int attempt_count = 0; attempt_count < kMaxFlushAttemptCount; ++attempt_count) {
    state_.change_index = result.commit_index;
    result = co_await run_locally_with_changes(run);
    if (!result.command.error || !sql::is_final_error(*result.command.error)) break;
    state_.executed = std::move(result.executed_statements);
    node::WriteRequest request = take_write_request();
    node::WriteOutcome written = co_await context_.client.execute_write(std::move(request));
    result = {std::move(written.result), written.commit_index};
    if (!result.command.error || result.command.error->sqlstate != sqlstate::kSerializationFailure) break;
  }
  co_await resolve_local_run(std::move(result));
}

node::WriteRequest Transaction::take_write_request() {
  skip_unused_cursor_queries();
  const SettingValues& settings = context_.settings.get_values();
  sql::Command command{.user = context_.user, .block_request_id = settings.request_id};
  if (!settings.request_id.empty()) command.block_request_index = state_.block_request_index;
  command.is_block = state_.status != TransactionStatus::kIdle ||
                     (!state_.executed.empty() && !is_single_request()) || !settings.request_id.empty();
  // The commit of an interactive block is a statement of its own, which repeats all the others.
  if (!state_.executed.empty()) state_.command_settings.add_statement(settings);
  const Priority priority = command.is_block ? settings.priority : state_.command_settings.priority;
  if (state_.executed.empty()) {
    command.statements = std::exchange(state_.deferred, {});
  } else {
    std::ranges::move(std::exchange(state_.deferred, {}), std::back_inserter(state_.executed));
    command.statements = std::exchange(state_.executed, {});
  }
  state_.local.reset();
  const bool is_idempotent = state_.has_only_request_statements && !command.is_block;
  return {
      .command = std::move(command),
      .priority = state_.priority.value_or(priority),
      .deadline =
          SessionContext::make_deadline(state_.command_settings.get_commit_timeout(state_.execution_time)),
      .is_idempotent = is_idempotent,
      .load = {.is_admitted_block = state_.is_admitted},
      .lock_timeout_ms = static_cast<uint32_t>(std::min<int64_t>(settings.lock_timeout.count(), UINT32_MAX))};
}

Task<node::WriteOutcome> Transaction::write_command() {
  co_await context_.pipeline.wait_for_reads();
  if (state_.is_cancelled) co_await reject_deferred_statements(execution::make_cancellation_error());
  std::vector<sql::Lock> rewritten_rows = list_rewritten_rows();
  const std::optional<uint64_t> statement_hash =
      rewritten_rows.empty() ? state_.contended_hash : std::optional(hash_first_query(state_.executed));
  node::WriteRequest request = take_write_request();
  request.lock_fence = context_.locks.make_commit_fence();
  Task<node::WriteOutcome> writing = state_.has_ddl ? execute_write_with_changes(std::move(request))
                                                    : context_.client.execute_write(std::move(request));
  node::WriteOutcome written = co_await std::move(writing);
  record_contention(statement_hash, std::move(rewritten_rows), written.result.error);
  state_.is_lock_fence_applied = written.commit_index != Index();
  co_return written;
}

Task<> Transaction::commit_and_wait() {
  state_.is_commit_requested = true;
  was_block_interactive_ = state_.has_sent_results;
  const bool had_locks = context_.locks.has_explicit_transaction_locks();
  bool has_all_results = false;
  try {
    if (has_request_id_after_setval()) co_await run_deferred_statements();  // Throws 22023 or 0A000.
    if (!state_.has_write && !state_.deferred.empty()) {
      const bool can_escalate = !std::exchange(state_.is_read_only, true);
      co_await run_deferred_statements(/*ends_with_savepoint=*/false, can_escalate);
    }
    if (!state_.has_write && !state_.has_used_snapshot && !context_.settings.get_values().request_id.empty())
      co_await look_up_request_id(/*is_linearizable=*/true);
    const bool must_confirm_locks =
        had_locks || (state_.status == TransactionStatus::kInBlock && context_.locks.has_session_locks());
    if (!state_.has_write && must_confirm_locks) co_await confirm_transaction_locks();
    // On the master, a statement that needs a stepped change would fail, and so release the locks.
    if (state_.has_ddl && (has_deferred_locks() || context_.locks.get_transaction_lock_count() != 0))
      co_await run_deferred_statements();
    if (state_.has_write) {
      const size_t statement_count = state_.executed.size() + state_.deferred.size();
      Task<node::WriteOutcome> writing = has_deferred_locks() ? write_locking_command() : write_command();
      node::WriteOutcome written = co_await std::move(writing);
      has_all_results = written.result.statements.size() == statement_count;
      co_await context_.pipeline.wait_until_empty();
      if (state_.has_ddl)
        context_.ddl_commit_index = std::max(context_.ddl_commit_index, written.commit_index);
      const bool is_committed = !written.result.error;
      Outcome outcome{std::move(written.result), 0, is_committed};
      skip_begin_after_failure(outcome);
      context_.pipeline.resolve_open_reply(std::move(outcome), written.commit_index);
    } else {
      if (state_.has_commit_slot) {
        co_await context_.pipeline.wait_until_empty();
        co_await resolve_local_run({});
      }
      record_contention(state_.contended_hash, {}, std::nullopt);
    }
  } catch (const SqlException& exception) {
    has_failed_before_commit_ = state_.status != TransactionStatus::kIdle && !has_all_results &&
                                !is_retry_error(exception.get_error());
    roll_back();
    throw;
  }
  end_transaction(/*is_committed=*/true);
}

// With autocommit, the ID would end with its SET LOCAL, and a retry of the next write would be applied twice.
void Transaction::check_request_id_is_used() const {
  if (is_open() || context_.settings.get_values().request_id.empty()) return;
  throw SqlException(Error{.sqlstate = sqlstate::kNoActiveSqlTransaction,
                           .message = "quorate.request_id was set outside a transaction block",
                           .hint = "Send BEGIN first, or end the statement in WITH (request_id = ...)."});
}

Task<> Transaction::handle_sync() {
  Pipeline& pipeline = context_.pipeline;
  if (state_.status == TransactionStatus::kFailed) return {};
  if (state_.status == TransactionStatus::kInBlock && !state_.is_commit_requested) {
    state_.has_sent_results |= !context_.settings.get_values().request_id.empty();
    record_sent_results();
    if (state_.deferred.empty() && context_.settings.get_values().request_id.empty()) return {};
    return run_deferred_statements();
  }
  // After a change of settings or schema, the meaning of later messages depends on the outcome.
  const bool can_pipeline = !state_.has_ddl && state_.loads.empty() && !state_.is_cancelled &&
                            !context_.settings.has_session_changes() && !has_request_id_after_setval() &&
                            !context_.locks.has_locks() && !has_deferred_locks() &&
                            !context_.portals.has_new_held_cursor() &&
                            (context_.is_pipelining || list_rewritten_rows().empty());
  if (!can_pipeline || (!state_.has_write && (state_.deferred.empty() || is_interactive()))) {
    check_request_id_is_used();
    return commit_and_wait();
  }
  if (state_.has_write ? pipeline.has_reads() : pipeline.has_writes()) return wait_and_submit();
  submit_to_pipeline();
  return {};
}

Task<> Transaction::wait_and_submit() {
  if (state_.has_write) {
    co_await context_.pipeline.wait_for_reads();
  } else {
    co_await context_.pipeline.wait_for_writes();
  }
  if (state_.is_cancelled) co_return co_await commit_and_wait();
  submit_to_pipeline();
}

void Transaction::submit_to_pipeline() {
  if (state_.has_write) {
    context_.pipeline.submit_write(take_write_request(), state_.bytes);
  } else {
    context_.pipeline.submit_read(take_write_request(), make_snapshot_request());
  }
  end_transaction(/*is_committed=*/true);
}

Task<sql::StatementDescription> Transaction::describe_statement(const PreparedStatement& statement) {
  co_await run_deferred_statements();
  if (!context_.pipeline.is_empty()) co_await context_.pipeline.wait_until_empty();
  auto describe = [user = context_.user, text = context_.add_search_path(statement.text),
                   types = statement.declared_types](node::LocalTransaction& transaction) {
    return transaction.describe(user, text, types);
  };
  node::SnapshotRequest request = context_.make_snapshot_request();
  request.use = node::SnapshotUse::kBlock;
  request.block_time_us = state_.block_time_us;
  request.key_index =
      std::max(context_.client.get_key_index(), context_.settings.get_values().min_commit_index);
  if (!state_.local) state_.is_snapshot_linearizable = request.is_linearizable;
  co_return co_await context_.client.run_local(state_.local, std::move(request), std::move(describe));
}

}  // namespace quorate::pgwire
