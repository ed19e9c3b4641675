#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "storage/pages/page.h"

namespace quorate::storage {

// The pages that a transaction has written, by number. Most transactions write a few, which need no hash
// table and become PageChanges::written as they are. Not thread-safe.
class PageOverlay {
 public:
  size_t get_size() const { return writes_.size(); }
  std::span<const PageWrite> get_pages() const { return writes_; }

  // The result is null or valid until the next change.
  PageWrite* find_page(PageNumber number) {
    if (offsets_.empty()) {
      const auto found = std::ranges::find(writes_, number, &PageWrite::number);
      return found == writes_.end() ? nullptr : &*found;
    }
    const auto found = offsets_.find(number);
    return found == offsets_.end() ? nullptr : &writes_[found->second];
  }

  // Adds an absent page with uninitialized contents.
  PageWrite& add_page(PageNumber number) {
    if (writes_.empty()) writes_.reserve(kTypicalPageCount);
    writes_.push_back({number, allocate_page_buffer()});
    if (!offsets_.empty() || writes_.size() > kMaxUnindexedPageCount) {
      while (offsets_.size() < writes_.size())
        offsets_.emplace(writes_[offsets_.size()].number, offsets_.size());
    }
    return writes_.back();
  }

  void erase_page(PageNumber number) {
    PageWrite* write = find_page(number);
    if (write == nullptr) return;
    std::swap(*write, writes_.back());
    if (!offsets_.empty()) {
      offsets_[write->number] = write - writes_.data();
      offsets_.erase(number);
    }
    writes_.pop_back();
  }

  // Pages are in the order of their addition, until one is erased.
  size_t get_position(const PageWrite& write) const { return &write - writes_.data(); }
  void keep_first_pages(size_t count) {
    for (; writes_.size() > count; writes_.pop_back()) offsets_.erase(writes_.back().number);
  }

  std::vector<PageWrite> take_pages() {
    offsets_.clear();
    return std::exchange(writes_, {});
  }

 private:
  static constexpr size_t kTypicalPageCount = 8;
  static constexpr size_t kMaxUnindexedPageCount = 16;

  std::vector<PageWrite> writes_;
  absl::flat_hash_map<PageNumber, size_t> offsets_;  // In `writes_`. Has all of them, or none.
};

}  // namespace quorate::storage
