#pragma once

#include <cstddef>

#include "base/types.h"

namespace quorate {

// Decides how the threads without a reserved CPU are kept apart.
//
// A commit otherwise waits behind other threads at each hop, and for milliseconds behind a background thread
// that the kernel does not preempt. But no group can use another's idle time, so they are separated only
// while each has room. See journal/thread-separation.md. Not thread-safe.
class ThreadSeparation {
 public:
  enum class Level : uint8_t {
    kNone,
    kBackground,  // Every worker has a reserved CPU, and the background threads run on the last worker's.
    kNetwork,     // Also, the network thread has one of the shared CPUs to itself.
    // The other threads need every CPU, so none is reserved. The first worker stays on one, which the kernel
    // then cannot leave idle.
    kFirstWorker,
  };

  // Of one period, in CPUs.
  struct Usage {
    size_t cpu_count = 0;
    size_t reserved_count = 0;  // By the CpuPlan.
    double last_worker = 0;     // Of get_worker_count(cpu_count).
    double network = 0;
    double foreground = 0;
    double background = 0;
    bool owns_cpus = false;  // By the CpuPlan.
  };

  Level update(const Usage& usage, TimePoint now);

 private:
  // Watches the load of one group's CPUs.
  class LoadLimit {
   public:
    explicit LoadLimit(double max_load) : max_load_(max_load) {}
    // Returns whether the group has had room for some time. `load` is that of each CPU in the last period.
    bool update(double load, TimePoint now);

   private:
    const double max_load_;
    double mean_load_ = 0;
    TimePoint full_until_;
  };

  Level select_background_level(const Usage& usage, TimePoint now);

  LoadLimit last_cpu_{0.75};  // Its worker must be able to take up a backlog.
  LoadLimit shared_cpus_{0.85};
  LoadLimit foreground_cpus_{0.85};
};

}  // namespace quorate
