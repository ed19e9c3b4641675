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
};

// Whether the error concerns a whole command, and invites the client to send it again.
bool is_retry_error(const Error& error);

// Runs the statements up to the first error.
LocalRunResult execute_local_run(node::LocalTransaction& transaction, LocalRun run);

}  // namespace quorate::pgwire
