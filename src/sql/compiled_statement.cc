#include "sql/compiled_statement.h"

#include <absl/cleanup/cleanup.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "sql/schema/constraint_names.h"
#include "sql/schema/page_number_check.h"
#include "sqlite/authorizer.h"
#include "sqlite/memory_budget.h"
#include "sqlite/sqlite_value.h"

namespace quorate::sql {
namespace {

size_t get_result_bytes(const Value& value) {
  constexpr size_t kFixedBytes = 8;
  if (const auto* text = std::get_if<std::string>(&value)) return kFixedBytes + text->size();
  if (const auto* blob = std::get_if<Blob>(&value)) return kFixedBytes + blob->bytes.size();
  return kFixedBytes;
}

}  // namespace

CompiledStatement::CompiledStatement(TransactionContext& context, std::string_view source_text,
                                     std::string verb, Translation translation)
    : context_(context), verb_(std::move(verb)), translation_(std::move(translation)) {
  if (translation_.text.empty()) return;
  check_internal_names_absent(translation_.text);
  try {
    prepared_ = context_.connection.prepare_statement(translation_.text);
  } catch (const SqlException& exception) {
    Error error = exception.get_error();
    if (error.position != 0) {
      error.position = get_source_position(source_text, translation_, error.position - 1);
    } else if (error.sqlstate == sqlstate::kUndefinedTable) {
      error.position = translation_.missing_table_position;
    }
    throw SqlException(std::move(error));
  }
  adopt_sqlite_columns();
  // These rewrite whole rows of sqlite_schema, but evaluate nothing of the user's.
  if (verb_.starts_with("ALTER") || verb_.starts_with("DROP")) return;
  exposes_page_numbers_ =
      exposes_page_numbers(context_.connection, context_.schema, prepared_.handle.get(), translation_.text);
}

void CompiledStatement::adopt_sqlite_columns() {
  sqlite3_stmt* statement = prepared_.handle.get();
  const int column_count = sqlite3_column_count(statement);
  // The columns of a COPY FROM describe its input.
  if (column_count == 0 || translation_.columns.size() == static_cast<size_t>(column_count)) {
    translation_.result_types.resize(column_count);
    return;
  }
  translation_.columns.clear();
  for (int index = 0; index < column_count; ++index) {
    translation_.columns.push_back(
        {std::string(strip_duplicate_suffix(sqlite3_column_name(statement, index)))});
  }
  translation_.result_types.assign(column_count, {});
}

uint64_t CompiledStatement::run(std::span<const Value> parameters, StatementResult* result) {
  sqlite3_stmt* statement = prepared_.handle.get();
  const bool is_write = sqlite3_stmt_isexplain(statement) == 0 && sqlite3_stmt_readonly(statement) == 0;
  if (is_write) context_.check_may_write(verb_, Role::kReadWrite);
  if (exposes_page_numbers_ && !context_.is_read_only) {
    throw SqlException(
        sqlstate::kFeatureNotSupported,
        "a transaction cannot use EXPLAIN without QUERY PLAN, or copy or join on sqlite_schema.rootpage: "
        "page numbers differ between nodes");
  }
  if (result != nullptr && !translation_.result_types.empty()) result->columns = translation_.columns;

  bind_values(statement, parameters);
  context_.rows.begin_statement();
  uint64_t row_count = 0;
  {
    const absl::Cleanup reset = [&] { context_.connection.reset_statement(statement); };
    for (; step(); ++row_count) {
      if (result != nullptr) append_row(result->values);
    }
  }
  if (is_write && !prepared_.written_tables.empty()) {
    context_.has_change_count = true;
    row_count = sqlite3_changes64(context_.connection.get_handle());
  }
  context_.rows.end_statement();
  return row_count;
}

bool CompiledStatement::step() {
  try {
    return context_.connection.step_statement(prepared_.handle.get());
  } catch (const SqlException& exception) {
    // Failed DDL may have left the schema half changed.
    if (context_.connection.is_running_ddl()) throw;
    Error error = exception.get_error();
    add_constraint_names(context_.schema, prepared_.written_tables, error);
    throw SqlException(std::move(error));
  }
}

void CompiledStatement::append_row(std::vector<Value>& values) {
  int index = 0;
  for (const DeclaredType& type : translation_.result_types) {
    Value& value = values.emplace_back(copy_value(sqlite3_column_value(prepared_.handle.get(), index++)));
    convert_result_value(value, type);
    context_.result_bytes += get_result_bytes(value);
    if (context_.result_bytes > limits::kMaxResultBytes) {
      throw SqlException(Error{
          .sqlstate = sqlstate::kProgramLimitExceeded,
          .message = fmt::format("the result exceeds the limit of {} MiB", limits::kMaxResultBytes / kMiB),
          .hint = "Fetch the rows in ranges of their key."});
    }
  }
  MemoryBudget::set_result_bytes(context_.result_bytes + values.capacity() * sizeof(Value));
}

}  // namespace quorate::sql
