#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/wakeup.h"

namespace quorate {

// Keeps some of the allocator's free memory resident. The first write to a huge page takes up to 8 ms in a
// virtual machine, and would otherwise stall whichever thread happens to grow the heap.
// It relies on the allocator's options in cli/main.cc. See journal/memory-stalls.md.
class HeapReserve {
 public:
  struct Options {
    size_t reserve_bytes = 0;
    // The heap is known to grow by this much. That memory is made resident once, while `is_loaded` is false,
    // since it takes seconds of CPU time for each GiB. A pause ends that.
    size_t expected_bytes = 0;
    std::function<bool()> is_loaded;
  };

  explicit HeapReserve(Options options);
  ~HeapReserve();

  // While paused, the reserve is used up and not refilled. Thread-safe.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }

 private:
  void run_loop();

  const Options options_;
  std::atomic<bool> is_paused_ = false;
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate
