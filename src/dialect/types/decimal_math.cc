#include "dialect/types/decimal_math.h"

#include <fmt/format.h>
#include <mpfr.h>

#include "base/error.h"
#include "base/limits.h"
#include "base/math/portable_math.h"
#include "base/sqlstate.h"

namespace quorate::sql {
namespace {

// A result is printed with this many digits beyond its scale, and computed with twice as many, so that an
// exact result stays exact before it is rounded.
constexpr int kGuardDigits = 30;

// The functions on doubles give MPFR a narrow exponent range on their thread. This widens it while it exists.
class WideExponentScope {
 public:
  WideExponentScope() {
    mpfr_set_emin(MPFR_EMIN_DEFAULT);
    mpfr_set_emax(MPFR_EMAX_DEFAULT);
  }
  WideExponentScope(const WideExponentScope&) = delete;
  ~WideExponentScope() {
    mpfr_set_emin(min_exponent_);
    mpfr_set_emax(max_exponent_);
    mpfr_free_cache2(MPFR_FREE_LOCAL_CACHE);
  }

 private:
  mpfr_exp_t min_exponent_ = mpfr_get_emin();
  mpfr_exp_t max_exponent_ = mpfr_get_emax();
};

// A binary floating-point number. Needs a WideExponentScope.
class Real {
 public:
  // Holds `number` and `extra_digit_count` more digits.
  Real(const Decimal& number, int extra_digit_count) {
    const std::string text = number.format_text();
    mpfr_init2(value_, (std::ssize(text) + extra_digit_count) * 10 / 3 + 1);
    mpfr_set_str(value_, text.c_str(), 10, MPFR_RNDN);
  }
  Real(const Real&) = delete;
  ~Real() { mpfr_clear(value_); }

  mpfr_ptr get() { return value_; }

 private:
  mpfr_t value_;
};

// Returns the result of `compute(result, first, second)`, which has about `exponent` integer digits.
template <typename Compute>
Decimal evaluate_function(const Decimal& first, const Decimal& second, int exponent, int operand_scale,
                          Compute compute) {
  const WideExponentScope scope;
  const int scale = choose_inexact_scale(exponent, operand_scale);
  // The magnitude of one operand can amplify the other's rounding error.
  const int digit_count = std::max(exponent + scale, 0) + 2 * kGuardDigits +
                          std::max({first.count_integer_digits(), second.count_integer_digits(), 0});
  Real result(Decimal(), digit_count);
  compute(result.get(), Real(first, digit_count).get(), Real(second, digit_count).get());
  std::string text(mpfr_snprintf(nullptr, 0, "%.*Rf", scale + kGuardDigits, result.get()), '\0');
  mpfr_snprintf(text.data(), text.size() + 1, "%.*Rf", scale + kGuardDigits, result.get());
  return Decimal::convert_from_value(text).round_to_scale(scale);
}

template <auto function>
void apply_to_first(mpfr_ptr result, mpfr_ptr first, mpfr_ptr /*second*/) {
  function(result, first, MPFR_RNDN);
}

// Returns factor * ln(number) as a double.
double estimate_logarithm(const Decimal& number, const Decimal& factor = Decimal(1)) {
  check_logarithm_domain(number.get_sign());
  const WideExponentScope scope;
  Real result(Decimal(), kGuardDigits);
  mpfr_log(result.get(), Real(number, kGuardDigits).get(), MPFR_RNDN);
  mpfr_mul(result.get(), result.get(), Real(factor, kGuardDigits).get(), MPFR_RNDN);
  return mpfr_get_d(result.get(), MPFR_RNDN);
}

// The decimal exponent of a result whose natural logarithm is `logarithm`.
int get_decimal_exponent(double logarithm) {
  const double exponent = logarithm * 0.434294481903252;
  if (exponent > limits::kMaxComputedDigits) throw_numeric_overflow();
  return static_cast<int>(std::max<double>(exponent, -limits::kMaxComputedDigits));
}

// PostgreSQL's estimate of the decimal exponent of ln(number).
int estimate_logarithm_exponent(const Decimal& number) {
  check_logarithm_domain(number.get_sign());
  const Decimal distance = (number - Decimal(1)).get_magnitude();
  if (distance.is_zero()) return 0;
  if (distance <= Decimal(1).shift_point(-1)) return distance.count_integer_digits() - 1;
  return static_cast<int>(quorate_log10(std::abs(estimate_logarithm(number))));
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
  return evaluate_function(number, {}, 2 * group_exponent + 1, number.get_scale(), apply_to_first<mpfr_sqrt>);
}

Decimal compute_exponential(const Decimal& exponent) {
  const double logarithm = std::strtod(exponent.format_text().c_str(), nullptr);
  return evaluate_function(exponent, {}, get_decimal_exponent(logarithm), exponent.get_scale(),
                           apply_to_first<mpfr_exp>);
}

Decimal compute_natural_logarithm(const Decimal& number) {
  return evaluate_function(number, {}, estimate_logarithm_exponent(number), number.get_scale(),
                           apply_to_first<mpfr_log>);
}

Decimal compute_logarithm(const Decimal& base, const Decimal& number) {
  const int exponent = estimate_logarithm_exponent(number) - estimate_logarithm_exponent(base);
  if (base == Decimal(1)) throw_division_by_zero();
  return evaluate_function(number, base, exponent, std::max(base.get_scale(), number.get_scale()),
                           [](mpfr_ptr result, mpfr_ptr dividend, mpfr_ptr divisor) {
                             mpfr_log(dividend, dividend, MPFR_RNDN);
                             mpfr_log(divisor, divisor, MPFR_RNDN);
                             mpfr_div(result, dividend, divisor, MPFR_RNDN);
                           });
}

Decimal compute_power(const Decimal& base, const Decimal& exponent) {
  const bool is_integral = (exponent % Decimal(1)).is_zero();
  check_power_domain(base.get_sign(), exponent.get_sign(), is_integral);
  const int scale = std::max(base.get_scale(), exponent.get_scale());
  if (base.is_zero())
    return Decimal(exponent.is_zero() ? 1 : 0)
        .round_to_scale(choose_inexact_scale(0, is_integral ? scale : 0));
  return evaluate_function(
      base, exponent, get_decimal_exponent(estimate_logarithm(base.get_magnitude(), exponent)), scale,
      [](mpfr_ptr result, mpfr_ptr first, mpfr_ptr second) { mpfr_pow(result, first, second, MPFR_RNDN); });
}

}  // namespace quorate::sql
