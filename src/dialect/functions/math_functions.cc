// Divisors, buckets, scales, and other functions on numbers that SQLite has no operation for.
#include <fmt/format.h>

#include <cmath>

#include "base/error.h"
#include "base/math/portable_math.h"
#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/collations.h"
#include "dialect/functions/non_finite_numerics.h"
#include "dialect/types/decimal.h"
#include "dialect/types/decimal_math.h"

namespace quorate::sql {
namespace {

Decimal get_decimal_argument(Value& argument) {
  return Decimal::convert_from_value(argument);
}

Decimal divide_truncating(const Decimal& dividend, const Decimal& divisor) {
  return ((dividend - dividend % divisor) / divisor).round_to_scale(0);
}

Decimal find_common_divisor(Decimal first, Decimal second) {
  const int scale = std::max(first.get_scale(), second.get_scale());
  while (!second.is_zero()) {
    ExecutionHost::check_interrupt();
    first = std::exchange(second, first % second);
  }
  return first.get_magnitude().round_to_scale(scale);
}

Decimal find_common_multiple(const Decimal& first, const Decimal& second) {
  const Decimal multiple = first.is_zero() || second.is_zero()
                               ? Decimal()
                               : divide_truncating(first, find_common_divisor(first, second)) * second;
  return multiple.get_magnitude().round_to_scale(std::max(first.get_scale(), second.get_scale()));
}

template <auto operation>
Value combine_decimals(Arguments arguments) {
  return operation(get_decimal_argument(arguments[0]), get_decimal_argument(arguments[1])).format_text();
}

// A result that is no bigint is not an integer, and so fails the range check that follows.
template <auto operation>
Value combine_integers(Arguments arguments) {
  return operation(get_decimal_argument(arguments[0]), get_decimal_argument(arguments[1])).convert_to_value();
}

Value compute_xor(Arguments arguments) {
  return get_integer_argument(arguments[0]) ^ get_integer_argument(arguments[1]);
}

Value compute_factorial(Arguments arguments) {
  const int64_t count = get_integer_argument(arguments[0]);
  if (count < 0)
    throw SqlException(sqlstate::kNumericValueOutOfRange, "factorial of a negative number is undefined");
  Decimal product(1);
  for (int64_t factor = 2; factor <= count; ++factor) product = product * Decimal(factor);
  return product.format_text();
}

Value get_scale(Arguments arguments) {
  return int64_t{get_decimal_argument(arguments[0]).get_scale()};
}

Value trim_scale(Arguments arguments) {
  const Decimal number = get_decimal_argument(arguments[0]);
  std::string text = number.format_text();
  if (number.get_scale() > 0) text.resize(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text;
}

Value get_min_scale(Arguments arguments) {
  arguments[0] = trim_scale(arguments);
  return get_scale(arguments);
}

[[noreturn]] void throw_invalid_buckets(const char* message) {
  throw SqlException("2201G", message);
}

int64_t count_lower_buckets(const Decimal& number, const Decimal& first, const Decimal& last, int64_t count) {
  return divide_truncating((number - first) * Decimal(count), last - first).get_integer().value();
}

int64_t count_lower_buckets(double number, double first, double last, int64_t count) {
  const double scale = std::isinf(last - first) ? 0.5 : 1;
  return std::min(static_cast<int64_t>(static_cast<double>(count) *
                                       ((number * scale - first * scale) / (last * scale - first * scale))),
                  count - 1);
}

// Takes a number, the two bounds of the buckets, and their count.
template <auto get_number>
Value find_bucket(Arguments arguments) {
  const auto number = get_number(arguments[0]);
  const auto first = get_number(arguments[1]);
  const auto last = get_number(arguments[2]);
  const int64_t count = std::min<int64_t>(get_integer_argument(arguments[3]), INT32_MAX);
  if (count <= 0) throw_invalid_buckets("count must be greater than zero");
  if constexpr (std::is_floating_point_v<decltype(number)>) {
    if (std::isinf(first) || std::isinf(last)) throw_invalid_buckets("lower and upper bounds must be finite");
  }
  if (first == last) throw_invalid_buckets("lower bound cannot equal upper bound");
  if (first < last ? number < first : number > first) return int64_t{0};
  return 1 + ((first < last ? number >= last : number <= last)
                  ? count
                  : count_lower_buckets(number, first, last, count));
}

// Takes a value, an array of sorted thresholds, and its type's OID.
Value find_threshold(Arguments arguments) {
  const Type type = get_element_type(static_cast<Type>(get_integer_argument(arguments[2])));
  const std::vector<Value> thresholds = get_array_argument(arguments[1], type);
  if (std::ranges::any_of(thresholds, is_null))
    throw SqlException(sqlstate::kNullValueNotAllowed, "thresholds array must not contain NULLs");
  return std::ranges::upper_bound(
             thresholds, arguments[0],
             [&](const Value& left, const Value& right) { return compare_values(left, right, type) < 0; }) -
         thresholds.begin();
}

Value take_cube_root(Arguments arguments) {
  return make_float_value(quorate_cbrt(get_float_or_nan_argument(arguments[0])));
}

Value take_cotangent(Arguments arguments) {
  const double angle = get_float_argument(arguments[0]);
  if (std::isinf(angle)) throw SqlException(sqlstate::kNumericValueOutOfRange, "input is out of range");
  return 1 / quorate_tan(angle);
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_div", 2, call_numeric<combine_decimals<divide_truncating>, divide_non_finite>},
    {"quorate_numeric_gcd", 2, call_numeric<combine_decimals<find_common_divisor>, return_nan>},
    {"quorate_numeric_lcm", 2, call_numeric<combine_decimals<find_common_multiple>, return_nan>},
    {"quorate_gcd", 2, call_strict<combine_integers<find_common_divisor>>},
    {"quorate_lcm", 2, call_strict<combine_integers<find_common_multiple>>},
    {"quorate_xor", 2, call_strict<compute_xor>},
    {"quorate_factorial", 1, call_strict<compute_factorial>},
    {"quorate_scale", 1, call_numeric<get_scale, return_null>},
    {"quorate_min_scale", 1, call_numeric<get_min_scale, return_null>},
    {"quorate_trim_scale", 1, call_numeric<trim_scale, keep_non_finite>},
    {"quorate_numeric_bucket", 4, call_strict<find_bucket<get_decimal_argument>>},
    {"quorate_float_bucket", 4, call_strict<find_bucket<get_float_argument>>},
    {"quorate_array_bucket", 3, call_strict<find_threshold>},
    {"quorate_cube_root", 1, call_strict<take_cube_root>},
    {"quorate_cot", 1, call_strict<take_cotangent>},
});

}  // namespace

std::span<const ScalarFunction> get_math_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
