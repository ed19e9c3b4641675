// The functions of portable_math.h that follow fdlibm. The order of the operations defines their results.
//
// Copyright (C) 1993 by Sun Microsystems, Inc. All rights reserved. Developed at SunPro, a Sun Microsystems,
// Inc. business. Permission to use, copy, modify, and distribute this software is freely granted, provided
// that this notice is preserved.
#include <cmath>
#include <limits>
#include <numbers>

#include "base/math/portable_math.h"

namespace {

constexpr double kNotANumber = std::numeric_limits<double>::quiet_NaN();
// ln(2) and log10(2) as sums, whose first terms have exact products with an exponent.
constexpr double kLn2High = 6.93147180369123816490e-01;
constexpr double kLn2Low = 1.90821492927058770002e-10;
constexpr double kLog10Of2High = 3.01029995663611771306e-01;
constexpr double kLog10Of2Low = 3.69423907715893078616e-13;
// From here on, exp(-x) is negligible beside exp(x).
constexpr double kLargeExponent = 22;
// Past the first, x * x + 1 rounds to x * x. Below the second, it rounds to 1.
constexpr double kLargeArgument = 0x1p28;
constexpr double kSmallArgument = 0x1p-28;

// exp(x) - 1, for |x| from 2^-54 to 44.
double compute_expm1(double x) {
  int power = 0;  // x is reduced by this multiple of ln(2).
  double correction = 0;
  if (std::abs(x) >= 0x1.62e43p-2) {
    power = static_cast<int>(std::numbers::log2e * x + std::copysign(0.5, x));
    const double high = x - power * kLn2High;
    const double low = power * kLn2Low;
    x = high - low;
    correction = (high - x) - low;
  }
  const double half = 0.5 * x;
  const double z = x * half;
  const double series = (1 + z * -3.33333333333331316428e-02) +
                        z * z * (1.58730158725481460165e-03 + z * -7.93650757867487942473e-05) +
                        z * z * (z * z) * (4.00821782732936239552e-06 + z * -2.01099218183624371326e-07);
  const double t = 3 - series * half;
  double error = z * ((series - t) / (6 - x * t));
  if (power == 0) return x - (x * error - z);
  error = x * (error - correction) - correction - z;
  if (power == -1) return 0.5 * (x - error) - 0.5;
  if (power == 1) return x < -0.25 ? -2 * (error - (x + 0.5)) : 1 + 2 * (x - error);
  if (power <= -2 || power > 56) return std::ldexp(1 - (error - x), power) - 1;
  const double scaled_one = std::ldexp(1.0, -power);
  return std::ldexp(power < 20 ? (1 - scaled_one) - (error - x) : x - (error + scaled_one) + 1, power);
}

// log(1 + x), for finite x of at least 2^-29.
double compute_log1p(double x) {
  int power = 0;  // 1 + x is (1 + fraction) * 2^power.
  double fraction = x;
  double correction = 0;
  if (x >= 0x1.a827ap-2) {
    const double sum = x < 0x1p53 ? 1 + x : x;
    power = std::ilogb(sum);
    if (x < 0x1p53) correction = (power > 0 ? 1 - (sum - x) : x - (sum - 1)) / sum;
    if (std::ldexp(sum, -power) >= 0x1.6a09ep0) ++power;
    fraction = std::ldexp(sum, -power) - 1;
  }
  const double half_square = 0.5 * fraction * fraction;
  const double s = fraction / (2 + fraction);
  const double z = s * s;
  const double z2 = z * z;
  const double series = z * 6.666666666666735130e-01 +
                        z2 * (3.999999999940941908e-01 + z * 2.857142874366239149e-01) +
                        z2 * z2 * (2.222219843214978396e-01 + z * 1.818357216161805012e-01) +
                        z2 * z2 * z2 * (1.531383769920937332e-01 + z * 1.479819860511658591e-01);
  if (power == 0) return fraction - (half_square - s * (half_square + series));
  return power * kLn2High -
         ((half_square - (s * (half_square + series) + (power * kLn2Low + correction))) - fraction);
}

// exp(x) / 2, which is finite a little longer than exp(x).
double compute_half_exponential(double x) {
  if (x < 0x1.62e42p9) return 0.5 * quorate_exp(x);
  const double root = quorate_exp(0.5 * x);
  return 0.5 * root * root;
}

}  // namespace

double quorate_log10(double x) {
  if (x <= 0 || !std::isfinite(x)) return quorate_log(x);
  int power = std::ilogb(x);
  if (power < 0) ++power;
  return power * kLog10Of2Low + std::numbers::log10e * quorate_log(std::ldexp(x, -power)) +
         power * kLog10Of2High;
}

double quorate_sinh(double x) {
  const double magnitude = std::abs(x);
  if (magnitude < kSmallArgument || std::isnan(x)) return x;
  if (magnitude >= kLargeExponent) return std::copysign(compute_half_exponential(magnitude), x);
  const double t = compute_expm1(magnitude);
  return std::copysign(0.5, x) * (magnitude < 1 ? 2 * t - t * t / (t + 1) : t + t / (t + 1));
}

double quorate_cosh(double x) {
  const double magnitude = std::abs(x);
  if (magnitude < 0x1p-54) return 1;
  if (magnitude >= kLargeExponent) return compute_half_exponential(magnitude);
  if (magnitude < 0x1.62e43p-2) {
    const double t = compute_expm1(magnitude);
    return 1 + t * t / (2 * (1 + t));
  }
  const double exponential = quorate_exp(magnitude);
  return 0.5 * exponential + 0.5 / exponential;
}

double quorate_tanh(double x) {
  const double magnitude = std::abs(x);
  if (magnitude < 0x1p-55 || std::isnan(x)) return x;
  if (magnitude >= kLargeExponent) return std::copysign(1.0, x);
  if (magnitude >= 1) return std::copysign(1 - 2 / (compute_expm1(2 * magnitude) + 2), x);
  const double t = compute_expm1(-2 * magnitude);
  return std::copysign(t / (t + 2), x);
}

double quorate_asinh(double x) {
  const double magnitude = std::abs(x);
  if (magnitude < kSmallArgument || std::isnan(x)) return x;
  if (magnitude > kLargeArgument) return std::copysign(quorate_log(magnitude) + std::numbers::ln2, x);
  const double root = std::sqrt(x * x + 1);
  return std::copysign(magnitude > 2 ? quorate_log(2 * magnitude + 1 / (root + magnitude))
                                     : compute_log1p(magnitude + x * x / (1 + root)),
                       x);
}

double quorate_acosh(double x) {
  if (x < 1 || std::isnan(x)) return kNotANumber;
  if (x == 1) return 0;
  if (x >= kLargeArgument) return quorate_log(x) + std::numbers::ln2;
  if (x > 2) return quorate_log(2 * x - 1 / (x + std::sqrt(x * x - 1)));
  const double t = x - 1;
  return compute_log1p(t + std::sqrt(2 * t + t * t));
}

double quorate_atanh(double x) {
  const double magnitude = std::abs(x);
  if (magnitude < kSmallArgument || std::isnan(x)) return x;
  if (magnitude > 1) return kNotANumber;
  if (magnitude == 1) return x * std::numeric_limits<double>::infinity();
  const double t = 2 * magnitude;
  return std::copysign(
      0.5 * compute_log1p(magnitude < 0.5 ? t + t * magnitude / (1 - magnitude) : t / (1 - magnitude)), x);
}
