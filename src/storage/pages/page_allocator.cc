#include "storage/pages/page_allocator.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "storage/pages/page_format.h"

namespace quorate::storage {
namespace {

constexpr size_t kRefillPageCount = 16;
constexpr size_t kMaxShardPageCount = 2 * kRefillPageCount;

}  // namespace

PageAllocator::PageAllocator(PageSet free_pages, PageNumber page_count) : free_pages_(std::move(free_pages)) {
  free_pages_.insert({page_count + 1, kMaxPageCount + 1});
  free_pages_.erase(kLockBytePage);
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
  if (numbers.empty()) return;
  Shard& shard = shards_.get_local();
  std::unique_lock shard_lock(shard.mutex);
  while (!numbers.empty() && shard.pages.size() < kMaxShardPageCount) {
    shard.pages.insert(std::ranges::upper_bound(shard.pages, numbers.front(), std::greater()),
                       numbers.front());
    numbers = numbers.subspan(1);
  }
  shard_lock.unlock();
  // One page at a time, so that dropping a large table delays no allocation.
  for (const PageNumber number : numbers) {
    const std::scoped_lock lock(mutex_);
    free_pages_.insert(number);
    update_is_full();
  }
}

void PageAllocator::refill_shard(Shard& shard) {
  const std::scoped_lock lock(mutex_);
  if (free_pages_.get_page_count() < kRefillPageCount) {
    throw StorageError(fmt::format("the database has reached its maximum of {} pages", kMaxPageCount));
  }
  while (shard.pages.size() < kRefillPageCount) {
    shard.pages.push_back(*free_pages_.find_at_or_after(0));
    free_pages_.erase(shard.pages.back());
  }
  std::ranges::reverse(shard.pages);
  update_is_full();
}

void PageAllocator::update_is_full() {
  const bool has_only_reserve = free_pages_.get_page_count() < kMaxOverlayPageCount;
  if (has_only_reserve != is_full()) is_full_ = has_only_reserve;
}

}  // namespace quorate::storage
