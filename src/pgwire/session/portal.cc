#include "pgwire/session/portal.h"

#include "base/limits.h"
#include "dialect/memory_size.h"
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

void add_statement_result(sql::CommandResult& result, sql::StatementResult statement, size_t& total_bytes) {
  total_bytes += estimate_bytes(statement.values);
  check_limit(total_bytes, limits::kMaxResultBytes, "result size in bytes", "kMaxResultBytes");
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
