// The byte limit of one scan of records, without which a page of large records could exhaust the memory.
#pragma once

#include <span>

#include "base/types.h"
#include "storage/records/record.h"

namespace quorate::storage {

// A scan ends with the record that takes its values to this size.
constexpr size_t kMaxScanPageBytes = 1 * kMiB;

inline size_t count_value_bytes(std::span<const Record> records) {
  size_t byte_count = 0;
  for (const Record& record : records) byte_count += record.value.size();
  return byte_count;
}

// Whether a scan for `max_count` records has stopped at a limit, so that more may follow `records`.
inline bool is_scan_page_full(std::span<const Record> records, size_t max_count) {
  return records.size() >= max_count || count_value_bytes(records) >= kMaxScanPageBytes;
}

}  // namespace quorate::storage
