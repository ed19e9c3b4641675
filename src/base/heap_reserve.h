#pragma once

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

 private:
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate
