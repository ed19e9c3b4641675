// Applies a CpuPlan to the threads of this process. The main thread keeps the process's affinity mask, so
// `taskset -p` still changes the CPUs of a running node.
#pragma once

#include <sched.h>

#include <thread>
#include <vector>

#include "base/wakeup.h"

namespace quorate {

// The main thread's affinity mask, which std::thread::hardware_concurrency ignores.
cpu_set_t get_process_cpus();
size_t count_process_cpus();
std::vector<int> list_cpu_numbers(const cpu_set_t& cpus);

// Lets the calling thread run on all of the process's CPUs again. execv passes the caller's mask on.
void restore_thread_cpus();
// Replaces the mask that a new thread has inherited from its creator, which may have a reserved CPU.
void assign_shared_cpus();
// Lets the calling thread preempt threads that compute for long, on Linux 6.12 or later.
void request_short_time_slice();

// While it exists, the calling thread gets the reserved CPU with `worker_index`, if there are that many.
// Pools whose workers have equal indexes must not be busy at the same time.
class WorkerCpuScope {
 public:
  explicit WorkerCpuScope(size_t worker_index);
  WorkerCpuScope(const WorkerCpuScope&) = delete;
  ~WorkerCpuScope();
};

// Measures the usage of the CPUs, and updates the masks. Without one, no mask is ever changed.
class CpuAssigner {
 public:
  CpuAssigner();
  ~CpuAssigner() { wakeup_.close(); }

 private:
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate
