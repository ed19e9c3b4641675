#pragma once

#include <limits>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/cpu/cache_prefetch.h"
#include "base/types.h"

namespace quorate::storage {

// One version of a record in a WriteBuffer. The key and the value follow it in memory. Immutable.
struct BufferedWrite {
  static constexpr uint32_t kDeletion = std::numeric_limits<uint32_t>::max();

  Index index;                              // See also WriteSegment::get_min_index.
  const BufferedWrite* previous = nullptr;  // The preceding write to the key in the same segment.
  uint32_t key_bytes = 0;
  uint32_t value_bytes = 0;  // Or kDeletion.

  std::string_view get_key() const { return {reinterpret_cast<const char*>(this + 1), key_bytes}; }
  std::optional<std::string_view> get_value() const {
    if (value_bytes == kDeletion) return std::nullopt;
    return std::string_view(get_key().end(), value_bytes);
  }
};

// Returns the last of `writes` to each key, in key order.
std::vector<const BufferedWrite*> sort_last_writes(std::span<const BufferedWrite* const> writes);

// Call before reading writes[position] in a pass over writes that are scattered in memory.
inline void prefetch_later_write(std::span<const BufferedWrite* const> writes, size_t position) {
  constexpr size_t kDistance = 8;
  if (position + kDistance >= writes.size()) return;
  const auto* bytes = reinterpret_cast<const char*>(writes[position + kDistance]);
  for (const size_t offset : {0, 64, 128}) prefetch_line(bytes + offset);
}

}  // namespace quorate::storage
