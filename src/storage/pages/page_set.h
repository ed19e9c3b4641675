#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "storage/pages/page.h"

namespace quorate::storage {

// The pages from `begin` up to, but not including, `end`.
struct PageRange {
  PageNumber begin = 0;
  PageNumber end = 0;

  bool operator==(const PageRange&) const = default;
};

// A set of page numbers, stored as maximal ranges. Not thread-safe.
class PageSet {
 public:
  PageSet() = default;
  explicit PageSet(const std::vector<PageRange>& ranges);

  void insert(PageRange range);
  void insert(PageNumber number) { insert({number, number + 1}); }
  void erase(PageNumber number);

  bool contains(PageNumber number) const { return find_at_or_after(number) == number; }
  std::optional<PageNumber> find_at_or_after(PageNumber number) const;
  std::optional<PageNumber> find_before(PageNumber number) const;

  size_t get_page_count() const { return page_count_; }
  size_t get_range_count() const { return begin_by_end_.size(); }
  std::vector<PageRange> get_ranges() const;

 private:
  absl::btree_map<PageNumber, PageNumber> begin_by_end_;
  size_t page_count_ = 0;
};

}  // namespace quorate::storage
