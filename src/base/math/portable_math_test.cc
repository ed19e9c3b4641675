#include "base/math/portable_math.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <random>

namespace quorate {
namespace {

using Limits = std::numeric_limits<double>;

constexpr int kSampleCount = 20'000;
// Both this and a libm may be two units in the last place from the exact result.
constexpr int64_t kMaxUlpDistance = 4;
constexpr auto kSpecialValues =
    std::to_array({0.0, 0.5, 1.0, 2.0, 3.0, 22.0, 709.9, 710.5, 745.0, 1e22, Limits::denorm_min(),
                   Limits::min(), Limits::max(), Limits::infinity(), Limits::quiet_NaN()});

struct UnaryFunction {
  const char* name;
  double (*portable)(double);
  double (*host)(double);
};

constexpr auto kUnaryFunctions = std::to_array<UnaryFunction>({
    {"exp", quorate_exp, std::exp},
    {"log", quorate_log, std::log},
    {"log2", quorate_log2, std::log2},
    {"log10", quorate_log10, std::log10},
    {"sin", quorate_sin, std::sin},
    {"cos", quorate_cos, std::cos},
    {"tan", quorate_tan, std::tan},
    {"asin", quorate_asin, std::asin},
    {"acos", quorate_acos, std::acos},
    {"atan", quorate_atan, std::atan},
    {"sinh", quorate_sinh, std::sinh},
    {"cosh", quorate_cosh, std::cosh},
    {"tanh", quorate_tanh, std::tanh},
    {"asinh", quorate_asinh, std::asinh},
    {"acosh", quorate_acosh, std::acosh},
    {"atanh", quorate_atanh, std::atanh},
});

std::vector<double> list_special_values() {
  std::vector<double> values;
  for (const double value : kSpecialValues) values.insert(values.end(), {value, -value});
  return values;
}

bool is_near(double actual, double expected) {
  if (std::isnan(expected)) return std::isnan(actual);
  if (std::signbit(actual) != std::signbit(expected)) return false;
  if (std::isinf(actual) || std::isinf(expected)) return actual == expected;
  return std::abs(std::bit_cast<int64_t>(actual) - std::bit_cast<int64_t>(expected)) <= kMaxUlpDistance;
}

TEST(PortableMathTest, UnaryFunctionsAreNearTheHostsOverTheWholeRange) {
  std::vector<double> arguments = list_special_values();
  std::mt19937_64 random(1);
  for (int sample = 0; sample < kSampleCount; ++sample) {
    const int max_exponent = sample % 4 == 0 ? 64 : 4;
    const double fraction = std::uniform_real_distribution(-1.0, 1.0)(random);
    arguments.push_back(
        std::ldexp(fraction, std::uniform_int_distribution(-max_exponent, max_exponent)(random)));
  }
  for (const auto& [name, portable, host] : kUnaryFunctions) {
    for (const double x : arguments) ASSERT_PRED2(is_near, portable(x), host(x)) << name << " of " << x;
  }
}

TEST(PortableMathTest, BinaryFunctionsTreatSpecialValuesAsC) {
  for (const double left : list_special_values()) {
    for (const double right : list_special_values()) {
      EXPECT_PRED2(is_near, quorate_pow(left, right), std::pow(left, right)) << left << ", " << right;
      EXPECT_PRED2(is_near, quorate_atan2(left, right), std::atan2(left, right)) << left << ", " << right;
    }
  }
}

TEST(PortableMathTest, ExactResultsAreExact) {
  double power_of_ten = 1;
  for (int exponent = 0; exponent <= 22; ++exponent, power_of_ten *= 10) {
    EXPECT_EQ(quorate_pow(10, exponent), power_of_ten);
    EXPECT_EQ(quorate_log10(power_of_ten), exponent);
  }
  EXPECT_EQ(quorate_pow(2, -1074), Limits::denorm_min());
  EXPECT_EQ(quorate_pow(2, -1075), 0);
  EXPECT_EQ(quorate_log2(0x1p-1074), -1074);
}

}  // namespace
}  // namespace quorate
