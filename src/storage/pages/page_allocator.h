#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>

#include "base/adaptive_mutex.h"
#include "storage/pages/page_set.h"
#include "storage/pages/thread_sharded.h"

namespace quorate::storage {

// A set that has all page numbers past the end of the file, up to kMaxPageCount. Not thread-safe.
class FreePages {
 public:
  FreePages(PageSet pages, PageNumber page_count) : pages_(std::move(pages)), end_(page_count + 1) {}

  bool contains(PageNumber number) const;
  // Each returns whether the set has changed.
  bool insert(PageNumber number) { return number < end_ && pages_.insert(number); }
  bool erase(PageNumber number);
  // Requires that the set is not empty.
  PageNumber take_lowest_page();
  size_t get_page_count() const;

 private:
  PageSet pages_;  // Those below `end_`.
  PageNumber end_;
};

// Knows the free pages of the installed state, and hands out page numbers that no writer's snapshot uses,
// lowest first, so that the file stays dense.
//
// A page is *held* by the transaction or HeldPages that has reserved it, by the state that uses it, and after
// its free until no writer can see it. Only a page without a hold is handed out. A page has several holds if
// it is installed under a number that this allocator has not just chosen. A follower, for one, may install a
// page's reuse before it has released that page.
//
// Thread-safe, except that the methods under "Installation" have one caller at a time.
class PageAllocator {
 public:
  PageAllocator(const PageSet& free_pages, PageNumber page_count);

  // Returns a page with one hold. Throws StorageError if the database has reached kMaxPageCount.
  PageNumber allocate_page();
  // Removes one hold from each page.
  void release_pages(std::span<const PageNumber> numbers);
  // The same, for the pages of allocate_page that were not installed. Every write transaction takes a page
  // and most return it, so each thread keeps a few.
  void return_unused_pages(std::span<const PageNumber> numbers);
  // Whether only a reserve is left, for commands that free pages and for replicas that need a few more.
  bool is_full() const { return is_full_.load(std::memory_order_relaxed); }

  // Installation.
  bool are_pages_free(std::span<const PageNumber> numbers) const;
  // Requires are_pages_free(changes.allocated). Takes over the holds of `changes`. Removes the pages that are
  // free already from `changes.freed`: only an inconsistent b-tree names those.
  void install_changes(PageChanges& changes);
  // Undoes the last installation that is left, whose frees have not been released.
  void discard_changes(std::span<const PageNumber> allocated, std::span<const PageNumber> freed);

 private:
  struct Shard {
    AdaptiveMutex mutex;
    std::vector<PageNumber> pages;  // Descending. Each has one hold.
  };

  void refill_shard(Shard& shard);
  void note_shard_pages();
  void hold_pages(std::span<const PageNumber> numbers);
  void update_is_full();

  FreePages installed_free_pages_;
  ThreadSharded<Shard> shards_;
  std::atomic<bool> has_shard_pages_ = false;
  AdaptiveMutex mutex_;  // Locked after a shard's.
  FreePages unheld_pages_;
  absl::flat_hash_map<PageNumber, uint32_t> extra_hold_counts_;
  std::atomic<bool> is_full_ = false;
};

// Page numbers that stay reserved for all attempts of one command. Not thread-safe.
class HeldPages {
 public:
  explicit HeldPages(PageAllocator& allocator) : allocator_(allocator) {}
  HeldPages(const HeldPages&) = delete;
  ~HeldPages() { allocator_.release_pages(numbers_); }

  // For PageTransaction::borrow_pages.
  std::span<const PageNumber> get_numbers() const { return numbers_; }
  // `changes` come from a transaction that has borrowed these numbers. Takes over those that it has reserved
  // beyond them, and adds a margin for the next attempt. Returns whether any number was added.
  bool adopt_pages(PageChanges& changes);

 private:
  PageAllocator& allocator_;
  std::vector<PageNumber> numbers_;
};

}  // namespace quorate::storage
