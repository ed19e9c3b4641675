// The part of an interactive transaction that runs on a reader thread.
#pragma once

#include "node/database.h"
#include "sql/locks/lock_probe.h"

namespace quorate::pgwire {

// A statement that needs a run of its own, because it may take locks.
struct LockingStatement {
  size_t index = 0;
  bool is_explicit = false;  // Its text asks for them.
  bool locks_changed_rows = false;
  bool lists_changed_rows = false;         // For a later statement that reads them back.
  std::vector<sql::Lock> read_back_locks;  // Of such rows. They are implicit.
  bool is_contended = false;               // `read_back_locks` are from ContendedRows instead.
  // It is a block's first write, and a trial execution finds its implicit locks. See Transaction::plan_trial.
  bool has_trial = false;
  bool locks_new_primary_keys = false;
  bool locks_empty_result = false;  // If it locks no row, it excludes the equal statements of other blocks.
  bool is_read = false;
  std::chrono::milliseconds timeout{0};  // lock_timeout
};

struct LocalRun {
  std::string user;
  std::vector<sql::Statement> statements;
  std::string request_id;  // Of the block. Unless it is empty, the run fails if that ID has committed.
  size_t read_count = 0;   // This many leading statements need no expectation, and must not write.
  // In ascending order: the queries whose error must not end the run. An empty statement replaces a failed
  // one.
  std::vector<size_t> cursor_indexes;
  bool can_escalate = false;  // See LocalRunResult::escalated_statements.
  bool is_replay = false;     // The statements that have an expectation must meet it. There are no results.
  std::shared_ptr<sql::LockProbe> lock_probe;
  std::vector<node::KeyRun> undone_keys;  // Of the attempt that this run replaces. It may draw them again.

  // For the Transaction, which then makes one run for each attempt of each statement.
  std::vector<LockingStatement> locking;
  bool only_acquires_locks = false;  // The master will run the statements, and call setval.
};

struct LocalRunResult {
  sql::CommandResult command;
  Index commit_index;
  // With their expectations. A failed one is included, for ROLLBACK TO may resume the block.
  std::vector<sql::Statement> executed_statements;
  std::vector<sql::Statement> sequence_updates;  // For all of the transaction's calls of setval so far.
  std::vector<node::KeyRun> drawn_keys;
  bool has_attempted_write = false;  // In any statement of the transaction so far.
  bool has_run_attempted_write = false;
  std::vector<std::pair<size_t, Error>> cursor_errors;  // With their elements of LocalRun::cursor_indexes.
  Duration execution_time{};
  // With LocalRun::can_escalate: all statements if needs_escalation holds. The rest is then void.
  std::vector<sql::Statement> escalated_statements;
  // If a statement has failed because it asked for a lock without a probe: the run, whose `locking` then
  // names that statement. Or the run with locks that has `escalated_statements`.
  std::unique_ptr<LocalRun> locking_run;
  // Of a run with locks, if a lock needs this snapshot and its earlier statements cannot move there.
  std::optional<node::SnapshotRequest> restart_request;
  // Of a run with locks, for each statement that it has started: SessionLocks::get_tentative_change_count.
  std::vector<size_t> earlier_change_counts;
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
