#pragma once

#include <sys/types.h>

#include <atomic>
#include <optional>
#include <vector>

#include "tools/bench/periodic_task.h"

namespace quorate::bench {

// Limits the CPU time of child processes until it is destroyed, as a container's quota does, but without
// privileges: it stops a process that has used its share, and continues it a few milliseconds later.
class CpuLimit {
 public:
  // Throws std::system_error.
  CpuLimit(const std::vector<pid_t>& process_ids, double cores_per_process);
  ~CpuLimit();

  double get_cores() const { return cores_; }
  void set_cores(double cores_per_process) { cores_ = cores_per_process; }

 private:
  struct Process {
    pid_t id = 0;
    clockid_t clock = 0;
    double used_seconds = 0;
    double credit_seconds = 0;
    bool is_stopped = false;
  };

  void update_processes();

  std::vector<Process> processes_;
  std::atomic<double> cores_;
  TimePoint updated_at_ = Clock::now();
  std::optional<PeriodicTask> task_;
};

}  // namespace quorate::bench
