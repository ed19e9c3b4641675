// NaN and the infinities. SQLite has no NaN, so its stored form is the text "NaN" for floats and for NUMERIC,
// which SQLite sorts after all numbers. A NUMERIC infinity has only the exact form, "Infinity" or
// "-Infinity".
#pragma once

#include <cmath>
#include <optional>

#include "dialect/syntax/ascii.h"
#include "dialect/types/value.h"

namespace quorate::sql {

inline constexpr const char* kNanText = "NaN";

inline const char* format_non_finite(double real) {
  return std::isnan(real) ? kNanText : real < 0 ? "-Infinity" : "Infinity";
}

// Returns the NaN or the infinity that `value` is, or spells in PostgreSQL's input syntax.
inline std::optional<double> find_non_finite(const Value& value) {
  if (const auto* real = std::get_if<double>(&value))
    return std::isfinite(*real) ? std::nullopt : std::optional(*real);
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr || text->empty() || absl::ascii_isdigit(text->back())) return std::nullopt;
  std::string_view word = strip_whitespace(*text);
  if (equals_ignoring_case(word, kNanText)) return NAN;
  const bool is_negative = consume_prefix(word, "-");
  if (!is_negative) consume_prefix(word, "+");
  if (!equals_ignoring_case(word, "inf") && !equals_ignoring_case(word, "infinity")) return std::nullopt;
  return is_negative ? -HUGE_VAL : HUGE_VAL;
}

inline bool is_nan_text(const Value& value) {
  const auto* text = std::get_if<std::string>(&value);
  return text != nullptr && *text == kNanText;
}

// These two convert to and from the stored form of a float.
inline Value make_float_value(double real) {
  return std::isnan(real) ? Value(kNanText) : Value(real);
}
inline double get_stored_float(const Value& value) {
  return is_nan_text(value) ? NAN : std::get<double>(value);
}

}  // namespace quorate::sql
