#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Refuses a transaction that has both a statement whose request ID has committed and an *uncovered* write,
// which no request ID covers. The transaction is then a retry, and that write would take effect twice. Errors
// are SqlException (22023).
class RetryGuard {
 public:
  struct Savepoint {
    size_t uncovered_write_count = 0;
    bool has_statement_request_id = false;
  };

  RetryGuard(TransactionContext& context, PlanCache& plans) : context_(context), plans_(plans) {}

  // Starts a transaction.
  void reset();
  // For a transaction that has one statement, or an ID of its own.
  void disable() { is_enabled_ = false; }

  // Call these before a statement runs, and after it has succeeded.
  void begin_statement(const ParsedStatement& parsed);
  void end_statement(const ParsedStatement& parsed, const Statement& statement);
  void check_transaction();

  // Call before each statement that followed SET LOCAL quorate.request_id, and before that block's commit.
  void note_block_request_id() { note_request_id(has_block_request_id_); }
  // Such a transaction must not commit. If its retry came a statement at a time, setval would take effect
  // before anything showed that it is a retry.
  bool has_request_id_after_setval() const { return has_request_id_after_setval_; }

  // Whether the transaction would have been refused if `remaining_statements` had run. An uncovered write
  // often fails in a retry, on the rows of the first attempt. Throws no SqlException.
  bool would_refuse(std::span<const Statement> remaining_statements);

  Savepoint make_savepoint() const { return {uncovered_writes_.size(), has_statement_request_id_}; }
  void roll_back_to(const Savepoint& savepoint);

 private:
  void note_request_id(bool& has_request_id);
  std::string make_key(const Operand& request_id, const Statement& statement) const;
  bool has_committed(const std::string& key);
  bool can_write(const std::string& procedure_name);

  TransactionContext& context_;
  PlanCache& plans_;
  bool is_enabled_ = true;
  bool is_retry_ = false;
  bool has_block_request_id_ = false;
  bool has_statement_request_id_ = false;
  bool has_request_id_after_setval_ = false;
  uint64_t initial_write_check_count_ = 0;  // At the start of the current statement.
  // For a CALL, which may only read, the procedure's name. Empty for any other write.
  std::vector<std::string> uncovered_writes_;
  size_t read_only_count_ = 0;  // This many leading `uncovered_writes_` are known not to write.
};

}  // namespace quorate::sql
