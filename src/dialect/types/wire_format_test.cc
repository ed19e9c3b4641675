#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <random>

#include "dialect/test_support.h"
#include "dialect/types/decimal.h"

namespace quorate::sql {
namespace {

using enum Type;

TEST(WireFormatTest, MatchesPostgresFormats) {
  struct Case {
    Type type;
    std::string input;
    std::string text;
    std::string hexadecimal;
  };
  const std::initializer_list<Case> cases = {
      {kBoolean, " TRUE ", "t", "01"},
      {kInt2, "-2", "-2", "fffe"},
      {kInt8, "+9223372036854775807", "9223372036854775807", "7fffffffffffffff"},
      {kFloat8, "-inf", "-Infinity", "fff0000000000000"},
      {kFloat8, "0.1", "0.1", "3fb999999999999a"},
      {kNumeric, "-12345.678", "-12345.678", "0003000140000003000109291a7c"},
      {kNumeric, "1e-5", "0.00001", "0001fffe0000000503e8"},
      {kNumeric, "10000", "10000", "00010001000000000001"},
      {kNumeric, "0", "0", "0000000000000000"},
      {kBytea, "a\\000\\\\", "\\x61005c", "61005c"},
      {kDate, "1969-12-31T23:00:00.000-05:00", "1969-12-31", "ffffd532"},
      {kDate, "2026-04-15 -04", "2026-04-15", "00002581"},
      {kTimestamp, "1999-12-31 23:59:59.25-04", "1999-12-31 23:59:59.25", "fffffffffff48e50"},
      {kTimestampTz, "2000-01-01T05:30:01+0530", "2000-01-01 00:00:01+00", "00000000000f4240"},
      {kUuid, "{A0EEBC999C0B4EF8BB6D6BB9BD380A11}", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
       "a0eebc999c0b4ef8bb6d6bb9bd380a11"},
      {kJsonb, "[1]", "[1]", "015b315d"},
      {kTextArray, "{a b , NULL}", "{\"a b\",NULL}",
       "000000010000000100000019000000020000000100000003612062ffffffff"},
  };
  for (const auto& [type, input, expected_text, hexadecimal] : cases) {
    const Value value = decode_text_value(input, type);
    std::string text;
    append_text_value(text, value, type);
    EXPECT_EQ(text, expected_text);
    std::string bytes;
    append_binary_value(bytes, value, type);
    EXPECT_EQ(boost::algorithm::hex_lower(bytes), hexadecimal) << input;
    EXPECT_EQ(decode_binary_value(bytes, type), value) << input;
  }
}

TEST(WireFormatTest, RefusesValuesThatDoNotFit) {
  const std::initializer_list<std::tuple<Type, std::string, std::string>> cases = {
      {kInt8, "", "22P02"},
      {kInt8, "1,000", "22P02"},
      {kInt8, "9223372036854775808", "22003"},
      {kInt2, "32768", "22003"},

      {kFloat8, "1e999", "22003"},
      {kNumeric, "1.2.3", "22P02"},
      {kDate, "the first", "22007"},
      {kDate, "2023-02-29", "22008"},
      {kTimestamp, "2024-01-01 24:00:01", "22008"},
      {kTimestampTz, "2024-01-01 10:00 XYZ", "22007"},
      {kUuid, "a0eebc99", "22P02"},
      {kBytea, "\\x0", "22P02"},
      {kText, std::string("a\0b", 3), "22021"},
      {kText, "\xED\xA0\x80", "22021"},
      {kInt8Array, "{{1}}", "0A000"},
      {kJson, std::string(100'000, '['), "54000"},
  };
  for (const auto& entry : cases) {
    const auto& [type, input, sqlstate] = entry;
    EXPECT_EQ(catch_error([&] { decode_text_value(std::get<1>(entry), std::get<0>(entry)); }).sqlstate,
              sqlstate)
        << input;
  }
  EXPECT_EQ(catch_error([] { decode_binary_value("123", kInt2); }).sqlstate, "22P03");
}

TEST(WireFormatTest, StoredTimestampsSortInTimeOrder) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    const auto time_us =
        static_cast<int64_t>(random() % 100'000'000'000) * 1'000'000 - 50'000'000'000'000'000;
    const auto later_us = time_us + 1 + static_cast<int64_t>(random() >> (20 + random() % 44));
    ASSERT_LT(format_timestamp(time_us), format_timestamp(later_us));
  }
}

TEST(DecimalTest, AgreesWithIntegerArithmeticOnCents) {
  std::mt19937_64 random(1);
  const auto draw_cents = [&] { return static_cast<int64_t>(random() >> (15 + random() % 48)) - 1000; };
  const auto store_cents = [](int64_t cents) {
    return Decimal::convert_from_value(decode_text_value(std::to_string(cents) + "e-2", kNumeric));
  };
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    const int64_t left = draw_cents();
    const int64_t right = draw_cents() | 1;
    ASSERT_EQ(((store_cents(left) - store_cents(right)) * Decimal(100)).get_integer(), left - right);
    ASSERT_EQ((store_cents(left) % store_cents(right) * Decimal(100)).get_integer(), left % right);
    ASSERT_EQ((store_cents(left) * store_cents(right) / store_cents(right) * Decimal(100)).get_integer(),
              left);
  }
}

}  // namespace
}  // namespace quorate::sql
