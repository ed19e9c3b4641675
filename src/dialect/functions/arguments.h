// What the implementations of scalar functions share.
//
// Views, triggers, defaults and indexes store calls of these functions, so their names and arguments are
// part of the database format. Clients can call them too, so they check their arguments.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "dialect/functions/functions.h"
#include "dialect/types/decimal.h"
#include "dialect/types/non_finite.h"
#include "dialect/types/types.h"

namespace quorate::sql {

using Arguments = std::span<Value>;

// Each converts a non-NULL argument in place, or throws SqlException.
inline int64_t get_integer_argument(Value& argument) {
  if (!std::holds_alternative<int64_t>(argument)) convert_value(argument, Type::kInt8);
  return std::get<int64_t>(argument);
}
inline double get_float_or_nan_argument(Value& argument) {
  if (!std::holds_alternative<double>(argument)) convert_value(argument, Type::kFloat8);
  return get_stored_float(argument);
}
inline double get_float_argument(Value& argument) {
  const double real = get_float_or_nan_argument(argument);
  if (std::isnan(real)) throw_non_finite(real);
  return real;
}
inline const std::string& get_text_argument(Value& argument) {
  convert_value(argument, Type::kText);
  return std::get<std::string>(argument);
}

inline bool is_null(const Value& value) {
  return std::holds_alternative<Null>(value);
}

// Returns `parse(text)`. Most statements pass one constant for each row, so the thread keeps the last result
// until its next call. `parse` must depend only on `text`, and its result may point into `text`.
template <auto parse>
std::shared_ptr<const std::invoke_result_t<decltype(parse), std::string_view>> parse_repeated_text(
    std::string_view text) {
  constexpr size_t kMaxKeptBytes = 1024;
  using Result = std::invoke_result_t<decltype(parse), std::string_view>;
  struct Entry {
    explicit Entry(std::string_view source) : text(source), result(parse(text)) {}
    std::string text;
    Result result;
  };
  thread_local std::shared_ptr<const Entry> last_entry;
  if (text.size() > kMaxKeptBytes) return std::make_shared<Result>(parse(text));
  if (last_entry == nullptr || last_entry->text != text) last_entry = std::make_shared<Entry>(text);
  return {last_entry, &last_entry->result};
}

inline bool get_boolean_argument(Value& argument) {
  return get_integer_argument(argument) != 0;
}

// The bytes of a non-NULL BYTEA or text.
inline const std::string& get_bytes_argument(Value& argument) {
  const auto* blob = std::get_if<Blob>(&argument);
  return blob != nullptr ? blob->bytes : get_text_argument(argument);
}

// The microseconds of a non-NULL DATE, TIMESTAMP or TIMESTAMPTZ.
int64_t get_time_argument(Value& argument);

// The elements of an array, and none for NULL.
std::vector<Value> get_array_argument(Value& argument, Type element_type);

// PostgreSQL's invalid_parameter_value is 22023, which means a reused request ID here. So this throws 22000.
[[noreturn]] void throw_invalid_argument(std::string message);

// Throws SqlException for an overflow.
double add_floats(double left, double right);

// The lowest or highest integer that rounds to `real` if several do, and otherwise `real`.
Value get_integer_bound(double real, bool is_upper);

[[noreturn]] void throw_negative_row_count(bool is_limit);

// Takes a TIMESTAMPTZ, and 1 for an upper bound of the local times that are not after it, or 0 for a lower
// bound of those that are not before it.
Value get_local_bound(Arguments arguments);

// Ignores NULLs.
std::string join_text_arguments(std::string_view separator, Arguments arguments);

// Makes `function` return NULL if any argument is NULL.
template <Value (*function)(Arguments)>
Value call_strict(Arguments arguments) {
  return std::ranges::any_of(arguments, is_null) ? Value() : function(arguments);
}

// Like call_strict, but calls `on_non_finite` instead if a NUMERIC argument is NaN or infinite.
template <Value (*function)(Arguments), Value (*on_non_finite)(Arguments)>
Value call_numeric(Arguments arguments) {
  bool is_finite = true;
  for (const Value& argument : arguments) {
    if (is_null(argument)) return {};
    is_finite &= !find_non_finite(argument);
  }
  return is_finite ? function(arguments) : on_non_finite(arguments);
}

// The parts of get_scalar_functions.
std::span<const ScalarFunction> get_integer_functions();
std::span<const ScalarFunction> get_float_functions();
std::span<const ScalarFunction> get_numeric_functions();
std::span<const ScalarFunction> get_text_functions();
std::span<const ScalarFunction> get_json_functions();
std::span<const ScalarFunction> get_datetime_functions();
std::span<const ScalarFunction> get_key_cast_functions();
std::span<const ScalarFunction> get_array_functions();
std::span<const ScalarFunction> get_record_functions();
std::span<const ScalarFunction> get_packing_functions();
std::span<const ScalarFunction> get_string_functions();
std::span<const ScalarFunction> get_binary_functions();
std::span<const ScalarFunction> get_network_functions();
std::span<const ScalarFunction> get_regexp_functions();
std::span<const ScalarFunction> get_math_functions();
std::span<const ScalarFunction> get_time_format_functions();
std::span<const ScalarFunction> get_number_format_functions();
std::span<const ScalarFunction> get_interval_functions();
std::span<const ScalarFunction> get_json_constructors();
std::span<const ScalarFunction> get_jsonb_functions();
std::span<const ScalarFunction> get_json_path_functions();
std::span<const ScalarFunction> get_trigram_functions();
std::span<const ScalarFunction> get_utility_functions();

}  // namespace quorate::sql
