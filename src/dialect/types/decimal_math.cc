#include "dialect/types/decimal_math.h"

#include <boost/multiprecision/cpp_dec_float.hpp>

#include "base/error.h"
#include "base/limits.h"
#include "base/math/portable_math.h"
#include "base/sqlstate.h"

namespace quorate::sql {
namespace {

using Real =
    boost::multiprecision::number<boost::multiprecision::cpp_dec_float<100>, boost::multiprecision::et_off>;

// Fewer than a Real has, so that an exact result stays exact before it is rounded to its scale.
constexpr int kCorrectDigits = 80;

Real convert_to_real(const Decimal& number) {
  return Real(number.format_text());
}

Decimal round_result(const Real& result, int exponent, int operand_scale) {
  const int scale = choose_inexact_scale(exponent, operand_scale);
  if (result.is_zero() || result.backend().order() < -scale - 2) return Decimal().round_to_scale(scale);
  return Decimal::convert_from_value(result.str(kCorrectDigits, std::ios::scientific)).round_to_scale(scale);
}

Decimal round_exponential(const Real& exponent, int operand_scale) {
  const double decimal_exponent = exponent.convert_to<double>() * 0.434294481903252;
  if (decimal_exponent > limits::kMaxComputedDigits) throw_numeric_overflow();
  if (decimal_exponent < -limits::kMaxComputedDigits)
    return round_result(0, -limits::kMaxComputedDigits, operand_scale);
  return round_result(exp(exponent), static_cast<int>(decimal_exponent), operand_scale);
}

// PostgreSQL's estimate of the decimal exponent of `logarithm`, which is that of `number`.
int estimate_logarithm_exponent(const Decimal& number, const Real& logarithm) {
  const Decimal distance = (number - Decimal(1)).get_magnitude();
  if (distance.is_zero()) return 0;
  if (distance <= Decimal(1).shift_point(-1)) return distance.count_integer_digits() - 1;
  return static_cast<int>(quorate_log10(std::abs(logarithm.convert_to<double>())));
}

Real compute_real_logarithm(const Decimal& number) {
  check_logarithm_domain(number.get_sign());
  const Decimal distance = number - Decimal(1);
  if (distance.count_integer_digits() > -kCorrectDigits / 2) return log(convert_to_real(number));
  // A Real would lose the digits of a number this near to 1.
  const Real term = convert_to_real(distance);
  return term - term * term / 2;
}

}  // namespace

void check_square_root_domain(double sign) {
  if (sign < 0)
    throw SqlException(sqlstate::kInvalidArgumentForPowerFunction,
                       "cannot take square root of a negative number");
}

void check_logarithm_domain(double sign) {
  if (sign > 0) return;
  throw SqlException(
      sqlstate::kInvalidArgumentForLogarithm,
      sign == 0 ? "cannot take logarithm of zero" : "cannot take logarithm of a negative number");
}

void check_power_domain(double base_sign, double exponent_sign, bool is_exponent_integral) {
  if (base_sign == 0 && exponent_sign < 0)
    throw SqlException(sqlstate::kInvalidArgumentForPowerFunction,
                       "zero raised to a negative power is undefined");
  if (base_sign < 0 && !is_exponent_integral) {
    throw SqlException(sqlstate::kInvalidArgumentForPowerFunction,
                       "a negative number raised to a non-integer power yields a complex result");
  }
}

Decimal compute_square_root(const Decimal& number) {
  check_square_root_domain(number.get_sign());
  const int group_exponent = number.is_zero() ? 0 : (number.count_integer_digits() - 1) >> 2;
  return round_result(sqrt(convert_to_real(number)), 2 * group_exponent + 1, number.get_scale());
}

Decimal compute_exponential(const Decimal& exponent) {
  return round_exponential(convert_to_real(exponent), exponent.get_scale());
}

Decimal compute_natural_logarithm(const Decimal& number) {
  const Real logarithm = compute_real_logarithm(number);
  return round_result(logarithm, estimate_logarithm_exponent(number, logarithm), number.get_scale());
}

Decimal compute_logarithm(const Decimal& base, const Decimal& number) {
  const Real divisor = compute_real_logarithm(base);
  const Real dividend = compute_real_logarithm(number);
  if (divisor.is_zero()) throw_division_by_zero();
  return round_result(
      dividend / divisor,
      estimate_logarithm_exponent(number, dividend) - estimate_logarithm_exponent(base, divisor),
      std::max(base.get_scale(), number.get_scale()));
}

Decimal compute_power(const Decimal& base, const Decimal& exponent) {
  const bool is_integral = (exponent % Decimal(1)).is_zero();
  check_power_domain(base.get_sign(), exponent.get_sign(), is_integral);
  const int scale = std::max(base.get_scale(), exponent.get_scale());
  if (base.is_zero()) return round_result(exponent.is_zero() ? 1 : 0, 0, is_integral ? scale : 0);
  const Decimal magnitude =
      round_exponential(compute_real_logarithm(base.get_magnitude()) * convert_to_real(exponent), scale);
  return base.get_sign() < 0 && !(exponent % Decimal(2)).is_zero() ? -magnitude : magnitude;
}

}  // namespace quorate::sql
