// Loading a transaction's pages into the CPU's caches while it does other work. Transactions with the same
// locality key tend to use the same leaves, which have left those caches by the time that the next one runs.
#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "storage/pages/page_cache.h"

namespace quorate::storage {

// For each locality key, where the pages that its last transaction copied are in memory. A prediction is only
// a hint: it may be stale, or mix two transactions, and its addresses are never dereferenced. Thread-safe.
class PagePredictions {
 private:
  friend class PagePrefetcher;

  static constexpr size_t kMaxPageCount = 10;
  static constexpr size_t kSlotCount = 8192;

  struct alignas(kCacheLineBytes) Slot {
    std::atomic<uint32_t> tag;
    std::atomic<uint32_t> page_count;
    std::array<std::atomic<PageNumber>, kMaxPageCount> numbers;
    std::array<std::atomic<const PageBytes*>, kMaxPageCount> buffers;
  };

  std::vector<Slot> slots_ = std::vector<Slot>(kSlotCount);
};

// Follows one prediction, and makes the next. Not thread-safe.
class PagePrefetcher {
 public:
  // Without a `locality_key` it does nothing.
  PagePrefetcher(PagePredictions& predictions, const PageCache& cache, std::optional<uint64_t> locality_key);

  // Call once, a little after the construction, which has started to load the prediction.
  void start();
  // Call at each page access. The CPU has room for few loads at once, so they are spread over the
  // transaction.
  void advance() {
    if (next_line_ < end_line_) prefetch_lines(kLinesPerAccess);
  }

  // Records that page `number` has been copied from or to `buffer`.
  void record_copy(PageNumber number, const PageBytes* buffer);
  void store_prediction();

 private:
  static constexpr size_t kLinesPerPage = kPageBytes / kCacheLineBytes;
  static constexpr size_t kLinesPerAccess = kLinesPerPage / 2;

  struct Page {
    PageNumber number;
    const PageBytes* buffer;
  };
  using Pages = std::array<Page, PagePredictions::kMaxPageCount>;

  void prefetch_lines(size_t line_count);

  const PageCache& cache_;
  PagePredictions::Slot* slot_ = nullptr;
  uint32_t tag_ = 0;

  Pages predicted_pages_;
  size_t next_line_ = 0;  // Counts the lines of all predicted pages.
  size_t end_line_ = 0;

  Pages copied_pages_;
  size_t copied_count_ = 0;
};

}  // namespace quorate::storage
