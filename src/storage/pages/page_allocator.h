#pragma once

#include <atomic>
#include <mutex>

#include "base/adaptive_mutex.h"
#include "storage/pages/page_set.h"
#include "storage/pages/thread_sharded.h"

namespace quorate::storage {

// Hands out page numbers that no writer's snapshot uses, lowest first, so that the file stays dense.
// Thread-safe. Every write transaction takes a page and most return it, so each thread keeps a few.
class PageAllocator {
 public:
  PageAllocator(PageSet free_pages, PageNumber page_count);

  // Throws StorageError if the database has reached kMaxPageCount.
  PageNumber allocate_page();
  void release_pages(std::span<const PageNumber> numbers);
  // Whether only a reserve is left, for commands that free pages and for replicas that need a few more.
  bool is_full() const { return is_full_.load(std::memory_order_relaxed); }

 private:
  struct Shard {
    AdaptiveMutex mutex;
    std::vector<PageNumber> pages;  // Descending.
  };

  void refill_shard(Shard& shard);
  void update_is_full();

  ThreadSharded<Shard> shards_;
  AdaptiveMutex mutex_;  // Locked after a shard's.
  PageSet free_pages_;
  std::atomic<bool> is_full_ = false;
};

}  // namespace quorate::storage
