#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <atomic>
#include <span>
#include <vector>

#include "storage/pages/page.h"
#include "storage/pages/thread_sharded.h"

namespace quorate::storage {

// Remembers the first pages that the last transaction with each key read. A prediction is only a hint: it
// may be stale, or mix two transactions. Thread-safe.
class ReadSetPredictor {
 public:
  static constexpr size_t kMaxPageCount = 15;
  using Prediction = absl::InlinedVector<PageNumber, kMaxPageCount>;

  Prediction predict_read_set(uint64_t key) const {
    const Slot& slot = slots_[key % kSlotCount];
    Prediction prediction;
    if (slot.tag.load(std::memory_order_relaxed) != get_tag(key)) return prediction;
    for (const std::atomic<PageNumber>& page : slot.pages) {
      if (const PageNumber number = page.load(std::memory_order_relaxed)) prediction.push_back(number);
    }
    return prediction;
  }

  void record_read_set(uint64_t key, std::span<const PageNumber> read_set) {
    Slot& slot = slots_[key % kSlotCount];
    slot.tag.store(get_tag(key), std::memory_order_relaxed);
    for (size_t index = 0; index < kMaxPageCount; ++index) {
      slot.pages[index].store(index < read_set.size() ? read_set[index] : 0, std::memory_order_relaxed);
    }
  }

 private:
  struct alignas(kCacheLineBytes) Slot {
    std::atomic<uint32_t> tag;
    std::array<std::atomic<PageNumber>, kMaxPageCount> pages;
  };
  static constexpr size_t kSlotCount = 16384;

  static uint32_t get_tag(uint64_t key) { return key >> 32; }

  std::vector<Slot> slots_ = std::vector<Slot>(kSlotCount);
};

}  // namespace quorate::storage
