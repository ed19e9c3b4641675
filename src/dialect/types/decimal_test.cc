#include "dialect/types/decimal.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace quorate::sql {
namespace {

TEST(DecimalTest, DoubleConvertsAsItsFirst15DigitsDo) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 200'000; ++round) {
    const auto coefficient = static_cast<int64_t>(random()) >> (random() % 64);
    double real = std::stod(fmt::format("{}e-{}", coefficient, random() % 24));
    if (round % 4 == 0) real = std::nextafter(real, round % 8 == 0 ? HUGE_VAL : -HUGE_VAL);
    const Decimal expected = Decimal::parse_text(fmt::format("{:.15g}", real)).value();
    ASSERT_EQ(Decimal::convert_from_value(real).format_text(), expected.format_text()) << real;
  }
}

TEST(DecimalTest, TextKeepsItsDigitsAndGainsPadding) {
  for (const auto& [text, min_scale, expected] : {std::tuple("0", 0, "0"),
                                                  {"-0.00", 1, "0.00"},
                                                  {"-.5", 3, "-0.500"},
                                                  {"7.", 2, "7.00"},
                                                  {"-0.007", 0, "-0.007"},
                                                  {"00120.50", 2, "120.50"},
                                                  {"999999999999999999", 1, "999999999999999999.0"},
                                                  {"-18446744073709551615", 0, "-18446744073709551615"},
                                                  {"1844674407370955161.6", 2, "1844674407370955161.60"}}) {
    EXPECT_EQ(Decimal::convert_from_value(std::string(text)).format_text(min_scale), expected);
  }
  for (const char* text : {"", "-", ".", "1.2.3", "--1", "1-"})
    EXPECT_ANY_THROW(Decimal::convert_from_value(std::string(text))) << text;
}

// A factor of 10^30 takes the operands past one word, and changes no digit of a result.
TEST(DecimalTest, ShortOperandsGiveTheResultsOfLongOnes) {
  std::mt19937_64 random(1);
  const auto make_operand = [&] {
    return Decimal(static_cast<int64_t>(random()) >> (random() % 64))
        .shift_point(-static_cast<int>(random() % 21));
  };
  const Decimal factor = Decimal(1).shift_point(30);
  for (int round = 0; round < 100'000; ++round) {
    const Decimal left = make_operand();
    const Decimal right = make_operand();
    SCOPED_TRACE(left.format_text() + " and " + right.format_text());
    ASSERT_EQ((left + right) * factor, left * factor + right * factor);
    ASSERT_EQ((left - right) * factor, left * factor - right * factor);
    ASSERT_EQ(left * right * factor, left * factor * right);
    ASSERT_EQ(left < right, left * factor < right * factor);
    const auto rounding = static_cast<Decimal::Rounding>(round % 4);
    const int scale = static_cast<int>(random() % 22) - 2;
    ASSERT_EQ(left.round_to_scale(scale, rounding) * factor,
              (left * factor).round_to_scale(scale - 30, rounding));
    ASSERT_EQ(Decimal::convert_from_value(left.convert_to_value()), left);
    if (right.is_zero()) continue;
    const Decimal quotient = left / right;
    ASSERT_EQ(
        quotient,
        (left * factor * factor * factor / right).shift_point(-90).round_to_scale(quotient.get_scale()));
  }
}

TEST(DecimalTest, AdditionInPlaceCarriesPastOneWord) {
  Decimal total = Decimal::parse_text("184467440737095516.15").value();
  for (const char* term : {"0.01", "0.005", "-184467440737095517"})
    total += Decimal::parse_text(term).value();
  EXPECT_EQ(total.format_text(), "-0.835");
}

}  // namespace
}  // namespace quorate::sql
