#pragma once

#include <absl/functional/function_ref.h>

#include "sql/statement_runner.h"

namespace quorate::sql {

// Refuses a transaction that has both a statement whose request ID has committed and an *uncovered* write,
// which no request ID covers. The transaction is then a retry, and that write would take effect twice. Errors
// are SqlException (22023).
//
// If the first attempt has undone all its uncovered writes, the retry may run them too, after a savepoint.
// Each must end as it did then: a new error would make the client take a committed block for a
// failed one.
class RetryGuard {
 public:
  struct Savepoint {
    std::string name;
    size_t uncovered_write_count = 0;
    bool has_statement_request_id = false;
  };

  struct State {
    bool is_enabled = true;
    bool is_retry = false;
    bool has_block_request_id = false;
    bool has_statement_request_id = false;
    bool has_request_id_after_setval = false;
    bool has_savepoint = false;
    std::string first_request_key;            // Of the first new request that has not been undone, or empty.
    std::vector<std::string> write_outcomes;  // Of the uncovered writes after a request ID and a savepoint.
    uint64_t initial_write_check_count = 0;   // At the start of the current statement.
    // For a CALL, which may only read, the procedure's name. Empty for any other write.
    std::vector<std::string> uncovered_writes;
    size_t read_only_count = 0;  // This many leading `uncovered_writes` are known not to write.
  };

  RetryGuard(TransactionContext& context, PlanCache& plans, StatementRunner& runner)
      : context_(context), plans_(plans), runner_(runner) {}

  // Starts a transaction.
  void reset();
  // For a block that moves to another connection.
  State& get_state() { return state_; }
  // For a transaction that has one statement, or an ID of its own.
  void disable() { state_.is_enabled = false; }

  // Call these before a statement runs, and after it has succeeded or failed.
  void begin_statement(const ParsedStatement& parsed, bool has_savepoint);
  void end_statement(const ParsedStatement& parsed, const Statement& statement);
  void fail_statement(StatementPlan& plan, const Statement& statement, const Error& error);
  // Call these before the commit.
  void check_transaction();
  void record_undone_writes();

  // Call before each statement that followed SET LOCAL quorate.request_id, and before that block's commit.
  void note_block_request_id() { note_request_id(state_.has_block_request_id); }
  // Such a transaction must not commit. If its retry came a statement at a time, setval would take effect
  // before anything showed that it is a retry.
  bool has_request_id_after_setval() const { return state_.has_request_id_after_setval; }

  // Whether the transaction would have been refused if `remaining_statements` had run, the first of which has
  // failed with `error`. An uncovered write often fails in a retry, on the rows of the first attempt.
  // `savepoints` are the open ones. Throws no SqlException.
  bool would_refuse(std::span<const Statement> remaining_statements, const Error& error,
                    std::vector<Savepoint> savepoints);

  Savepoint make_savepoint(std::string name) const {
    return {std::move(name), state_.uncovered_writes.size(), state_.has_statement_request_id};
  }
  void roll_back_to(const Savepoint& savepoint);

 private:
  void note_request_id(bool& has_request_id);
  void end_uncovered_statement(const ParsedStatement& parsed, absl::FunctionRef<std::string()> make_outcome);
  bool add_uncovered_write(const ParsedStatement& parsed);
  bool can_postpone_check() const;
  void follow_savepoint_statement(const ParsedStatement& parsed, std::vector<Savepoint>& savepoints);
  std::shared_ptr<StatementPlan> find_plan(const Statement& statement);
  std::string make_key(const Operand& request_id, const Statement& statement) const;
  bool has_committed(const std::string& key);
  bool can_write(const std::string& procedure_name);

  TransactionContext& context_;
  PlanCache& plans_;
  StatementRunner& runner_;
  State state_;
};

}  // namespace quorate::sql
