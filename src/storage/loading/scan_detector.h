#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "storage/pages/page_cache.h"

namespace quorate::storage {

// Finds out from one thread's reads of pages that it is scanning a B-tree, and which pages come next. It
// needs nothing from SQLite: a scan misses consecutive children of one parent, and has read that parent's
// ancestors just before. See journal/scan-read-ahead.md. Not thread-safe.
class ScanDetector {
 public:
  static constexpr size_t kMaxWindowPageCount = 256;

  // What the reader can get without the database file.
  struct CachedPages {
    // Calls its second argument with the page or another recent version of it, if there is one.
    absl::FunctionRef<bool(PageNumber, PageVisitor)> visit_page;
    absl::FunctionRef<bool(PageNumber)> has_page;
  };

  struct ReadAhead {
    std::vector<PageNumber> awaited_pages;  // The missing page, and the next few that are not cached.
    std::vector<PageNumber> later_pages;    // Each is returned once, and should load meanwhile.
    // Those of much earlier calls, if the scan is too long for the cache to keep its pages.
    std::vector<PageNumber> passed_pages;
  };

  // Call for each page that the thread reads, after any handle_miss.
  void record_read(PageNumber number) { recent_pages_[read_count_++ % recent_pages_.size()] = number; }
  // Returns no pages unless `number` continues a scan. The window reaches at most `max_window_page_count`
  // leaves ahead.
  ReadAhead handle_miss(PageNumber number, const CachedPages& pages, size_t max_window_page_count);

 private:
  class Walk;

  struct Level {
    PageNumber parent = 0;
    int child_index = 0;
  };
  // The position of a page in its tree. Level 0 is that of the scan's leaves.
  struct Path {
    std::array<Level, 8> levels{};
    size_t lowest_level = 0;  // That of the page. The lower ones are unused.
    size_t level_count = 0;   // It may not reach the root.
  };
  struct Scan {
    Path path;          // Of the last miss.
    int direction = 0;  // 1 or -1, once it is known.
    size_t fanout = 0;  // Of the leaves' parents.
    size_t miss_count = 0;
    uint64_t used_at = 0;   // A value of `read_count_`.
    size_t leaf_count = 0;  // Those that it has passed.
    size_t requested_count = 0;
  };

  bool try_advance_scan(Scan& scan, PageNumber number, const CachedPages& pages) const;
  // Returns the scan that the miss has established, or null.
  Scan* detect_scan(PageNumber number, const CachedPages& pages);
  ReadAhead list_next_pages(Scan& scan, const CachedPages& pages, size_t window_page_count);

  std::array<PageNumber, 16> recent_pages_{};
  uint64_t read_count_ = 0;
  std::array<Scan, 4> scans_{};
  // A ring of the pages that all scans have requested.
  std::array<PageNumber, 4 * kMaxWindowPageCount> requested_pages_{};
  uint64_t requested_count_ = 0;
};

// Exchanges `detector` with the one that sees the calling thread's reads, for a scan that changes threads.
void swap_scan_detector(ScanDetector& detector);

}  // namespace quorate::storage
