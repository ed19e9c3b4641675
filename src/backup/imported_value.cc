#include "backup/imported_value.h"

#include <fmt/format.h>

#include <cmath>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/types/conversion.h"
#include "dialect/types/datetime.h"
#include "dialect/types/decimal.h"

namespace quorate::backup {
namespace {

using sql::Type;
using sql::Value;

// Whether `text` has a fraction of a second that microseconds do not hold.
bool has_excess_precision(std::string_view text) {
  constexpr size_t kMicrosecondDigitCount = 6;
  if (text.find('.') == std::string_view::npos) return false;
  const std::string_view suffix = text.substr(text.find('.') + 1);
  const std::string_view digits = suffix.substr(0, suffix.find_first_not_of("0123456789"));
  return digits.find_first_not_of('0', kMicrosecondDigitCount) != std::string_view::npos;
}

bool is_other_spelling(const Value& original, const Value& converted, const sql::DeclaredType& declared) {
  const Type type = declared.type;
  const auto* text = std::get_if<std::string>(&original);
  if (sql::is_datetime_type(type)) {
    return text != nullptr && !has_excess_precision(*text) &&
           sql::parse_datetime(*text, Type::kTimestampTz) ==
               sql::parse_datetime(std::get<std::string>(converted), Type::kTimestampTz);
  }
  if (type == Type::kNumeric) {
    const auto stored = sql::Decimal::convert_from_value(converted);
    if (sql::Decimal::convert_from_value(original) != stored) return false;
    const auto* real = std::get_if<double>(&original);
    if (real == nullptr) return true;
    // That compared 15 digits. Later ones count as rounding error only if they are beyond the declared scale.
    const auto exact = sql::Decimal::convert_from_value(fmt::to_string(*real));
    return (declared.length > 0 ? exact.round_to_scale(declared.scale) : exact) == stored;
  }
  // A CHAR(n) is shown with its padding, and a JSONB in its normal form.
  if (text != nullptr && ((type == Type::kChar && declared.length > 0) || type == Type::kJsonb)) return true;
  // SQLite gives a JSON column numeric affinity, so a document that is a number is not stored as text.
  if (sql::is_json_type(type))
    return std::holds_alternative<int64_t>(original) || std::holds_alternative<double>(original);
  return text != nullptr && (type == Type::kUuid || type == Type::kBoolean);
}

std::optional<double> get_number(Value value, Type type) {
  if (type == Type::kNumeric && std::holds_alternative<std::string>(value))
    sql::convert_value(value, Type::kFloat8);
  if (const auto* integer = std::get_if<int64_t>(&value)) return static_cast<double>(*integer);
  const auto* real = std::get_if<double>(&value);
  return real != nullptr ? std::optional(*real) : std::nullopt;
}

}  // namespace

void convert_imported_value(Value& value, const sql::DeclaredType& type) {
  const Value original = value;
  sql::convert_input_value(value, type);
  if (value == original || is_other_spelling(original, value, type)) return;
  throw SqlException(
      sqlstate::kDatatypeMismatch,
      fmt::format("the value would change if it were stored as {}", sql::format_type_name(type)));
}

void check_default_value(Value value, const sql::DeclaredType& type) {
  if (type.is_exact) return sql::convert_value(value, type);
  const Type source = std::holds_alternative<double>(value) ? Type::kFloat8 : Type::kUnknown;
  sql::assign_value(value, source, type, sql::TimeZone());
}

bool is_same_generated_value(const Value& original, const Value& computed, const sql::DeclaredType& type) {
  constexpr double kRelativeTolerance = 1e-14;
  constexpr double kAbsoluteTolerance = 1e-9;  // A subtraction keeps the error of its larger operands.
  if (original == computed) return true;
  if (std::holds_alternative<int64_t>(original) && std::holds_alternative<int64_t>(computed)) return false;
  const std::optional<double> expected = get_number(original, type.type);
  const std::optional<double> actual = get_number(computed, type.type);
  if (expected && actual)
    return std::abs(*expected - *actual) <= kAbsoluteTolerance + kRelativeTolerance * std::abs(*expected);
  Value converted = original;
  convert_imported_value(converted, type);
  return converted == computed;
}

}  // namespace quorate::backup
