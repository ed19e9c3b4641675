#pragma once

#include <array>

#include "base/cpu/cache_prefetch.h"
#include "storage/pages/page.h"

namespace quorate::storage {

// Pages that a thread loads into its CPU's cache while it executes. A core has room for few outstanding
// misses, so prefetching a whole page at once would stall it. The pages need not stay allocated.
class PagePrefetchQueue {
 public:
  static PagePrefetchQueue& get_local() {
    constinit thread_local PagePrefetchQueue queue;
    return queue;
  }

  // Drops the oldest page if the queue is full.
  void push_page(const void* page) {
    if (end_ - next_ > (kCapacity - 1) * kStepsPerPage) next_ = end_ - (kCapacity - 1) * kStepsPerPage;
    pages_[end_ / kStepsPerPage % kCapacity] = static_cast<const char*>(page);
    end_ += kStepsPerPage;
  }

  // Call about every 300 ns.
  void prefetch_step() {
    if (next_ == end_) return;
    const char* const bytes = pages_[next_ / kStepsPerPage % kCapacity] + next_ % kStepsPerPage * kStepBytes;
    ++next_;
    prefetch_transient_block<kStepBytes>(bytes);
  }
  void prefetch_all() {
    while (next_ != end_) prefetch_step();
  }

 private:
  static constexpr size_t kCapacity = 16;
  static constexpr size_t kStepsPerPage = 4;
  static constexpr size_t kStepBytes = kPageBytes / kStepsPerPage;

  std::array<const char*, kCapacity> pages_{};
  // These count steps.
  size_t next_ = 0;
  size_t end_ = 0;
};

}  // namespace quorate::storage
