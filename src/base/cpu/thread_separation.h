#pragma once

#include <cstddef>

#include "base/types.h"

namespace quorate {

// Decides whether the threads without a reserved CPU are kept apart: the network thread on one of the shared
// CPUs, the foreground threads on the others, and the background threads on the last worker's CPU.
//
// A commit otherwise waits behind other threads at each hop, and for milliseconds behind a background thread
// that the kernel does not preempt. But no group can use another's idle time, so they are separated only
// while each has room. See journal/thread-separation.md. Not thread-safe.
class ThreadSeparation {
 public:
  // Of one period, in CPUs.
  struct Usage {
    size_t cpu_count = 0;
    size_t reserved_count = 0;  // By the CpuPlan.
    double last_worker = 0;     // Of get_worker_count(cpu_count).
    double foreground = 0;
    double background = 0;
  };

  // Returns whether the threads are to be separated. Every worker then has a reserved CPU.
  bool update(const Usage& usage, TimePoint now);

 private:
  double foreground_load_ = 0;  // The recent mean, for each of their CPUs.
  double last_cpu_load_ = 0;    // The recent mean of the last worker and the background threads.
  bool is_separated_ = false;
  TimePoint merged_until_;
};

}  // namespace quorate
