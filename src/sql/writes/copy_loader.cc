#include "sql/writes/copy_loader.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/syntax/ascii.h"
#include "sql/privilege_check.h"
#include "sql/writes/write_clauses.h"

namespace quorate::sql {
namespace {

constexpr const char* kCopyFieldFunction = "quorate_copy_field";

[[noreturn]] void throw_line_error(Error error, const CopyDetails& copy, size_t line_number) {
  error.message = fmt::format("COPY {}, line {}: {}", copy.table, line_number, error.message);
  throw SqlException(std::move(error));
}

// Turns a one-row INSERT of parameters into an INSERT of `row_count` rows from kCopyFieldFunction.
std::string format_bulk_insert(std::string_view insert, int64_t row_count) {
  WriteClauses clauses = split_write(insert);
  std::string_view row = split_once(clauses.source, '(').second;
  row.remove_suffix(1);
  const std::string items = replace_parameters(
      row, [](uint32_t number) { return fmt::format("{}(quorate_row, {})", kCopyFieldFunction, number); });
  clauses.source = fmt::format(
      "WITH quorate_rows(quorate_row) AS (SELECT 1 UNION ALL SELECT quorate_row + 1 FROM quorate_rows LIMIT "
      "{}) "
      "SELECT {} FROM quorate_rows",
      row_count, items);
  return format_write(clauses);
}

uint64_t load_in_one_statement(TransactionContext& context, const Translation& insert,
                               const CopyDetails& copy, CopyReader& reader) {
  std::vector<Value> row;
  int64_t row_count = 0;
  for (CopyReader counter = reader; counter.read_row(row);) ++row_count;
  int64_t read_count = 0;
  context.read_copy_field = [&](int64_t row_number, int64_t column_number) {
    while (read_count < row_number && reader.read_row(row)) ++read_count;
    return column_number >= 1 && column_number <= std::ssize(row) ? row[column_number - 1] : Value();
  };
  const absl::Cleanup end_copy = [&] { context.read_copy_field = nullptr; };
  try {
    return CompiledStatement(context, "", "COPY", {.text = format_bulk_insert(insert.text, row_count)})
        .run({}, nullptr);
  } catch (const SqlException& exception) {
    // The line is unknown at the end of the statement, and if SQLite has buffered the rows for a trigger.
    if (exception.get_error().sqlstate == sqlstate::kForeignKeyViolation ||
        context.schema.get_traits(copy.table).has_trigger) {
      throw;
    }
    throw_line_error(exception.get_error(), copy, reader.get_line_number());
  }
}

}  // namespace

void register_copy_function(TransactionContext& context) {
  context.connection.register_function(kCopyFieldFunction, 2, 0, [&context](std::span<Value> arguments) {
    const auto* row_number = std::get_if<int64_t>(&arguments.front());
    const auto* column_number = std::get_if<int64_t>(&arguments.back());
    if (!context.read_copy_field || row_number == nullptr || column_number == nullptr) return Value();
    return context.read_copy_field(*row_number, *column_number);
  });
}

uint64_t load_copy_rows(TransactionContext& context, CompiledStatement& insert, const CopyDetails& copy,
                        std::string_view data) {
  check_accesses(context, insert.get_translation().accesses);
  CopyReader reader(data, copy.options, insert.get_translation().columns);
  if (context.schema.get_traits(copy.table).has_self_reference)
    return load_in_one_statement(context, insert.get_translation(), copy, reader);
  uint64_t row_count = 0;
  for (std::vector<Value> row; reader.read_row(row);) {
    try {
      row_count += insert.run(row, nullptr);
    } catch (const SqlException& exception) {
      throw_line_error(exception.get_error(), copy, reader.get_line_number());
    }
  }
  return row_count;
}

uint64_t load_encoded_rows(TransactionContext& context, CompiledStatement& insert, const CopyDetails& copy,
                           std::string_view rows) {
  std::vector<Value> row(insert.get_translation().columns.size());
  std::optional<Decoder> decoder(rows);
  size_t line_number = 0;
  const auto read_row = [&]() -> const std::vector<Value>* {
    if (decoder->is_at_end()) return nullptr;
    line_number += decoder->read<uint64_t>();
    for (Value& value : row) decoder->read_into(value);
    return &row;
  };
  const auto rewind = [&] {
    decoder.emplace(rows);
    line_number = 0;
  };
  const absl::Cleanup clear_journal = [&] { context.connection.get_call_journal().clear(); };
  uint64_t row_count = insert.run_repeatedly({read_row, rewind});
  try {
    while (read_row() != nullptr) row_count += insert.run(row, nullptr);
  } catch (const SqlException& exception) {
    throw_line_error(exception.get_error(), copy, line_number);
  }
  return row_count;
}

}  // namespace quorate::sql
