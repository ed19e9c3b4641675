#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/pages/page.h"

struct roaring_bitmap_s;  // NOLINT(readability-identifier-naming): CRoaring declares it.

namespace quorate::storage {

// The pages from `begin` up to, but not including, `end`.
struct PageRange {
  PageNumber begin = 0;
  PageNumber end = 0;

  bool operator==(const PageRange&) const = default;
};

// A set of page numbers, as a Roaring bitmap. It takes at most two bytes for each member, and at most one bit
// for each page of the database. Only its const methods are thread-safe.
class PageSet {
 public:
  PageSet();
  explicit PageSet(const std::vector<PageRange>& ranges);
  PageSet(const PageSet& other);
  PageSet(PageSet&&) = default;
  PageSet& operator=(PageSet other) noexcept;

  // `bytes` is the result of serialize, or empty for an empty set. Throws DecodeError.
  static PageSet deserialize(std::string_view bytes);
  // Returns Roaring's portable format.
  std::string serialize() const;

  void insert(PageRange range);
  void insert(const PageSet& other);
  void erase(const PageSet& other);
  // Each returns whether the set has changed.
  bool insert(PageNumber number);
  bool erase(PageNumber number);

  // Returns the pages that are in exactly one of the two sets.
  PageSet find_differences(const PageSet& other) const;

  bool contains(PageNumber number) const;
  std::optional<PageNumber> find_at_or_after(PageNumber number) const;
  std::optional<PageNumber> find_before(PageNumber number) const;

  size_t get_page_count() const { return page_count_; }
  bool is_empty() const { return page_count_ == 0; }
  // Returns up to `max_count` members from `first_number` on, in ascending order.
  std::vector<PageNumber> list_pages(PageNumber first_number = 0, size_t max_count = SIZE_MAX) const;
  size_t get_used_bytes() const;
  // Both give the maximal ranges in ascending order.
  void visit_ranges(absl::FunctionRef<void(PageRange)> visitor) const;
  std::vector<PageRange> get_ranges() const;

 private:
  struct BitmapDeleter {
    void operator()(roaring_bitmap_s* bitmap) const;
  };

  // Takes `bitmap`, and throws std::bad_alloc if it is null.
  explicit PageSet(roaring_bitmap_s* bitmap);

  // Has no run container, which single changes would fragment to 16 bits a page.
  std::unique_ptr<roaring_bitmap_s, BitmapDeleter> bitmap_;
  size_t page_count_ = 0;
};

}  // namespace quorate::storage
