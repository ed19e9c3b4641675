#include "sql/direct/key_order.h"

#include <algorithm>

namespace quorate::sql::direct {
namespace {

template <typename Number>
int compare_numbers(Number left, Number right) {
  return (left > right) - (left < right);
}

// Exact, although a double holds only some integers.
int compare_integer_with_real(int64_t integer, double real) {
  if (real < -0x1p63 || real >= 0x1p63) return real < 0 ? 1 : -1;
  const auto truncated = static_cast<int64_t>(real);
  return integer != truncated ? compare_numbers(integer, truncated)
                              : compare_numbers(static_cast<double>(integer), real);
}

int compare_ascending(const Datum& left, const Datum& right, const FieldOrder& order) {
  constexpr int kNumberRank = 1;
  static constexpr int kRanks[] = {0, kNumberRank, kNumberRank, 2, 3, kNumberRank, 0};  // By DatumType.
  const int rank = kRanks[static_cast<int>(left.type)];
  if (const int difference = rank - kRanks[static_cast<int>(right.type)]; difference != 0 || rank == 0)
    return difference;
  if (rank != kNumberRank) {
    return left.is_text() && order.compare_texts != nullptr
               ? order.compare_texts(order.collation, static_cast<int>(left.size), left.bytes,
                                     static_cast<int>(right.size), right.bytes)
               : left.get_bytes().compare(right.get_bytes());
  }
  if (left.type == DatumType::kReal) {
    return right.type == DatumType::kReal ? compare_numbers(left.real, right.real)
                                          : -compare_integer_with_real(right.integer, left.real);
  }
  return right.type == DatumType::kReal ? compare_integer_with_real(left.integer, right.real)
                                        : compare_numbers(left.integer, right.integer);
}

}  // namespace

KeyOrder::KeyOrder(std::vector<FieldOrder> field_orders, size_t key_count)
    : fields(std::move(field_orders)), record_key_field_count(std::min(key_count, fields.size())) {
  const auto is_plain = [](const FieldOrder& field) {
    return !field.is_descending && !field.is_null_large && !field.compare_texts;
  };
  plain_field_count = std::ranges::find_if_not(fields, is_plain) - fields.begin();
}

int compare_datums(const Datum& left, const Datum& right, const FieldOrder& order) {
  const int result = compare_ascending(left, right, order);
  const bool moves_null = order.is_null_large != 0 && (left.is_null() || right.is_null());
  return (order.is_descending != 0) != moves_null ? compare_numbers(0, result) : result;
}

std::optional<int> compare_record(Bytes record, std::span<const Datum> key, const KeyOrder& order) {
  RecordReader reader(record);
  if (!reader.has_whole_header()) return std::nullopt;
  for (size_t index = 0; index < key.size(); ++index) {
    if (reader.is_at_end()) fall_back("malformed record");
    Datum field;
    if (!reader.try_read_field(field)) return std::nullopt;
    if (const int result = compare_datums(field, key[index], order.fields[index]); result != 0) return result;
  }
  return 0;
}

}  // namespace quorate::sql::direct
