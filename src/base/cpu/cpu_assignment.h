// Applies a CpuPlan to the threads of this process. The main thread keeps the process's affinity mask, so
// `taskset -p` still changes the CPUs of a running node.
#pragma once

#include <sched.h>

#include <boost/atomic/detail/pause.hpp>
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
// Those with a shorter slice preempt those with a longer one.
constexpr Duration kCommitTimeSlice = std::chrono::microseconds(300);
constexpr Duration kClientTimeSlice = std::chrono::microseconds(600);
void request_short_time_slice(Duration slice = kCommitTimeSlice);
// Keeps the calling thread from preempting a running one when it wakes. Its share of the CPU time stays.
void disable_wakeup_preemption();

// While it exists, the calling thread gets the reserved CPU with `worker_index`, if there are that many.
// Pools whose workers have equal indexes must not be busy at the same time.
class WorkerCpuScope {
 public:
  explicit WorkerCpuScope(size_t worker_index);
  WorkerCpuScope(const WorkerCpuScope&) = delete;
  ~WorkerCpuScope();

  // Call before and after the thread waits for work.
  void set_active(bool is_active) const;

 private:
  const size_t worker_index_;
};

// Declares that clients wait for the calling thread, until it exits. Threads that are neither this, workers
// nor the network thread are background threads. See ThreadSeparation.
enum class ForegroundRole : uint8_t { kFrontEnd, kOther };
void register_foreground_thread(ForegroundRole role = ForegroundRole::kOther);
// Lets the calling thread, which must never exit, borrow a reserved CPU. See CpuPlan.
void register_network_thread();
// Whether the load is high enough to spend spare CPU time on latency, and low enough to have some.
void set_polling_beneficial(bool is_beneficial);
void set_shedding_load(bool is_shedding);  // See CpuPlan::Usage.
// Whether the calling worker, or the network thread, should now poll for work instead of sleeping.
bool may_worker_poll();
bool may_network_poll();
// Takes about a microsecond, in which another thread of the same core runs faster.
inline void pause_polling() {
  constexpr int kPauseCount = 32;
  for (int count = 0; count < kPauseCount; ++count) boost::atomics::detail::pause();
}

// The workers with a lower index have a CPU to themselves.
size_t get_reserved_cpu_count();

// Of the process's CPUs, the share of the last seconds that the hypervisor has withheld. 0 while the process
// is idle.
double get_stolen_cpu_share();

// Measures the usage of the CPUs, and updates the masks. Without one, no mask is ever changed.
class CpuAssigner {
 public:
  // No thread polls without `allows_polling`, or under a CPU quota.
  explicit CpuAssigner(bool allows_polling);
  ~CpuAssigner() { wakeup_.close(); }

 private:
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate
