#include "sql/long_changes/entry_sorter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace quorate::sql {
namespace {

using direct::Bytes, direct::KeyOrder, direct::kRecordSlackBytes;

int compare_lengths(void* /*collation*/, int left_size, const void* /*left*/, int right_size,
                    const void* /*right*/) {
  return left_size - right_size;
}

// Few values, so that many records agree in their first fields.
Datum draw_datum(std::mt19937& random) {
  using std::string_view_literals::operator""sv;
  constexpr std::array<int64_t, 12> kIntegers = {INT64_MIN, -257, -256, -2,  -1,       0,
                                                 1,         2,    255,  256, 1L << 53, INT64_MAX};
  constexpr std::array kReals = {-1e300, -0x1p63, -256.5, -1.5,  -1.25,  -1.0, -0.0,
                                 0.25,   0.5,     1.0,    255.5, 0x1p63, 1e300};
  constexpr std::array kTexts = {""sv,
                                 "\0"sv,
                                 "\0\0"sv,
                                 "\0a"sv,
                                 "a"sv,
                                 "a\0"sv,
                                 "a\1"sv,
                                 "a\xff"sv,
                                 "\xff"sv,
                                 "abcdefghijklmn"sv,
                                 "abcdefghijklmnopq"sv,
                                 "abcdefghijklmnopr"sv};
  const std::string_view text = kTexts[random() % kTexts.size()];
  const std::array datums = {Datum(), make_integer_datum(kIntegers[random() % kIntegers.size()]),
                             make_real_datum(kReals[random() % kReals.size()]),
                             make_bytes_datum(DatumType::kText, text.data(), text.size()),
                             make_bytes_datum(DatumType::kBlob, text.data(), text.size())};
  return datums[random() % datums.size()];
}

// With its slack.
std::vector<uint8_t> draw_record(std::mt19937& random, size_t field_count) {
  std::vector<Datum> fields(field_count);
  std::ranges::generate(fields, [&] { return draw_datum(random); });
  std::vector<uint8_t> record(direct::bound_record_size(fields).value() + kRecordSlackBytes);
  record.resize(direct::write_record(fields, record.data()) + kRecordSlackBytes);
  return record;
}

TEST(EntrySorterTest, ReturnsEveryRecordInOrder) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::vector<FieldOrder> fields(1 + random() % 4);
    for (FieldOrder& field : fields)
      field = {.compare_texts = random() % 4 == 0 ? compare_lengths : nullptr,
               .is_descending = static_cast<int>(random() % 2)};
    const KeyOrder order(fields, fields.size());
    // The small one merges in many levels.
    EntrySorter sorter(order, seed % 2 == 0 ? 4 * kKiB : kMiB, [] {});
    std::multiset<std::vector<uint8_t>> expected;
    for (uint32_t count = seed * 150; count-- > 0;) {
      const std::vector<uint8_t> record = draw_record(random, fields.size());
      const Bytes bytes = Bytes(record).first(record.size() - kRecordSlackBytes);
      sorter.add_record(bytes);
      expected.emplace(bytes.begin(), bytes.end());
    }
    std::multiset<std::vector<uint8_t>> sorted;
    std::vector<uint8_t> previous;
    std::vector<Datum> previous_key;
    for (Bytes record = sorter.read_record(); !record.empty(); record = sorter.read_record()) {
      ASSERT_GE(direct::compare_record(record, previous_key, order).value(), 0);
      previous = *sorted.emplace(record.begin(), record.end());
      previous.resize(record.size() + kRecordSlackBytes);
      direct::unpack_record(Bytes(previous).first(record.size()), previous_key);
    }
    EXPECT_EQ(sorted, expected);
  }
}

}  // namespace
}  // namespace quorate::sql
