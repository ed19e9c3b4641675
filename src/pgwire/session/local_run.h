// The part of an interactive transaction that runs on a reader thread.
#pragma once

#include "node/database.h"

namespace quorate::pgwire {

struct LocalRun {
  std::string user;
  std::vector<sql::Statement> statements;
  std::string request_id;  // Of the block. Unless it is empty, the run fails if that ID has committed.
  size_t read_count = 0;   // This many leading statements need no expectation, and must not write.
  // In ascending order: the queries whose error must not end the run. An empty statement replaces a failed
  // one.
  std::vector<size_t> cursor_indexes;
  bool can_escalate = false;  // See LocalRunResult::escalated_statements.
};

struct LocalRunResult {
  sql::CommandResult command;
  Index commit_index;
  // With their expectations. A failed one is included, for ROLLBACK TO may resume the block.
  std::vector<sql::Statement> executed_statements;
  std::vector<sql::Statement> sequence_updates;  // For all of the transaction's calls of setval so far.
  bool has_attempted_write = false;              // In any statement of the transaction so far.
  std::vector<std::pair<size_t, Error>> cursor_errors;  // With their elements of LocalRun::cursor_indexes.
  Duration execution_time{};
  // With LocalRun::can_escalate: all statements if needs_escalation holds. The rest is then void.
  std::vector<sql::Statement> escalated_statements;
};

// Whether the error concerns a whole command, and invites the client to send it again.
bool is_retry_error(const Error& error);

// Whether `statements` failed only because they ran as reads: a view can write, which their text does not
// show.
bool needs_escalation(std::span<const sql::Statement> statements, const sql::CommandResult& result);

// Whether `statements` failed only because their snapshot gives the user the role read_only. Unless that
// snapshot was linearizable, the role may have changed before the client sent them.
bool needs_current_role(std::span<const sql::Statement> statements, const sql::CommandResult& result);

// Runs the statements up to the first error.
LocalRunResult execute_local_run(node::LocalTransaction& transaction, LocalRun run);

}  // namespace quorate::pgwire
