#include "execution/execution_timer.h"

#include <fstream>

#include "execution/worker_pool.h"

namespace quorate::execution {
namespace {

// How long the calling thread has been runnable without a CPU. Zero if the kernel does not report that.
Duration read_run_queue_time() {
  int64_t running_ns = 0;
  int64_t waiting_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running_ns >> waiting_ns;
  return std::chrono::nanoseconds(waiting_ns);
}

}  // namespace

void ExecutionTimer::update_wait_time(TimePoint now) {
  const Duration total_wait_time = WorkerPool::get_permit_wait_time() + read_run_queue_time();
  const Duration cpu_time = ThreadCpuTimer::read_cpu_time();
  if (updated_at_ != TimePoint()) {
    // The two kinds of wait overlap when a thread gets its permit.
    const Duration idle_time = std::max(now - updated_at_ - (cpu_time - cpu_time_), Duration());
    wait_time_ += std::clamp(total_wait_time - total_wait_time_, Duration(), idle_time);
  }
  updated_at_ = now;
  cpu_time_ = cpu_time;
  total_wait_time_ = total_wait_time;
  next_update_time_ = now - started_at_ + kUpdateInterval;
}

}  // namespace quorate::execution
