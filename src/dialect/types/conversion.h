// Conversions that know the type of their source. Errors are SqlException.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "dialect/types/time_zone.h"
#include "dialect/types/types.h"

namespace quorate::sql {

inline bool is_integer_type(Type type) {
  return type == Type::kInt8 || type == Type::kInt4 || type == Type::kInt2 || type == Type::kOid;
}
inline bool is_float_type(Type type) {
  return type == Type::kFloat8 || type == Type::kFloat4;
}
inline bool is_number_type(Type type) {
  return is_integer_type(type) || is_float_type(type) || type == Type::kNumeric;
}
inline bool is_text_type(Type type) {
  return type == Type::kText || type == Type::kVarchar || type == Type::kChar || type == Type::kName;
}
inline bool is_json_type(Type type) {
  return type == Type::kJson || type == Type::kJsonb;
}
inline bool is_datetime_type(Type type) {
  return type == Type::kDate || type == Type::kTimestamp || type == Type::kTimestampTz;
}

// The types that are stored as text whose leading digits SQLite would take for a number.
inline bool is_formatted_type(Type type) {
  return is_datetime_type(type) || type == Type::kTime || type == Type::kUuid;
}

// Returns the nearest float. Throws 22003 if that turns a finite value into infinity, or another into zero.
double round_to_float4(double real);

// Whether several 64-bit integers round to `real`.
bool is_inexact_integer(double real);

// Gives a client's parameter the form in which a translation expects it: the stored one, or a NUMERIC's exact
// one.
void convert_parameter_value(Value& value, Type type);

// Rewrites a number that may have underscores between its digits, or the prefix 0x, 0o or 0b. Returns nothing
// if `text` is no such number.
std::optional<std::string> convert_to_decimal_digits(std::string_view text);

// Gives a number the exact form of a NUMERIC, with at least `min_scale` fractional digits.
void convert_to_exact_numeric(Value& value, int32_t min_scale);

// Converts the value of an expression of type `source` for a column of type `target`. For a NUMERIC source
// and a text target, `target.scale` is the source's scale.
void assign_value(Value& value, Type source, const DeclaredType& target, TimeZone zone = {});

// Like assign_value, but rounds a number and truncates a string that does not fit, as a cast does.
void cast_value(Value& value, Type source, const DeclaredType& target, TimeZone zone = {});

// Whether the result of assign_value or cast_value may depend on `zone`.
bool is_zone_dependent(Type source, Type target);

// The 16 bytes of a UUID, and its stored form.
std::string parse_uuid(std::string_view text);
std::string format_uuid(std::string_view bytes);

// Reads an array's stored form, or PostgreSQL's {a,b} syntax, into the stored forms of its elements. A
// NUMERIC element gets its exact form.
std::vector<Value> parse_array(std::string_view text, Type element_type);
// Reads a stored form into integers, strings and NULLs, without converting them or checking any limit.
std::optional<std::vector<Value>> parse_stored_array(std::string_view text);
// Throws 22P02 if `type` is an array type, and parse_array would take the client's `text` for a stored form.
void check_array_input(std::string_view text, Type type);
bool resembles_stored_array(std::string_view text);
// Call as an array grows. Throws SqlException (54000) past its limit, and bad_alloc past the working memory.
void check_array_size(size_t element_count);
// Returns the stored form of an array.
std::string format_array(std::span<const Value> elements, Type element_type);

[[noreturn]] void throw_invalid_input(std::string_view text, Type type);

}  // namespace quorate::sql
