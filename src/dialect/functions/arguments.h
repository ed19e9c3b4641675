// What the implementations of scalar functions share.
//
// Views, triggers, defaults and indexes store calls of these functions, so their names and arguments are
// part of the database format. Clients can call them too, so they check their arguments.
#pragma once

#include <algorithm>

#include "dialect/functions/functions.h"
#include "dialect/types/types.h"

namespace quorate::sql {

using Arguments = std::span<Value>;

// Each converts a non-NULL argument in place, or throws SqlException.
inline int64_t get_integer_argument(Value& argument) {
  convert_value(argument, Type::kInt8);
  return std::get<int64_t>(argument);
}
inline double get_float_argument(Value& argument) {
  convert_value(argument, Type::kFloat8);
  return std::get<double>(argument);
}
inline const std::string& get_text_argument(Value& argument) {
  convert_value(argument, Type::kText);
  return std::get<std::string>(argument);
}

// Throws SqlException for an overflow or a NaN.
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
  const auto is_null = [](const Value& argument) { return std::holds_alternative<Null>(argument); };
  return std::ranges::any_of(arguments, is_null) ? Value() : function(arguments);
}

// The parts of get_scalar_functions.
std::span<const ScalarFunction> get_integer_functions();
std::span<const ScalarFunction> get_float_functions();
std::span<const ScalarFunction> get_numeric_functions();
std::span<const ScalarFunction> get_text_functions();
std::span<const ScalarFunction> get_json_functions();
std::span<const ScalarFunction> get_datetime_functions();
std::span<const ScalarFunction> get_key_cast_functions();

}  // namespace quorate::sql
