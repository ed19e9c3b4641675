#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Refuses a transaction that has both a statement whose request ID has committed and an *uncovered* write,
// which no request ID covers. The transaction is then a retry, and that write would take effect twice. Errors
// are SqlException (22023).
class RetryGuard {
 public:
  RetryGuard(TransactionContext& context, PlanCache& plans) : context_(context), plans_(plans) {}

  // Starts a transaction.
  void reset();
  // For a transaction that has one statement, or an ID of its own.
  void disable() { is_enabled_ = false; }

  // Call these before a statement runs, and after it has succeeded.
  void begin_statement(const ParsedStatement& parsed);
  void end_statement(const ParsedStatement& parsed, const Statement& statement);
  void check_transaction();

  // Whether the transaction would have been refused if `remaining_statements` had run. An uncovered write
  // often fails in a retry, on the rows of the first attempt. Throws no SqlException.
  bool would_refuse(std::span<const Statement> remaining_statements);

  size_t make_savepoint() const { return uncovered_writes_.size(); }
  void roll_back_to(size_t savepoint);

 private:
  std::string make_key(const Operand& request_id, const Statement& statement) const;
  bool has_committed(const std::string& key);
  bool can_write(const std::string& procedure_name);

  TransactionContext& context_;
  PlanCache& plans_;
  bool is_enabled_ = true;
  bool is_retry_ = false;
  uint64_t initial_write_check_count_ = 0;  // At the start of the current statement.
  // For a CALL, which may only read, the procedure's name. Empty for any other write.
  std::vector<std::string> uncovered_writes_;
  size_t read_only_count_ = 0;  // This many leading `uncovered_writes_` are known not to write.
};

}  // namespace quorate::sql
