#include "pgwire/session/portal.h"

#include "base/limits.h"
#include "dialect/memory_size.h"
#include "dialect/working_memory_pool.h"
#include "pgwire/errors.h"

namespace quorate::pgwire {

size_t PreparedStatement::estimate_bytes() const {
  size_t bytes = sizeof *this + text.size();
  bytes += (declared_types.size() + description.parameter_types.size()) * sizeof(sql::Type);
  for (const sql::Column& column : description.columns) bytes += sizeof column + column.name.size();
  return bytes;
}

size_t estimate_bytes(const std::vector<sql::Value>& values) {
  return values.size() * sizeof(int64_t) + sql::count_content_bytes(values);
}

size_t estimate_bytes(const sql::Statement& statement) {
  return statement.text.size() + statement.copy_data.size() + estimate_bytes(statement.parameters);
}

void add_statement_result(sql::CommandResult& result, sql::StatementResult statement, ResultSize& size) {
  const size_t value_bytes = estimate_bytes(statement.values);
  const size_t memory_bytes = value_bytes + sql::estimate_overhead_bytes(statement);
  size.value_bytes += value_bytes;
  size.memory_bytes += memory_bytes;
  check_limit(size.value_bytes, limits::kMaxResultBytes, "result size in bytes", "kMaxResultBytes");
  // The executor leases only large results, but many small ones add up.
  if (size.memory_bytes > limits::kMaxUnsentReplyBytes && !statement.lease.value) {
    const size_t max_bytes = get_memory_shares().max_working_bytes;
    check_limit(size.memory_bytes, max_bytes, "memory of the results in bytes", "working memory");
    statement.lease.value = std::make_shared<MemoryLease>(sql::get_working_memory_pool(), max_bytes);
    if (!statement.lease.value->lease_bytes(memory_bytes)) throw make_pool_exhausted_error();
  }
  result.statements.push_back(std::move(statement));
}

bool is_executor_statement(sql::StatementKind kind) {
  return kind != sql::StatementKind::kEmpty && kind < sql::StatementKind::kBegin;
}

bool is_savepoint_statement(sql::StatementKind kind) {
  return kind == sql::StatementKind::kSavepoint || kind == sql::StatementKind::kRelease ||
         kind == sql::StatementKind::kRollbackTo;
}

}  // namespace quorate::pgwire
