#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "storage/pages/page_cache.h"

namespace quorate::storage {

// Finds out from one thread's reads of pages that it is scanning a B-tree, and which pages come next. It
// needs nothing from SQLite: a scan misses consecutive children of one parent. Not thread-safe.
class ScanDetector {
 public:
  static constexpr size_t kMaxWindowPageCount = 64;

  // Calls its second argument with a page, if that is cached.
  using CachedPageSource = absl::FunctionRef<bool(PageNumber, PageVisitor)>;

  struct ReadAhead {
    std::vector<PageNumber> upcoming_pages;  // Not cached. They start with the missing page.
    // Those of the previous call, if the scan is too long for the cache to keep its pages.
    std::vector<PageNumber> passed_pages;
  };

  // Call for each page that the thread reads, after any handle_miss.
  void record_read(PageNumber number) { recent_pages_[read_count_++ % recent_pages_.size()] = number; }
  // Returns no pages unless `number` continues a scan.
  ReadAhead handle_miss(PageNumber number, CachedPageSource visit_cached_page);

 private:
  struct Scan {
    PageNumber parent = 0;
    int child_index = 0;  // The last one that was missed or read ahead.
    int direction = 0;    // 1 or -1, once it is known.
    bool is_at_end = false;
    size_t miss_count = 0;
    uint64_t used_at = 0;  // A value of `read_count_`.
    size_t page_count = 0;
    size_t window_page_count = 0;
    std::array<PageNumber, kMaxWindowPageCount> window{};
  };

  Scan& continue_scan(PageNumber parent, int child_index, int child_count);

  std::array<PageNumber, 16> recent_pages_{};
  uint64_t read_count_ = 0;
  std::array<Scan, 4> scans_{};
};

// Exchanges `detector` with the one that sees the calling thread's reads, for a scan that changes threads.
void swap_scan_detector(ScanDetector& detector);

}  // namespace quorate::storage
