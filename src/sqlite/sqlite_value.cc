#include "sqlite/sqlite_value.h"

#include "base/sqlstate.h"
#include "base/types.h"
#include "dialect/memory_size.h"
#include "sqlite/memory_budget.h"
#include "sqlite/sqlite_error.h"

namespace quorate::sql {

std::string_view get_value_bytes(sqlite3_value* value) {
  // Unlike sqlite3_value_text, this does not copy the bytes to append a terminator.
  const auto* bytes = static_cast<const char*>(sqlite3_value_blob(value));
  const auto size = static_cast<size_t>(sqlite3_value_bytes(value));
  if (size == 0) return "";
  if (bytes == nullptr) throw std::bad_alloc();
  return {bytes, size};
}

Datum view_value(sqlite3_value* value) {
  const int storage_class = sqlite3_value_type(value);
  if (storage_class == SQLITE_NULL) return {};
  if (storage_class == SQLITE_INTEGER) return make_integer_datum(sqlite3_value_int64(value));
  if (storage_class == SQLITE_FLOAT) return make_real_datum(sqlite3_value_double(value));
  const std::string_view bytes = get_value_bytes(value);
  return make_bytes_datum(storage_class == SQLITE_TEXT ? DatumType::kText : DatumType::kBlob, bytes.data(),
                          bytes.size());
}

Value copy_value(sqlite3_value* value) {
  return copy_datum(view_value(value));
}

absl::InlinedVector<Value, 5> copy_arguments(int argument_count, sqlite3_value** arguments) {
  absl::InlinedVector<Value, 5> values;
  size_t byte_count = 0;
  for (sqlite3_value* argument : std::span(arguments, argument_count)) {
    const Datum datum = view_value(argument);
    byte_count += datum.size;
    if (byte_count > MemoryLease::kFreeBytes) MemoryBudget::reserve_bytes(byte_count);
    if (datum.is_text()) {
      values.emplace_back(std::in_place_type<std::string>, datum.bytes, datum.size);  // Saves a move.
    } else if (datum.is_integer()) {
      values.emplace_back(datum.integer);
    } else {
      values.push_back(copy_datum(datum));
    }
  }
  return values;
}

void bind_values(sqlite3_stmt* statement, std::span<const Value> values) {
  const int parameter_count = sqlite3_bind_parameter_count(statement);
  if (static_cast<size_t>(parameter_count) > values.size()) {
    throw SqlException(sqlstate::kUndefinedParameter,
                       fmt::format("there is no parameter ${}", parameter_count));
  }
  for (int number = 1; number <= parameter_count; ++number) {
    const int code =
        std::visit(Overloaded{[&](Null) { return sqlite3_bind_null(statement, number); },
                              [&](int64_t integer) { return sqlite3_bind_int64(statement, number, integer); },
                              [&](double real) { return sqlite3_bind_double(statement, number, real); },
                              [&](const std::string& text) {
                                return sqlite3_bind_text64(statement, number, text.data(), text.size(),
                                                           SQLITE_STATIC, SQLITE_UTF8);
                              },
                              [&](const Blob& blob) {
                                return sqlite3_bind_blob64(statement, number, blob.bytes.data(),
                                                           blob.bytes.size(), SQLITE_STATIC);
                              }},
                   values[number - 1]);
    if (code != SQLITE_OK) throw_sqlite_error(code, sqlite3_errstr(code));
  }
}

void set_function_result(sqlite3_context* context, const Value& value) {
  std::visit(
      Overloaded{[&](Null) { sqlite3_result_null(context); },
                 [&](int64_t integer) { sqlite3_result_int64(context, integer); },
                 [&](double real) { sqlite3_result_double(context, real); },
                 [&](const std::string& text) {
                   sqlite3_result_text64(context, text.data(), text.size(), SQLITE_TRANSIENT, SQLITE_UTF8);
                 },
                 [&](const Blob& blob) {
                   sqlite3_result_blob64(context, blob.bytes.data(), blob.bytes.size(), SQLITE_TRANSIENT);
                 }},
      value);
}

}  // namespace quorate::sql
