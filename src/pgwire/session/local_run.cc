#include "pgwire/session/local_run.h"

#include <absl/cleanup/cleanup.h>

#include "base/sqlstate.h"
#include "dialect/user.h"
#include "pgwire/session/portal.h"
#include "sql/locks/lock_functions.h"
#include "sqlite/inputs.h"

namespace quorate::pgwire {
namespace {

// Runs `query` as a read, whose error does not abort the transaction.
std::optional<Error> find_query_error(node::LocalTransaction& transaction, const std::string& user,
                                      const sql::Statement& query) {
  try {
    transaction.read(user, query);
  } catch (const SqlException& exception) {
    if (is_retry_error(exception.get_error()) || sql::is_missing_probe(exception.get_error())) throw;
    // A query may write through a view.
    if (exception.get_error().sqlstate != sqlstate::kReadOnlySqlTransaction) return exception.get_error();
  }
  return std::nullopt;
}

// Whether `statement` has read the cluster's activity, and no table. An empty statement then replaces it, so
// a block that polls pg_stat_activity does not keep each answer.
bool has_read_only_activity(const sql::Statement& statement) {
  const std::optional<sql::Expectation>& expectation = statement.expectation;
  return expectation && expectation->read_set && !expectation->sequence_values.empty() &&
         std::ranges::all_of(expectation->sequence_values, sql::Inputs::is_text) &&
         std::ranges::all_of(expectation->read_set->pages, [](uint32_t page) { return page == 1; });
}

bool allows_writes(std::span<const sql::Statement> statements) {
  return std::ranges::none_of(statements,
                              [](const sql::Statement& statement) { return statement.is_read_only.value; });
}

}  // namespace

bool is_retry_error(const Error& error) {
  return error.sqlstate.starts_with("40") || error.sqlstate.starts_with("53") ||
         error.sqlstate.starts_with("57") || error.sqlstate == sqlstate::kRequestIdReused;
}

bool needs_escalation(std::span<const sql::Statement> statements, const sql::CommandResult& result) {
  return result.error && result.error->sqlstate == sqlstate::kReadOnlySqlTransaction &&
         allows_writes(statements);
}

bool needs_current_role(std::span<const sql::Statement> statements, const sql::CommandResult& result) {
  return result.error && sql::is_missing_write_role(*result.error) && allows_writes(statements);
}

LocalRunResult execute_local_run(node::LocalTransaction& transaction, LocalRun run) {
  LocalRunResult result{.commit_index = transaction.get_commit_index()};
  ResultSize result_size;
  size_t executed_count = 0;
  const uint64_t earlier_write_count = transaction.get_write_attempt_count();
  transaction.take_key_runs();  // Earlier statements keep their keys.
  for (const node::KeyRun& keys : run.undone_keys) transaction.return_keys(keys);
  transaction.set_lock_probe(run.lock_probe.get());
  const absl::Cleanup clear_probe = [&] { transaction.set_lock_probe(nullptr); };
  try {
    if (!run.request_id.empty()) transaction.check_request_id(run.user, run.request_id);
    for (sql::Statement& statement : run.statements) {
      if (run.is_replay && statement.expectation) {
        transaction.replay(run.user, statement);
        continue;
      }
      if (std::ranges::binary_search(run.cursor_indexes, executed_count)) {
        if (std::optional<Error> error = find_query_error(transaction, run.user, statement)) {
          result.cursor_errors.emplace_back(executed_count, std::move(*error));
          statement = {};
        }
      }
      sql::StatementResult rows = executed_count < run.read_count ? transaction.read(run.user, statement)
                                                                  : transaction.execute(run.user, statement);
      if (has_read_only_activity(statement)) transaction.execute(run.user, statement = {});
      ++executed_count;
      add_statement_result(result.command, std::move(rows), result_size);
    }
  } catch (const SqlException& exception) {
    result.command.error = exception.get_error();
    if (sql::is_missing_probe(*result.command.error) && !run.is_replay) {
      run.locking = {{.index = executed_count, .is_explicit = true}};
      result.locking_run = std::make_unique<LocalRun>(std::move(run));
      return result;
    }
    if (run.can_escalate && needs_escalation(run.statements, result.command))
      return {.escalated_statements = std::move(run.statements)};
    if (executed_count < run.statements.size() && run.statements[executed_count].expectation)
      ++executed_count;
  }
  run.statements.resize(executed_count);
  result.executed_statements = std::move(run.statements);
  result.drawn_keys = transaction.take_key_runs();
  result.sequence_updates = transaction.list_sequence_updates();
  result.has_attempted_write = transaction.get_write_attempt_count() != 0;
  result.has_run_attempted_write = transaction.get_write_attempt_count() != earlier_write_count;
  return result;
}

}  // namespace quorate::pgwire
