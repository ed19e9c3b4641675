// The functions on NUMERIC. They read either form, and return the exact one unless they say otherwise.
#include <fmt/format.h>

#include <cmath>

#include "base/error.h"
#include "base/limits.h"
#include "base/math/portable_math.h"
#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/non_finite_numerics.h"
#include "dialect/functions/required_digits.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/decimal_math.h"

namespace quorate::sql {
namespace {

using enum Decimal::Rounding;

int get_scale_argument(Arguments arguments) {
  constexpr int64_t kBound = limits::kMaxComputedDigits + 1;
  return arguments.size() < 2
             ? 0
             : static_cast<int>(std::clamp(get_integer_argument(arguments[1]), -kBound, kBound));
}

template <auto operation>
Decimal compute_decimal(Arguments arguments) {
  const Decimal first = Decimal::convert_from_value(arguments[0]);
  if constexpr (std::is_invocable_v<decltype(operation), Decimal>) {
    return Decimal(std::invoke(operation, first));
  } else {
    return operation(first, Decimal::convert_from_value(arguments[1]));
  }
}

template <auto operation>
Value compute_exact(Arguments arguments) {
  return compute_decimal<operation>(arguments).format_text();
}

template <auto operation>
Value compute_stored(Arguments arguments) {
  return compute_decimal<operation>(arguments).convert_to_value();
}

template <Decimal::Rounding rounding>
Value round_exact(Arguments arguments) {
  return Decimal::convert_from_value(arguments[0])
      .round_to_scale(get_scale_argument(arguments), rounding)
      .format_text();
}

Value round_stored(Arguments arguments) {
  return Decimal::convert_from_value(round_exact<kHalfAwayFromZero>(arguments)).convert_to_value();
}

Value widen_number(Arguments arguments) {
  return Decimal::convert_from_value(arguments[0]).format_text(get_scale_argument(arguments));
}

// Returns an integer or a double that compares with every stored form as the argument does.
Value compute_key(Arguments arguments) {
  const Decimal number = Decimal::convert_from_value(arguments[0]);
  Value stored = number.convert_to_value();
  const auto* text = std::get_if<std::string>(&stored);
  if (text == nullptr) return stored;
  const std::optional<int64_t> floor = number.round_to_scale(0, kDown).get_integer();
  if (!floor || *floor == std::numeric_limits<int64_t>::max()) return number.get_sign() * 0x1p64;
  if (number.count_integer_digits() > limits::kMaxNumericDigits) {
    if (std::abs(static_cast<double>(*floor)) < 0x1p52) return static_cast<double>(*floor) + 0.5;
    throw SqlException(
        Error{.sqlstate = sqlstate::kNumericValueOutOfRange,
              .message = fmt::format("numeric value {} is too large to compare with a column", *text),
              .hint = "Round it to an integer."});
  }
  double key = number.get_sign() * std::numeric_limits<double>::denorm_min();
  parse_number(*text, key);
  // The nearest double may be a stored form itself. Several doubles lie between any two of those.
  const Decimal neighbor = Decimal::convert_from_value(key);
  parse_number(neighbor.format_text(), key);
  return std::abs(key) < std::numeric_limits<double>::min()
             ? key
             : std::nextafter(key, number > neighbor ? HUGE_VAL : -HUGE_VAL);
}

Value compute_non_finite_key(Arguments arguments) {
  return make_float_value(get_representative(arguments[0]));
}

double get_magnitude(double real) {
  return std::abs(real);
}

// Returns the exact form of a number, or of text that spells one. A double counts as its shortest text. Under
// the collation quorate_numeric, the keys keep SQLite's order: -Infinity, numbers, Infinity, text, blobs.
Value compute_untyped_key(Arguments arguments) {
  const Value& value = arguments[0];
  if (const auto* blob = std::get_if<Blob>(&value)) return Blob{"2" + blob->bytes};
  if (const auto* text = std::get_if<std::string>(&value)) {
    const std::optional<Decimal> number = Decimal::parse_text(strip_whitespace(*text));
    return number ? Value(number->format_text()) : Value(Blob{"1" + *text});
  }
  const auto* real = std::get_if<double>(&value);
  if (real != nullptr && !std::isfinite(*real)) return *real < 0 ? value : Value(Blob());
  return Decimal::convert_from_value(real != nullptr ? Value(fmt::to_string(*real)) : value).format_text();
}

bool keeps_digits(const Decimal& number, double real, RequiredDigits digits) {
  if (digits == RequiredDigits::kIntegerPart && std::abs(real) < 0x1p53) return true;
  return std::isfinite(real) && number == Decimal::convert_from_value(digits == RequiredDigits::kAllInCast
                                                                          ? Value(real)
                                                                          : Value(fmt::to_string(real)));
}

// Takes an exact form and its RequiredDigits. Like a literal in SQLite, '2.0' becomes a double and '2' an
// integer.
Value convert_to_untyped(Arguments arguments) {
  if (const std::optional<double> real = find_non_finite(arguments[0])) return make_float_value(*real);
  const std::string& text = get_text_argument(arguments[0]);
  if (int64_t integer = 0; parse_number(text, integer)) return integer;
  double real = 0;
  const bool is_in_range = parse_number(text, real);
  if (is_in_range && std::cmp_less_equal(text.size(), limits::kMaxNumericDigits)) return real;
  const Decimal number = Decimal::convert_from_value(text);
  if (const std::optional<int64_t> integer = number.get_integer();
      integer && number.count_integer_digits() > limits::kMaxNumericDigits)
    return *integer;
  if (!is_in_range && number.count_integer_digits() > 0) real = HUGE_VAL;
  if (keeps_digits(number, real, static_cast<RequiredDigits>(get_integer_argument(arguments[1]))))
    return real;
  throw SqlException(
      Error{.sqlstate = sqlstate::kNumericValueOutOfRange,
            .message = fmt::format("numeric value {} has too many digits to be used as an untyped value",
                                   quote_for_message(text)),
            .hint = "Cast the untyped operand to numeric, or cast this value to double precision or text."});
}

// Returns the number as an integer count of 10^-scale.
Value count_units(Arguments arguments) {
  const Decimal number = Decimal::convert_from_value(arguments[0]);
  if (const std::optional<int64_t> count = number.shift_point(get_scale_argument(arguments)).get_integer())
    return *count;
  throw SqlException(Error{
      .sqlstate = sqlstate::kFeatureNotSupported,
      .message = fmt::format("RANGE with an offset is not supported for the value {}", number.format_text()),
      .hint = "Cast the ORDER BY expression to NUMERIC(p, s)."});
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_numeric", 2, call_numeric<widen_number, keep_non_finite>},
    {"quorate_numeric_key", 1, call_numeric<compute_key, compute_non_finite_key>},
    {"quorate_untyped_key", 1, call_strict<compute_untyped_key>},
    {"quorate_untyped_number", 2, call_strict<convert_to_untyped>},
    {"quorate_numeric_units", 2, call_strict<count_units>},
    {"quorate_numeric_add", 2,
     call_numeric<compute_exact<std::plus{}>, apply_to_representatives<std::plus{}>>},
    {"quorate_numeric_subtract", 2,
     call_numeric<compute_exact<std::minus{}>, apply_to_representatives<std::minus{}>>},
    {"quorate_numeric_multiply", 2,
     call_numeric<compute_exact<std::multiplies{}>, apply_to_representatives<std::multiplies{}>>},
    {"quorate_numeric_divide", 2, call_numeric<compute_exact<std::divides{}>, divide_non_finite>},
    {"quorate_numeric_modulo", 2, call_numeric<compute_exact<std::modulus{}>, take_non_finite_modulo>},
    {"quorate_numeric_abs", 1,
     call_numeric<compute_exact<&Decimal::get_magnitude>, apply_to_representatives<get_magnitude>>},
    {"quorate_numeric_sign", 1, call_numeric<compute_exact<&Decimal::get_sign>, take_non_finite_sign>},
    {"quorate_numeric_ceil", 1, call_numeric<round_exact<kUp>, keep_non_finite>},
    {"quorate_numeric_floor", 1, call_numeric<round_exact<kDown>, keep_non_finite>},
    {"quorate_numeric_round", 1, call_numeric<round_exact<kHalfAwayFromZero>, keep_non_finite>},
    {"quorate_numeric_round", 2, call_numeric<round_exact<kHalfAwayFromZero>, keep_non_finite>},
    {"quorate_numeric_trunc", 1, call_numeric<round_exact<kTowardZero>, keep_non_finite>},
    {"quorate_numeric_trunc", 2, call_numeric<round_exact<kTowardZero>, keep_non_finite>},
    {"quorate_numeric_sqrt", 1, call_numeric<compute_exact<compute_square_root>, take_non_finite_root>},
    {"quorate_numeric_exp", 1,
     call_numeric<compute_exact<compute_exponential>, apply_to_representatives<quorate_exp>>},
    {"quorate_numeric_ln", 1,
     call_numeric<compute_exact<compute_natural_logarithm>, take_non_finite_logarithm>},
    {"quorate_numeric_log", 2, call_numeric<compute_exact<compute_logarithm>, take_non_finite_logarithm>},
    {"quorate_numeric_power", 2, call_numeric<compute_exact<compute_power>, raise_non_finite>},
    // Definitions that earlier releases stored call these, which return the stored form if there is one.
    {"quorate_add", 2, call_strict<compute_stored<std::plus{}>>},
    {"quorate_subtract", 2, call_strict<compute_stored<std::minus{}>>},
    {"quorate_multiply", 2, call_strict<compute_stored<std::multiplies{}>>},
    {"quorate_divide", 2, call_strict<compute_stored<std::divides{}>>},
    {"quorate_modulo", 2, call_strict<compute_stored<std::modulus{}>>},
    {"quorate_round", 2, call_strict<round_stored>},
});

}  // namespace

std::span<const ScalarFunction> get_numeric_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
