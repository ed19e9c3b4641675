#pragma once

#include "base/memory/heap_reserve.h"
#include "base/memory/memory_shares.h"
#include "storage/pages/page_store.h"

namespace quorate::node {

// Holds the process's resident size below memory_limit when the shares alone do not: the allocator keeps
// freed memory, and connections, threads and open blocks have overheads that no share counts.
//
// Within the margin, it returns the allocator's free memory to the kernel, and if that is not enough, it
// shrinks the page cache. Past a quarter of the margin, memory also counts as exhausted, which refuses
// large requests. Outside the margin it touches nothing that other threads use. See journal/memory-limit.md.
//
// It also closes idle SQLite connections while memory is exhausted, or their plans fill half of their share.
class MemoryGuard {
 public:
  MemoryGuard(const MemoryShares& shares, storage::PageStore& pages);
  ~MemoryGuard();

 private:
  // Returns the time until the next check.
  Duration check_resident_size();
  void release_idle_sessions();
  void set_withheld_bytes(size_t byte_count);

  const MemoryShares shares_;
  storage::PageStore& pages_;
  HeapReserve heap_reserve_;
  size_t withheld_bytes_ = 0;  // From the page cache.
  TimePoint sessions_released_at_;
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate::node
