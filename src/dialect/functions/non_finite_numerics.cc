#include "dialect/functions/non_finite_numerics.h"

#include "base/math/portable_math.h"
#include "dialect/types/decimal_math.h"

namespace quorate::sql {

double get_representative(const Value& argument) {
  if (const std::optional<double> real = find_non_finite(argument)) return *real;
  const Decimal number = Decimal::convert_from_value(argument);
  const Decimal magnitude = number.get_magnitude();
  const Decimal remainder = magnitude % Decimal(2);
  return number.get_sign() * (magnitude < Decimal(1)    ? 0.5
                              : magnitude == Decimal(1) ? 1
                              : remainder.is_zero()     ? 2
                              : remainder == Decimal(1) ? 3
                                                        : 1.5);
}

Value format_non_finite_result(double result) {
  return std::isfinite(result) ? std::to_string(static_cast<int>(result)) : format_non_finite(result);
}

Value keep_non_finite(Arguments arguments) {
  return format_non_finite_result(get_representative(arguments[0]));
}

Value return_nan(Arguments /*arguments*/) {
  return kNanText;
}

Value return_null(Arguments /*arguments*/) {
  return {};
}

Value divide_non_finite(Arguments arguments) {
  if (get_representative(arguments[1]) == 0 && !std::isnan(get_representative(arguments[0])))
    throw_division_by_zero();
  return apply_to_representatives<std::divides{}>(arguments);
}

Value take_non_finite_modulo(Arguments arguments) {
  return divide_non_finite(arguments) == Value("0")
             ? Value(Decimal::convert_from_value(arguments[0]).format_text())
             : Value(kNanText);
}

Value take_non_finite_sign(Arguments arguments) {
  const double real = get_representative(arguments[0]);
  return format_non_finite_result(std::isnan(real) ? real : std::copysign(1, real));
}

Value take_non_finite_root(Arguments arguments) {
  check_square_root_domain(get_representative(arguments[0]));
  return keep_non_finite(arguments);
}

// Takes an optional base, and a number.
Value take_non_finite_logarithm(Arguments arguments) {
  const double base = arguments.size() > 1 ? get_representative(arguments.front()) : 2;
  const double number = get_representative(arguments.back());
  if (std::isnan(base) || std::isnan(number)) return kNanText;
  check_logarithm_domain(std::min(base, number));
  return format_non_finite_result(std::isinf(base) ? number / base : number);
}

Value raise_non_finite(Arguments arguments) {
  const double base = get_representative(arguments[0]);
  const double exponent = get_representative(arguments[1]);
  if (!std::isnan(base) && !std::isnan(exponent))
    check_power_domain(base, exponent, std::floor(exponent) == exponent);
  return format_non_finite_result(quorate_pow(base, exponent));
}

}  // namespace quorate::sql
