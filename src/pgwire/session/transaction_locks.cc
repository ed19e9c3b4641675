// How a Transaction runs the statements that take locks. See sql::LockProbe and journal/locks.md.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include "dialect/syntax/table_lock.h"
#include "pgwire/session/transaction.h"
#include "sql/locks/lock_answers.h"
#include "sql/locks/lock_functions.h"
#include "sql/result_stream.h"

namespace quorate::pgwire {
namespace {

using sql::StatementKind;

// The rows that SKIP LOCKED first offers to the master beyond those that it needs. Each further attempt
// doubles it.
constexpr size_t kExtraCandidateCount = 32;
constexpr size_t kMaxCandidateDoublingCount = 9;
constexpr size_t kMaxTrialBytes = 64 * kKiB;
// How often a command may lose its locks, or need others on the master, before its client gets 40001.
constexpr int kMaxCommandAttemptCount = 64;

// `word` is in lower case.
bool contains_word(std::string_view text, std::string_view word) {
  return !std::ranges::search(text, word, {}, absl::ascii_tolower).empty();
}

// For the choice of implicit locks, which a wrong guess cannot make fail. `table` may have a schema.
bool may_name_table(std::string_view text, std::string_view table) {
  return contains_word(text, table.substr(table.find('.') + 1));
}

bool has_open_stream(std::span<const sql::Statement> statements) {
  return std::ranges::any_of(statements, [](const sql::Statement& statement) {
    return statement.expectation && statement.expectation->stream_digest.value &&
           !statement.expectation->stream_digest.value->is_complete();
  });
}

// Every node computes the same lock.
sql::Lock make_statement_lock(const sql::Statement& statement) {
  sql::Row parts = statement.parameters;
  parts.emplace_back(statement.text);
  return {{.value = sql::hash_row_key(parts)}, sql::LockMode::kNoKeyUpdate};
}

// Whether the master could not give a more definite answer than this error of a run that only acquires locks.
bool ends_lock_run(const Error& error) {
  return is_retry_error(error) || error.sqlstate == sql::kLockNotAvailable ||
         error.sqlstate == sqlstate::kProgramLimitExceeded;
}

bool is_conflict(const std::optional<Error>& error) {
  return error && error->sqlstate == sqlstate::kSerializationFailure;
}

[[noreturn]] void throw_lock_outside_block() {
  throw SqlException(sqlstate::kNoActiveSqlTransaction, "LOCK TABLE can only be used in transaction blocks");
}

}  // namespace

// Call before `statement` joins the deferred ones.
void Transaction::record_locking(const sql::Statement& statement, const sql::ParsedStatement& parsed) {
  if (is_savepoint_statement(parsed.kind)) return;
  context_.locks.check_lease();
  state_.has_deferred_unrecorded_read |= state_.is_read_only && parsed.locking == sql::Locking::kNone;
  const bool is_read_only_role = context_.account.user.role == sql::Role::kReadOnly;
  const bool is_read = parsed.kind == StatementKind::kRead || parsed.kind == StatementKind::kCopyTo;
  if (parsed.locking == sql::Locking::kRows && is_read) {
    if (parsed.verb == sql::kLockTableVerb && state_.status != TransactionStatus::kInBlock &&
        !context_.is_in_compound_query)
      throw_lock_outside_block();
    if (context_.settings.get_values().is_read_only()) {
      throw SqlException(
          sqlstate::kReadOnlySqlTransaction,
          "cannot execute SELECT FOR UPDATE, FOR SHARE or LOCK TABLE in a read-only transaction");
    }
    if (is_read_only_role) {
      throw SqlException(sqlstate::kInsufficientPrivilege,
                         "permission denied: FOR UPDATE, FOR SHARE and LOCK TABLE need the role read_write");
    }
  }
  const bool is_writable_block =
      state_.status == TransactionStatus::kInBlock && !state_.is_read_only && !is_read_only_role;
  const bool is_explicit = parsed.locking != sql::Locking::kNone;
  LockingStatement locking{.index = state_.deferred.size(),
                           .is_explicit = is_explicit,
                           .is_read = is_read,
                           .timeout = context_.settings.get_values().lock_timeout};
  if (is_writable_block && (is_explicit || !parsed.reads_activity)) {
    choose_implicit_locks(statement.text, parsed, locking);
    ContendedRows& contended = *context_.resources.contended_rows;
    const bool is_first = !state_.has_used_snapshot && state_.deferred_settings.is_empty;
    if (is_first && contended.has_rows(Clock::now())) {
      const uint64_t statement_hash = ContendedRows::hash_statement(statement);
      locking.read_back_locks = contended.list_rows(statement_hash, Clock::now());
      locking.is_contended = !locking.read_back_locks.empty();
      if (locking.is_contended) state_.contended_hash = statement_hash;
    }
    // These locks share the round trip of the read index.
    if (is_first && context_.settings.get_values().is_linearizable) {
      plan_trial(statement, parsed, locking);
      locking.locks_empty_result = is_read && parsed.waits_for_update_lock;
    }
  }
  if (is_explicit || locking.has_trial || locking.locks_changed_rows || locking.lists_changed_rows ||
      !locking.read_back_locks.empty() || (is_writable_block && parsed.kind == StatementKind::kCall))
    state_.deferred_locking.push_back(std::move(locking));
}

// Concurrent updates of a row conflict only if a reply depends on the row's old value. A wrong choice here
// costs only time or a 40001.
void Transaction::choose_implicit_locks(std::string_view text, const sql::ParsedStatement& parsed,
                                        LockingStatement& locking) {
  if (locking.is_read) {
    const auto read_rows = std::ranges::partition(
        state_.updated_rows, [&](const sql::Lock& lock) { return !may_name_table(text, lock.key.table); });
    if (read_rows.empty()) return;
    read_back_table_ = read_rows.front().key.table;
    state_.has_read_back = true;
    locking.read_back_locks.assign(read_rows.begin(), read_rows.end());
    state_.updated_rows.erase(read_rows.begin(), read_rows.end());
    return;
  }
  // The lock of a block's first statement shares the round trip of its snapshot.
  const bool is_first = !state_.has_used_snapshot && state_.deferred_settings.is_empty;
  locking.lists_changed_rows =
      parsed.reads_assigned_column && !parsed.returns_changed_rows && parsed.verb == "UPDATE";
  const bool expects_read_back = locking.lists_changed_rows && may_name_table(text, read_back_table_);
  locking.locks_changed_rows =
      is_first ? parsed.returns_changed_rows || parsed.tests_assigned_column || expects_read_back
               : parsed.returns_changed_rows && parsed.reads_assigned_column;
}

// Of two blocks that insert one unique value or delete one row, the second would get 40001 at COMMIT. With a
// lock it waits, and its statement gives PostgreSQL's 23505 or row count. A wrong choice here costs only time
// or a 40001. See journal/locks.md.
void Transaction::plan_trial(const sql::Statement& statement, const sql::ParsedStatement& parsed,
                             LockingStatement& locking) const {
  if (locking.is_explicit || locking.locks_changed_rows || locking.is_contended ||
      (parsed.verb != "INSERT" && parsed.verb != "DELETE"))
    return;
  const std::string_view text = statement.text;
  if (parsed.verb == "INSERT") {
    locking.locks_new_primary_keys = parsed.skips_conflicts || parsed.has_returning;
    if (hash_insert_target(text, locking) == keyless_target_hash_) return;
    // An upsert has the same reply whichever block is first. A trial's values of nextval are not the real
    // ones.
    if (parsed.updates_conflicts || parsed.calls_nextval) return;
  }
  locking.has_trial = pgwire::estimate_bytes(statement) <= kMaxTrialBytes;
}

// Covers the text up to the first parenthesis, which usually ends with the table's name.
uint64_t Transaction::hash_insert_target(std::string_view text, const LockingStatement& locking) const {
  return absl::HashOf(text.substr(0, text.find('(')), locking.locks_new_primary_keys,
                      context_.resources.database.get_schema_version());
}

// The trial runs on whatever this node has. The statement itself runs once, when it has its locks and its
// read index.
Task<LocalRunResult> Transaction::run_after_trial(LocalRun run, LockingStatement locking,
                                                  node::SnapshotRequest request) {
  SessionLocks& locks = context_.locks;
  const std::shared_ptr<sql::LockProbe> probe =
      locks.make_probe({.locks_changed_rows = true,
                        .locks_new_primary_keys = locking.locks_new_primary_keys,
                        .is_trial = true});
  node::SnapshotRequest trial_request = request;
  trial_request.is_linearizable = false;
  trial_request.use = node::SnapshotUse::kLookup;
  auto run_trial = [trial = LocalRun{.user = run.user, .statements = run.statements, .lock_probe = probe}](
                       node::LocalTransaction& transaction) mutable {
    return execute_local_run(transaction, std::move(trial)).commit_index;
  };
  co_await context_.client.run_once(std::move(trial_request), std::move(run_trial));
  if (probe->has_keyless_table()) keyless_target_hash_ = hash_insert_target(run.statements[0].text, locking);
  std::optional<node::AcquireLocks> missing = locks.find_missing_locks(*probe);
  probe->drop_knowledge();
  if (!missing) co_return co_await run_attempt(std::move(run), std::move(request));

  {
    bool has_failed = true;
    const absl::Cleanup end_acquisition = [&] { locks.release_statement_locks(has_failed); };
    missing->timeout_ms = locking.timeout.count();
    missing->holds_load = !state_.loads.empty() || !state_.changes.empty();
    locks.start_acquisition(std::move(*missing), request.interrupt);
    const Index read_index = co_await context_.client.wait_for_snapshot(request);
    co_await locks.finish_acquisition(request);
    request.min_commit_index = std::max(request.min_commit_index, read_index);
    locks.apply_calls(*probe);
    has_failed = false;
  }
  const bool is_linearizable = std::exchange(request.is_linearizable, false);
  LocalRunResult result = co_await run_attempt(std::move(run), std::move(request));
  state_.is_snapshot_linearizable |= is_linearizable;
  co_return result;
}

// A read-only transaction can move to a newer snapshot only while all its queries have asked for locks.
void Transaction::keep_recorded_reads(std::vector<sql::Statement> statements) {
  if (state_.has_unrecorded_read) return state_.recorded_reads.clear();
  for (sql::Statement& statement : statements) {
    state_.expectation_bytes += pgwire::estimate_bytes(statement);
    state_.recorded_reads.push_back(std::move(statement));
  }
}

void Transaction::list_updated_rows(const sql::LockProbe& probe) {
  for (const sql::LockProbe::Call& call : probe.get_calls()) {
    if (call.wait == sql::LockWait::kImplicit && state_.updated_rows.size() < sql::kMaxImplicitLockCount)
      state_.updated_rows.push_back(call.lock);
  }
}

bool Transaction::take_key_draws() {
  state_.key_draws = state_.local ? state_.local->take_key_draws() : std::nullopt;
  if (!state_.key_draws || state_.key_draws->updated_row_count == 0) return false;
  const auto rows = state_.local->get_updated_rows().first(state_.key_draws->updated_row_count);
  // The connection's next such block locks at its first query, which saves a round trip and a key.
  read_back_table_ = rows.front().key.table;
  state_.has_read_back = true;
  return std::ranges::any_of(rows, [&](const sql::Lock& row) { return !state_.key_locks.contains(row); });
}

// In PostgreSQL the blocks that update one row draw their later keys in the order of their commits.
std::vector<sql::Lock> Transaction::take_key_locks() {
  std::vector<sql::Lock> locks;
  if (!state_.key_draws || !state_.local) return locks;
  const size_t row_count = std::exchange(state_.key_draws->updated_row_count, 0);
  std::ranges::copy_if(state_.local->get_updated_rows().first(row_count), std::back_inserter(locks),
                       [&](const sql::Lock& row) { return state_.key_locks.insert(row).second; });
  return locks;
}

// For a run without a probe, after take_key_draws has returned true.
Task<LocalRunResult> Transaction::order_keys(LocalRunResult result, node::SnapshotRequest request,
                                             LocalRunResult& earlier) {
  std::vector<std::pair<size_t, Error>> cursor_errors = std::move(result.cursor_errors);
  LocalRun run{.user = context_.user, .statements = result.executed_statements};
  LockingStatement locking{.timeout = context_.settings.get_values().lock_timeout};
  result = co_await run_locking_statement(std::move(run), std::move(locking), std::move(request), earlier,
                                          std::move(result));
  result.cursor_errors = std::move(cursor_errors);
  co_return result;
}

// The rows that the block has updated, in tables that its queries name.
std::vector<sql::Lock> Transaction::list_rewritten_rows() const {
  std::vector<sql::Lock> rows;
  if (!state_.local) return rows;
  std::string_view last_table;
  bool is_table_queried = false;
  for (const sql::Lock& row : state_.local->get_updated_rows()) {
    if (const std::string_view table = row.key.table; std::exchange(last_table, table) != table) {
      is_table_queried = std::ranges::any_of(state_.executed, [&](const sql::Statement& statement) {
        return statement.expectation && statement.expectation->is_pure_read &&
               may_name_table(statement.text, table);
      });
    }
    if (is_table_queried) rows.push_back(row);
  }
  return rows;
}

void Transaction::record_contention(std::optional<uint64_t> statement_hash, std::vector<sql::Lock> rows,
                                    const std::optional<Error>& error) {
  ContendedRows& contended = *context_.resources.contended_rows;
  if (!error && state_.contended_hash) {
    contended.record_commit(*state_.contended_hash, rows, Clock::now());
  } else if (is_conflict(error) && !rows.empty()) {
    contended.record_conflict(*statement_hash, std::move(rows), Clock::now());
  }
}

Task<> Transaction::check_locked_tables(const sql::ParsedStatement& parsed) {
  if (!is_open() && !context_.is_in_compound_query) throw_lock_outside_block();
  for (const std::string_view text : sql::split_statements(std::get<sql::NameDetails>(parsed.details).name)) {
    const PreparedStatement query{.text = std::string(text)};
    try {
      co_await describe_statement(query);
    } catch (const SqlException& exception) {
      Error error = exception.get_error();
      error.position = 0;
      throw SqlException(std::move(error));
    }
  }
}

bool Transaction::has_deferred_locks() const {
  return std::ranges::any_of(state_.deferred_locking, &LockingStatement::is_explicit);
}

// The client has none of the run's results yet. So if a lock needs a snapshot on which an earlier statement
// of the run gives another result, the run starts again there, and keeps that lock.
Task<LocalRunResult> Transaction::run_with_locks(LocalRun run, node::SnapshotRequest request) {
  SessionLocks& locks = context_.locks;
  const absl::Cleanup unpin = [&] { locks.unpin_statement_locks(); };
  const uint64_t session_call_count = locks.get_session_call_count();
  LocalRunResult no_statements;
  for (int attempt_count = 1;; ++attempt_count) {
    LocalRunResult result = co_await run_each_statement(run, request);
    const bool must_escalate = run.can_escalate && needs_escalation(run.statements, result.command);
    const bool must_restart = result.restart_request && attempt_count < kMaxCommandAttemptCount;
    if ((!must_escalate && !must_restart) ||
        (!locks.has_tentative_calls() && locks.get_session_call_count() != session_call_count))
      co_return result;
    if (must_restart) request = std::move(*result.restart_request);
    request.is_linearizable = false;
    try {
      locks.check_lease();
      co_await restore_local_transaction(request, no_statements);
    } catch (const SqlException& exception) {
      result.command.error = exception.get_error();
      co_return result;
    }
    locks.undo_tentative_changes(0);
    if (!must_escalate) continue;
    std::vector<sql::Statement> statements = std::move(run.statements);
    co_return LocalRunResult{.escalated_statements = std::move(statements),
                             .locking_run = std::make_unique<LocalRun>(std::move(run))};
  }
}

// Runs one statement at a time, each with an expectation, since a later one may have to replay it.
Task<LocalRunResult> Transaction::run_each_statement(const LocalRun& run, node::SnapshotRequest request) {
  LocalRunResult total;
  ResultSize result_size;
  auto locking = run.locking.begin();
  for (size_t index = 0; index < run.statements.size() && !total.command.error; ++index) {
    LocalRun single{.user = run.user, .request_id = index == 0 ? run.request_id : ""};
    single.statements.push_back(run.statements[index]);
    single.statements[0].is_read_only.value |= index < run.read_count;
    total.earlier_change_counts.push_back(context_.locks.get_tentative_change_count());
    LocalRunResult part;
    try {
      const LockingStatement* entry =
          locking != run.locking.end() && locking->index == index ? &*locking++ : nullptr;
      if (entry != nullptr && entry->has_trial) {
        part = co_await run_after_trial(std::move(single), *entry, request);
      } else if (entry != nullptr && entry->lists_changed_rows && !entry->locks_changed_rows &&
                 !entry->is_explicit && !entry->is_contended) {
        const std::shared_ptr<sql::LockProbe> probe = single.lock_probe =
            context_.locks.make_probe({.locks_changed_rows = true, .takes_explicit_locks = false});
        part = co_await run_attempt(std::move(single), request);
        list_updated_rows(*probe);
      } else if (entry != nullptr) {
        part = co_await run_locking_statement(std::move(single), *entry, request, total);
      } else {
        if (std::ranges::binary_search(run.cursor_indexes, index)) single.cursor_indexes = {0};
        part = co_await run_attempt(std::move(single), request);
      }
      if (part.locking_run) {
        part = co_await repeat_with_locks(std::move(part), request, total);
      } else if (take_key_draws() && !part.command.error) {
        part = co_await order_keys(std::move(part), request, total);
      }
      total.commit_index = part.commit_index;
      total.sequence_updates = std::move(part.sequence_updates);
      total.has_attempted_write = part.has_attempted_write;
      total.execution_time += part.execution_time;
      total.command.error = std::move(part.command.error);
      std::ranges::move(part.executed_statements, std::back_inserter(total.executed_statements));
      for (auto& [cursor_index, error] : part.cursor_errors)
        total.cursor_errors.emplace_back(index, std::move(error));
      for (sql::StatementResult& rows : part.command.statements)
        add_statement_result(total.command, std::move(rows), result_size);
    } catch (const SqlException& exception) {
      total.command.error = exception.get_error();
    }
  }
  co_return total;
}

// `failed` has a locking_run. `earlier` holds the statements of the same round trip that precede it.
Task<LocalRunResult> Transaction::repeat_with_locks(LocalRunResult failed, node::SnapshotRequest request,
                                                    LocalRunResult& earlier) {
  LocalRun run = std::move(*failed.locking_run);
  take_key_draws();
  request.is_linearizable = false;  // The failed attempt has had the read index.
  // A read leaves no trace.
  if (run.locking.front().index >= run.read_count) co_await restore_local_transaction(request, earlier);
  run.locking.front().timeout = context_.settings.get_values().lock_timeout;
  run.lock_probe = nullptr;
  if (run.statements.size() > 1) {
    LocalRunResult result = co_await run_with_locks(std::move(run), std::move(request));
    std::ranges::move(failed.cursor_errors, std::back_inserter(result.cursor_errors));
    co_return result;
  }
  run.cursor_indexes.clear();  // Such a query runs twice, and would count each of its calls twice.
  LockingStatement locking = std::move(std::exchange(run.locking, {}).front());
  co_return co_await run_locking_statement(std::move(run), std::move(locking), std::move(request), earlier);
}

// `earlier` holds the statements of the same round trip that precede the one of `run`. With `first_result`,
// the first attempt has been made, without a probe, and its key draws have been taken.
Task<LocalRunResult> Transaction::run_locking_statement(LocalRun run, LockingStatement locking,
                                                        node::SnapshotRequest request,
                                                        LocalRunResult& earlier,
                                                        std::optional<LocalRunResult> first_result) {
  SessionLocks& locks = context_.locks;
  const bool is_first = !state_.has_used_snapshot;
  // A first statement finds its locks on whatever this node has, and then awaits them and its read index
  // together.
  bool needs_read_index = is_first && request.is_linearizable &&
                          (locking.is_explicit || locking.locks_changed_rows || locking.is_contended);
  const node::SnapshotRequest barrier = request;
  request.is_linearizable &= !needs_read_index;
  std::vector<sql::Lock> key_locks;
  const auto make_probe = [&](bool skips_unknown_rows = false) {
    std::shared_ptr<sql::LockProbe> probe = locks.make_probe(
        {.locks_changed_rows = locking.locks_changed_rows, .skips_unknown_rows = skips_unknown_rows});
    for (const sql::Lock& lock : locking.read_back_locks) probe->add_implicit_lock(lock);
    for (const sql::Lock& lock : key_locks) probe->add_implicit_lock(lock);
    return probe;
  };
  run.lock_probe = make_probe();
  bool has_failed = true;
  const absl::Cleanup end_statement = [&] {
    if (has_failed && earlier.restart_request) locks.pin_statement_locks();
    locks.release_statement_locks(has_failed);
    if (has_failed) state_.has_used_snapshot = !is_first;  // Its snapshot may be older than a query needs.
  };
  if (!first_result) {
    first_result = co_await run_attempt(run, request);
    take_key_draws();
  }
  LocalRunResult result = std::move(*first_result);
  request.is_linearizable = false;

  bool has_failed_try = false;
  for (size_t round = 0;; ++round) {
    locks.check_lease();
    for (sql::Lock& lock : take_key_locks())
      run.lock_probe->add_implicit_lock(key_locks.emplace_back(std::move(lock)));
    // Its block probably inserts the row next.
    if (locking.locks_empty_result && run.lock_probe->get_calls().empty() && !result.command.error)
      run.lock_probe->add_implicit_lock(make_statement_lock(run.statements[0]));
    std::optional<node::AcquireLocks> missing = locks.find_missing_locks(*run.lock_probe);
    if (!missing && !needs_read_index) break;
    const size_t skip_call_count = run.lock_probe->count_calls(sql::LockWait::kSkip);
    const bool skips_rows = missing && missing->wait == sql::LockWait::kSkip;
    const bool tries_keys = missing && missing->wait == sql::LockWait::kTry;
    bool must_repeat = skips_rows || (tries_keys && has_failed_try);
    // One request for each refused candidate would take as many round trips.
    if (must_repeat) {
      const auto row_count = static_cast<uint32_t>(missing->locks.size() / missing->group_size);
      const size_t extra_count = kExtraCandidateCount << std::min(round, kMaxCandidateDoublingCount);
      run.lock_probe = locks.make_probe({.candidate_count = row_count + extra_count});
      result = co_await repeat_statement(run, locking, request, result, earlier);
      std::optional<node::AcquireLocks> candidates = locks.find_missing_locks(*run.lock_probe);
      if (candidates && candidates->wait == missing->wait) missing = std::move(candidates);
      missing->group_count = row_count;
      missing->snapshot_index = state_.snapshot_index;
    }
    const bool is_optional = !missing || missing->wait == sql::LockWait::kImplicit;
    if (missing) {
      missing->timeout_ms = locking.timeout.count();
      missing->holds_load = !state_.loads.empty() || !state_.changes.empty();
      locks.start_acquisition(std::move(*missing), request.interrupt);
      // A queue of first statements holds no snapshots. But with a new one in each round, a statement could
      // meet new rows for ever.
      if (round == 0 && is_first && state_.savepoints.empty()) state_.local.reset();
    }
    if (std::exchange(needs_read_index, false)) {
      const Index read_index = co_await context_.client.wait_for_snapshot(barrier);
      request.min_commit_index = std::max(request.min_commit_index, read_index);
    }
    if (missing) {
      const SessionLocks::Acquisition acquisition = co_await locks.finish_acquisition(request);
      must_repeat |= !acquisition.has_all_locks && !is_optional;
      must_repeat |= state_.key_draws && acquisition.release_index > state_.key_draws->key_index;
      has_failed_try |= tries_keys && !acquisition.has_all_locks;
    }
    if (!must_repeat && state_.local && request.get_min_index() <= state_.snapshot_index) continue;
    // The first round's candidates may be stale. Rows that arrive after that are concurrent, and may be
    // skipped.
    if (skips_rows && round != 0) {
      run.lock_probe = make_probe(/*skips_unknown_rows=*/true);
      result = co_await repeat_statement(run, locking, request, result, earlier);
      if (run.lock_probe->count_calls(sql::LockWait::kSkip) >= skip_call_count) continue;
    }
    std::shared_ptr<sql::LockProbe> earlier_probe = std::exchange(run.lock_probe, make_probe());
    try {
      result = co_await repeat_statement(run, locking, request, result, earlier);
    } catch (const SqlException& exception) {
      // An implicit lock causes no error, so the block stays on its snapshot.
      if (is_first || !is_optional || locking.is_explicit ||
          exception.get_error().sqlstate != sqlstate::kSerializationFailure)
        throw;
      run.lock_probe = std::move(earlier_probe);
      earlier.restart_request.reset();
      break;
    }
  }
  const std::shared_ptr<sql::LockProbe> probe = std::move(run.lock_probe);
  probe->drop_knowledge();
  if (locking.lists_changed_rows) list_updated_rows(*probe);
  if (std::optional<std::vector<sql::Lock>> unlocked = locks.apply_calls(*probe))
    co_await locks.confirm_release(std::move(*unlocked), barrier, /*is_session_level=*/true);
  has_failed = false;
  state_.is_snapshot_linearizable |= is_first && barrier.is_linearizable;
  co_return result;
}

// Replays the block's statements, and then those of `earlier`, on a snapshot that satisfies `request`.
Task<> Transaction::restore_local_transaction(node::SnapshotRequest request, LocalRunResult& earlier) {
  // A stream stays on its snapshot, so only the commit can verify the rows that it has yet to produce.
  const bool has_stream = has_open_stream(state_.executed) || has_open_stream(earlier.executed_statements);
  const bool can_verify_at_commit = !state_.is_read_only && !context_.portals.has_new_held_cursor() &&
                                    context_.account.user.role != sql::Role::kReadOnly;
  try {
    if (state_.has_unrecorded_read || !earlier.sequence_updates.empty() ||
        state_.sequence_update_count != 0 || (has_stream && !can_verify_at_commit)) {
      throw SqlException(Error{.sqlstate = sqlstate::kSerializationFailure,
                               .message = "could not serialize access: the lock needs a newer snapshot",
                               .hint = "Retry the transaction, and take its locks first."});
    }
    LocalRun replay = make_restart_run();
    if (!state_.executed.empty()) replay.statements = state_.executed;
    if (!state_.recorded_reads.empty()) replay.statements = state_.recorded_reads;
    replay.statements.insert(replay.statements.end(), earlier.executed_statements.begin(),
                             earlier.executed_statements.end());
    replay.is_replay = true;
    const Index old_index = state_.snapshot_index;
    co_await replace_snapshot(std::move(replay), request);
    state_.has_write |= has_stream && state_.snapshot_index != old_index;
  } catch (const SqlException& exception) {
    if (is_conflict(exception.get_error()) && !earlier.executed_statements.empty())
      earlier.restart_request = std::move(request);
    throw;
  }
}

// Undoes the attempt that gave `previous`, and runs it again on a snapshot that satisfies `request`.
Task<LocalRunResult> Transaction::repeat_statement(const LocalRun& run, const LockingStatement& locking,
                                                   node::SnapshotRequest request,
                                                   const LocalRunResult& previous, LocalRunResult& earlier) {
  const bool has_left_no_trace =
      locking.is_read && !previous.command.error && !previous.has_run_attempted_write;
  if (!state_.local || !has_left_no_trace || request.get_min_index() > state_.snapshot_index)
    co_await restore_local_transaction(request, earlier);
  // With other random values or another time, it could select other rows each time.
  LocalRun repetition = run;
  repetition.undone_keys = previous.drawn_keys;
  for (size_t index = 0; index < previous.executed_statements.size(); ++index)
    repetition.statements[index].expectation = previous.executed_statements[index].expectation;
  LocalRunResult result = co_await run_on_snapshot(std::move(repetition), std::move(request));
  take_key_draws();
  co_return result;
}

// Runs the deferred statements up to the last that asks for locks, and gives each the inputs of that run.
// The result has an error only if that is a conflict. Throws any other that the master could not improve on.
Task<LocalRunResult> Transaction::acquire_locks_for_command() {
  std::vector<LockingStatement> locking = std::exchange(state_.deferred_locking, {});
  std::erase_if(locking, std::not_fn(&LockingStatement::is_explicit));
  const std::span statements = std::span(state_.deferred).first(locking.back().index + 1);
  LocalRun run{.user = context_.user,
               .statements = {statements.begin(), statements.end()},
               .request_id = context_.settings.get_values().request_id,
               .locking = std::move(locking),
               .only_acquires_locks = true};
  state_.checked_request_id = run.request_id;
  state_.deferred_settings.is_linearizable |= !state_.has_used_snapshot;
  LocalRunResult result = co_await run_locally(std::move(run), Index{});
  if (result.command.error && ends_lock_run(*result.command.error)) {
    if (is_conflict(result.command.error)) co_return result;
    state_.deferred.clear();
    if (result.command.error->sqlstate != sqlstate::kRequestIdReused)
      co_await commit_sequence_updates(result);
    co_await resolve_local_run(std::move(result));  // Throws the error.
    co_return LocalRunResult();
  }
  for (size_t index = 0; index < statements.size(); ++index) {
    if (index < result.executed_statements.size())
      statements[index].expectation = std::move(result.executed_statements[index].expectation);
    sql::keep_inputs_of_lock_run(statements[index], /*is_complete=*/index < result.command.statements.size(),
                                 /*keeps_draws=*/result.sequence_updates.empty());
  }
  result.command.error.reset();
  co_return result;
}

// The master runs the deferred statements and returns their results, as for any command. If the client has
// had no result of the transaction, a conflict starts it again.
Task<node::WriteOutcome> Transaction::write_locking_command() {
  skip_unused_cursor_queries();
  SessionLocks& locks = context_.locks;
  const bool is_whole = state_.executed.empty() && !state_.has_used_snapshot && state_.loads.empty();
  const size_t executed_count = state_.executed.size();
  const std::vector<sql::Statement> statements = is_whole ? state_.deferred : std::vector<sql::Statement>();
  const std::vector<LockingStatement> locking = state_.deferred_locking;
  for (int attempt_count = 1;; ++attempt_count) {
    // A statement changes the session's locks only if the master gets past it.
    locks.begin_tentative_calls();
    const absl::Cleanup end_calls = [&] { locks.end_tentative_calls(); };
    LocalRunResult lock_run = co_await acquire_locks_for_command();
    std::optional<Error>& conflict = lock_run.command.error;
    node::WriteOutcome written;
    if (!conflict) written = co_await write_command();
    const bool must_repeat = is_whole && attempt_count < kMaxCommandAttemptCount &&
                             (conflict || is_conflict(written.result.error));
    const size_t finished_count =
        must_repeat ? 0 : std::max(written.result.statements.size(), executed_count) - executed_count;
    if (finished_count < lock_run.earlier_change_counts.size())
      locks.undo_tentative_changes(lock_run.earlier_change_counts[finished_count]);
    locks.end_transaction(std::exchange(state_.is_lock_fence_applied, false));
    if (conflict && !must_repeat) co_await reject_deferred_statements(std::move(*conflict));
    if (!must_repeat) co_return written;
    state_.local.reset();
    state_.has_used_snapshot = false;
    state_.key_locks.clear();
    state_.deferred = statements;
    state_.deferred_locking = locking;
  }
}

// For the commit of a block that has not written. Its client may have acted on its locks.
Task<> Transaction::confirm_transaction_locks() {
  co_await context_.pipeline.wait_until_empty();
  LocalRunResult result;
  try {
    context_.locks.check_lease();
    co_await context_.locks.confirm_release(context_.locks.drop_transaction_locks(),
                                            context_.make_snapshot_request(),
                                            context_.locks.has_session_locks());
  } catch (const SqlException& exception) {
    result.command.error = exception.get_error();
  }
  co_await resolve_local_run(std::move(result));
}

}  // namespace quorate::pgwire
