#include "storage/records/number_bitmaps.h"

#include <algorithm>

namespace quorate::storage {
namespace {

constexpr char kBitmapKind = '\x02';
constexpr size_t kRecordKeyBytes = 1 + sizeof(uint64_t);
// A bitmap's key omits the last two bytes of its records' keys.
constexpr size_t kBitmapKeyBytes = kRecordKeyBytes - 2;
constexpr size_t kBitmapBitCount = 1 << 16;

std::string make_bitmap_key(std::string_view record_key) {
  return kBitmapKind + std::string(record_key.substr(1, kBitmapKeyBytes - 1));
}

}  // namespace

bool BitPosition::is_set(std::string_view bitmap) const {
  return bit_index / 8 < bitmap.size() && (bitmap[bit_index / 8] >> bit_index % 8 & 1) != 0;
}

void BitPosition::assign_bit(std::string& bitmap, bool is_set) const {
  bitmap.resize(std::max(bitmap.size(), bit_index / 8 + 1));
  const int mask = 1 << bit_index % 8;
  char& byte = bitmap[bit_index / 8];
  byte = static_cast<char>(is_set ? byte | mask : byte & ~mask);
}

std::optional<BitPosition> find_bit_position(std::string_view key) {
  if (key.size() != kRecordKeyBytes || key[0] != kNumberSetKind) return std::nullopt;
  const auto get_byte = [&](size_t index) { return size_t{static_cast<uint8_t>(key[index])}; };
  return BitPosition{make_bitmap_key(key), get_byte(kBitmapKeyBytes) << 8 | get_byte(kBitmapKeyBytes + 1)};
}

std::pair<std::string, std::string> find_bitmap_range(std::string_view begin, std::string_view end) {
  const auto map_bound = [](std::string_view key) {
    if (key.starts_with(kNumberSetKind)) return make_bitmap_key(key);
    return std::string(1, key < std::string_view(&kNumberSetKind, 1) ? kBitmapKind : kBitmapKind + 1);
  };
  return {map_bound(begin), end.starts_with(kNumberSetKind) ? map_bound(end) + '\0' : map_bound(end)};
}

void append_bitmap_records(std::string_view bitmap_key, std::string_view bitmap, std::string_view begin,
                           std::string_view end, size_t max_count, std::vector<Record>& records) {
  std::string key = kNumberSetKind + std::string(bitmap_key.substr(1)) + std::string(2, '\0');
  const std::optional<BitPosition> first = find_bit_position(begin.substr(0, kRecordKeyBytes));
  for (BitPosition position{{}, first && first->bitmap_key == bitmap_key ? first->bit_index : 0};
       position.bit_index < std::min(8 * bitmap.size(), kBitmapBitCount) && records.size() < max_count;
       ++position.bit_index) {
    if (!position.is_set(bitmap)) continue;
    key[key.size() - 2] = static_cast<char>(position.bit_index >> 8);
    key[key.size() - 1] = static_cast<char>(position.bit_index);
    if (key >= begin && key < end) records.push_back({key, ""});
  }
}

}  // namespace quorate::storage
