// Checked arithmetic on doubles. SQLite's own overflows to infinity, and gives NULL outside a domain.
#include <fmt/format.h>

#include <cmath>

#include "base/error.h"
#include "base/math/portable_math.h"
#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/types/conversion.h"
#include "dialect/types/decimal_math.h"

namespace quorate::sql {
namespace {

// The flags say whether the operands justify such a result.
double check_result(double result, bool may_be_infinite, bool may_be_zero = true) {
  const char* message = std::isinf(result) && !may_be_infinite ? "value out of range: overflow"
                        : result == 0 && !may_be_zero          ? "value out of range: underflow"
                                                               : nullptr;
  if (message != nullptr) throw SqlException(sqlstate::kNumericValueOutOfRange, message);
  return result;
}

double subtract_floats(double left, double right) {
  return add_floats(left, -right);
}

double multiply_floats(double left, double right) {
  return check_result(left * right, std::isinf(left) || std::isinf(right), left == 0 || right == 0);
}

double divide_floats(double dividend, double divisor) {
  if (divisor == 0 && !std::isnan(dividend)) throw_division_by_zero();
  return check_result(dividend / divisor, std::isinf(dividend), dividend == 0 || std::isinf(divisor));
}

double raise_to_power(double base, double exponent) {
  if (!std::isnan(base) && !std::isnan(exponent))
    check_power_domain(base, exponent, std::floor(exponent) == exponent);
  const bool has_infinity = std::isinf(base) || std::isinf(exponent);
  return check_result(quorate_pow(base, exponent), has_infinity, has_infinity || base == 0);
}

double take_exponential(double exponent) {
  return check_result(quorate_exp(exponent), std::isinf(exponent), std::isinf(exponent));
}

template <double (*function)(double), void (*check_domain)(double)>
double call_in_domain(double number) {
  check_domain(number);
  return function(number);
}

template <double (*function)(double)>
Value call_unary(Arguments arguments) {
  const double real = get_float_or_nan_argument(arguments[0]);
  if (std::isnan(real)) return kNanText;
  const double result = function(real);
  if (std::isnan(result)) throw SqlException(sqlstate::kNumericValueOutOfRange, "input is out of range");
  return result;
}

template <double (*function)(double, double)>
Value call_binary(Arguments arguments) {
  const double left = get_float_or_nan_argument(arguments[0]);
  return make_float_value(function(left, get_float_or_nan_argument(arguments[1])));
}

Value parse_float(Arguments arguments) {
  return make_float_value(get_float_or_nan_argument(arguments[0]));
}

// Checks a parameter that is compared with an integer column, which SQLite does not round to a double.
double check_integer_key(double real) {
  if (!is_inexact_integer(real)) return real;
  throw SqlException(
      Error{.sqlstate = sqlstate::kFeatureNotSupported,
            .message = "comparing an integer column with a double parameter of 2^53 to 2^63 is not supported",
            .hint = "Cast the parameter to bigint, or the column to double precision."});
}

// The lowest or highest integer that rounds to `real`, for which is_inexact_integer must hold.
int64_t find_rounding_bound(double real, bool is_upper) {
  const int64_t step = is_upper ? 1 : -1;
  int64_t bound = real == 0x1p63 ? INT64_MAX : static_cast<int64_t>(real);
  while (bound != (is_upper ? INT64_MAX : INT64_MIN) && static_cast<double>(bound + step) == real)
    bound += step;
  return bound;
}

Value call_integer_bound(Arguments arguments) {
  return get_integer_bound(get_float_or_nan_argument(arguments[0]), get_integer_argument(arguments[1]) != 0);
}

// A JSON array of the integers that round to a double. It is never empty, because NULL IN () is false.
Value list_rounding_integers(Arguments arguments) {
  if (arguments[0] == Value()) return "[null]";
  const double real = get_float_or_nan_argument(arguments[0]);
  if (real != std::trunc(real) || std::abs(real) > 0x1p63) return "[0.5]";
  if (!is_inexact_integer(real)) return fmt::format("[{}]", static_cast<int64_t>(real));
  const int64_t last = find_rounding_bound(real, /*is_upper=*/true);
  std::string text = "[";
  for (int64_t integer = find_rounding_bound(real, /*is_upper=*/false); integer != last; ++integer)
    text += fmt::format("{},", integer);
  return text + fmt::format("{}]", last);
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_float", 1, call_strict<parse_float>},
    {"quorate_float4", 1, call_strict<call_unary<round_to_float4>>},
    {"quorate_float_key", 1, call_strict<call_unary<check_integer_key>>},
    {"quorate_float_bound", 2, call_strict<call_integer_bound>},
    {"quorate_float_integers", 1, list_rounding_integers},
    {"quorate_float_add", 2, call_strict<call_binary<add_floats>>},
    {"quorate_float_subtract", 2, call_strict<call_binary<subtract_floats>>},
    {"quorate_float_multiply", 2, call_strict<call_binary<multiply_floats>>},
    {"quorate_float_divide", 2, call_strict<call_binary<divide_floats>>},
    {"quorate_float_power", 2, call_strict<call_binary<raise_to_power>>},
    {"quorate_float_round", 1, call_strict<call_unary<std::rint>>},
    {"quorate_float_exp", 1, call_strict<call_unary<take_exponential>>},
    {"quorate_float_sqrt", 1, call_strict<call_unary<call_in_domain<std::sqrt, check_square_root_domain>>>},
    {"quorate_float_ln", 1, call_strict<call_unary<call_in_domain<quorate_log, check_logarithm_domain>>>},
    {"quorate_float_log10", 1,
     call_strict<call_unary<call_in_domain<quorate_log10, check_logarithm_domain>>>},
    {"quorate_float_sin", 1, call_strict<call_unary<quorate_sin>>},
    {"quorate_float_cos", 1, call_strict<call_unary<quorate_cos>>},
    {"quorate_float_tan", 1, call_strict<call_unary<quorate_tan>>},
    {"quorate_float_asin", 1, call_strict<call_unary<quorate_asin>>},
    {"quorate_float_acos", 1, call_strict<call_unary<quorate_acos>>},
    {"quorate_float_acosh", 1, call_strict<call_unary<quorate_acosh>>},
    {"quorate_float_atanh", 1, call_strict<call_unary<quorate_atanh>>},
});

}  // namespace

Value get_integer_bound(double real, bool is_upper) {
  return is_inexact_integer(real) ? Value(find_rounding_bound(real, is_upper)) : make_float_value(real);
}

double add_floats(double left, double right) {
  return check_result(left + right, std::isinf(left) || std::isinf(right));
}

std::span<const ScalarFunction> get_float_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
