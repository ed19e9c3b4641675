#include "storage/pages/page_allocator.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/error.h"
#include "storage/pages/page_format.h"

namespace quorate::storage {
namespace {

constexpr size_t kRefillPageCount = 16;
constexpr size_t kMaxShardPageCount = 2 * kRefillPageCount;
// Bounds how long the pages of a dropped table delay an allocation.
constexpr size_t kReleasedPagesPerLock = 64;
// HeldPages adds this many, and a quarter of those that an attempt has needed.
constexpr size_t kMinMarginPageCount = 16;

}  // namespace

bool FreePages::contains(PageNumber number) const {
  return number < end_ ? pages_.contains(number) : number <= kMaxPageCount && number != kLockBytePage;
}

bool FreePages::erase(PageNumber number) {
  if (number < end_) return pages_.erase(number);
  if (!contains(number)) return false;
  for (; end_ < number; ++end_) {
    if (end_ != kLockBytePage) pages_.insert(end_);
  }
  ++end_;
  return true;
}

PageNumber FreePages::take_lowest_page() {
  const PageNumber number = pages_.find_at_or_after(0).value_or(end_ == kLockBytePage ? end_ + 1 : end_);
  erase(number);
  return number;
}

size_t FreePages::get_page_count() const {
  return pages_.get_page_count() + (kMaxPageCount + 1 - end_) - (end_ <= kLockBytePage ? 1 : 0);
}

PageAllocator::PageAllocator(const PageSet& free_pages, PageNumber page_count)
    : installed_free_pages_(free_pages, page_count), unheld_pages_(free_pages, page_count) {
  update_is_full();
}

PageNumber PageAllocator::allocate_page() {
  Shard& shard = shards_.get_local();
  const std::scoped_lock lock(shard.mutex);
  if (shard.pages.empty()) refill_shard(shard);
  const PageNumber number = shard.pages.back();
  shard.pages.pop_back();
  return number;
}

void PageAllocator::release_pages(std::span<const PageNumber> numbers) {
  while (!numbers.empty()) {
    const size_t count = std::min(numbers.size(), kReleasedPagesPerLock);
    const std::scoped_lock lock(mutex_);
    for (const PageNumber number : numbers.first(count)) {
      const auto extra_holds = extra_hold_counts_.find(number);
      if (extra_holds == extra_hold_counts_.end()) {
        unheld_pages_.insert(number);
      } else if (--extra_holds->second == 0) {
        extra_hold_counts_.erase(extra_holds);
      }
    }
    update_is_full();
    numbers = numbers.subspan(count);
  }
}

void PageAllocator::return_unused_pages(std::span<const PageNumber> numbers) {
  if (numbers.empty()) return;
  Shard& shard = shards_.get_local();
  std::unique_lock shard_lock(shard.mutex);
  note_shard_pages();
  while (!numbers.empty() && shard.pages.size() < kMaxShardPageCount) {
    shard.pages.insert(std::ranges::upper_bound(shard.pages, numbers.front(), std::greater()),
                       numbers.front());
    numbers = numbers.subspan(1);
  }
  shard_lock.unlock();
  release_pages(numbers);
}

bool PageAllocator::are_pages_free(std::span<const PageNumber> numbers) const {
  return std::ranges::all_of(numbers,
                             [&](PageNumber number) { return installed_free_pages_.contains(number); });
}

void PageAllocator::install_changes(PageChanges& changes) {
  for (const PageNumber number : changes.allocated) QUORATE_CHECK(installed_free_pages_.erase(number));
  if (changes.borrowed_count > 0) {
    hold_pages(changes.allocated);
    release_pages(changes.get_own_pages());
  } else {
    std::erase_if(changes.reserved,
                  [&](PageNumber number) { return !installed_free_pages_.contains(number); });
    return_unused_pages(changes.reserved);
  }
  std::erase_if(changes.freed, [&](PageNumber number) { return !installed_free_pages_.insert(number); });
}

void PageAllocator::discard_changes(std::span<const PageNumber> allocated,
                                    std::span<const PageNumber> freed) {
  for (const PageNumber number : freed) installed_free_pages_.erase(number);
  for (const PageNumber number : allocated) installed_free_pages_.insert(number);
  release_pages(allocated);
}

void PageAllocator::refill_shard(Shard& shard) {
  note_shard_pages();
  const std::scoped_lock lock(mutex_);
  if (unheld_pages_.get_page_count() < kRefillPageCount) {
    throw StorageError(fmt::format("the database has reached its maximum of {} pages", kMaxPageCount));
  }
  while (shard.pages.size() < kRefillPageCount) shard.pages.push_back(unheld_pages_.take_lowest_page());
  std::ranges::reverse(shard.pages);
  update_is_full();
}

void PageAllocator::note_shard_pages() {
  if (!has_shard_pages_.load(std::memory_order_relaxed)) has_shard_pages_ = true;
}

void PageAllocator::hold_pages(std::span<const PageNumber> numbers) {
  if (numbers.empty()) return;
  // A former master's shards would hand out pages that a later master has used.
  if (has_shard_pages_ && has_shard_pages_.exchange(false)) {
    for (Shard& shard : shards_) {
      const std::scoped_lock lock(shard.mutex);
      release_pages(std::exchange(shard.pages, {}));
    }
  }
  const std::scoped_lock lock(mutex_);
  for (const PageNumber number : numbers) {
    if (!unheld_pages_.erase(number)) ++extra_hold_counts_[number];
  }
  update_is_full();
}

void PageAllocator::update_is_full() {
  const bool has_only_reserve = unheld_pages_.get_page_count() < kMaxOverlayPageCount;
  if (has_only_reserve != is_full()) is_full_ = has_only_reserve;
}

bool HeldPages::adopt_pages(PageChanges& changes) {
  const std::span<const PageNumber> added_pages = changes.get_own_pages();
  if (added_pages.empty() && !numbers_.empty()) return false;
  numbers_.insert(numbers_.end(), added_pages.begin(), added_pages.end());
  changes.borrowed_count = changes.reserved.size();
  const size_t page_count = numbers_.size() + numbers_.size() / 4 + kMinMarginPageCount;
  while (numbers_.size() < page_count) numbers_.push_back(allocator_.allocate_page());
  return true;
}

}  // namespace quorate::storage
