#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace quorate {

enum class Priority : uint8_t { kHigh, kNormal, kLow };
constexpr size_t kPriorityCount = 3;

// Under overload, the priorities share every scarce resource in these proportions.
constexpr int get_weight(Priority priority) {
  return std::array{8, 4, 1}[static_cast<size_t>(priority)];
}

}  // namespace quorate
