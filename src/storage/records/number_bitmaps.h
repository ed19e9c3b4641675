// Committed jobs are records without a value, whose numbers are nearly consecutive. RocksDB holds them as
// bitmaps, which compress to almost nothing, in place of one key each.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/records/record.h"

namespace quorate::storage {

// A record's bit. The bitmaps have the order of their records, and sort before the keys of all records.
struct BitPosition {
  std::string bitmap_key;
  size_t bit_index = 0;

  // `bitmap` may be empty.
  bool is_set(std::string_view bitmap) const;
  void assign_bit(std::string& bitmap, bool is_set) const;
};

// Returns nullopt unless `key` is kNumberSetKind and a big-endian 64-bit number.
std::optional<BitPosition> find_bit_position(std::string_view key);

// The keys of the bitmaps that may have a record with `begin` <= key < `end`, as such a range.
std::pair<std::string, std::string> find_bitmap_range(std::string_view begin, std::string_view end);

// Appends the bitmap's records within that range, until `records` has `max_count`.
void append_bitmap_records(std::string_view bitmap_key, std::string_view bitmap, std::string_view begin,
                           std::string_view end, size_t max_count, std::vector<Record>& records);

}  // namespace quorate::storage
