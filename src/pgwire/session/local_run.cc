#include "pgwire/session/local_run.h"

#include "pgwire/session/portal.h"

namespace quorate::pgwire {

LocalRunResult execute_local_run(node::LocalTransaction& transaction, LocalRun run) {
  LocalRunResult result{.commit_index = transaction.get_commit_index()};
  ResultSize result_size;
  size_t executed_count = 0;
  try {
    if (!run.request_id.empty()) {
      sql::Statement check{.text = "SET LOCAL quorate.request_id = " + sql::quote_literal(run.request_id)};
      transaction.execute(run.user, check);
    }
    for (sql::Statement& statement : run.statements) {
      sql::StatementResult rows = executed_count < run.read_count ? transaction.read(run.user, statement)
                                                                  : transaction.execute(run.user, statement);
      ++executed_count;
      add_statement_result(result.command, std::move(rows), result_size);
    }
  } catch (const SqlException& exception) {
    result.command.error = exception.get_error();
    if (executed_count < run.statements.size() && run.statements[executed_count].expectation)
      ++executed_count;
  }
  run.statements.resize(executed_count);
  result.executed_statements = std::move(run.statements);
  result.sequence_updates = transaction.list_sequence_updates();
  result.has_attempted_write = transaction.has_attempted_write();
  return result;
}

}  // namespace quorate::pgwire
