#pragma once

#include <sys/types.h>

#include <thread>

#include "base/types.h"

namespace quorate::bench {

// Delays each flush of a running node's log by `flush_delay` until destroyed. It traces the node's `log`
// thread, which needs no privileges for a child process. Throws std::runtime_error if it cannot.
class SlowDisk {
 public:
  SlowDisk(pid_t process_id, Duration flush_delay);

 private:
  std::jthread tracer_;
};

}  // namespace quorate::bench
