#pragma once

#include <atomic>
#include <thread>

#include "base/wakeup.h"

namespace quorate {

// Keeps some of the allocator's free memory resident. The first write to a huge page takes up to 8 ms in a
// virtual machine, and would otherwise stall whichever thread happens to grow the heap.
// It relies on the allocator's options in cli/main.cc. See journal/memory-stalls.md.
class HeapReserve {
 public:
  explicit HeapReserve(size_t reserve_bytes);
  ~HeapReserve();

  // While paused, the reserve is used up and not refilled. Thread-safe.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }

 private:
  std::atomic<bool> is_paused_ = false;
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate
