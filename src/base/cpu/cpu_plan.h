#pragma once

#include <cstddef>

#include "base/types.h"

namespace quorate {

// Decides how many CPUs are reserved for one worker each.
//
// The kernel often wakes two workers on one CPU while others are idle, most of all in a virtual machine.
// Entries are installed in order, so the worker that waits delays every vote for milliseconds. A reserved CPU
// prevents that, but harms a node that shares its CPUs, since the kernel can then not move the worker. So
// CPUs are reserved only while the node has been seen to own them. See journal/cpu-assignment.md.
//
// Waking an idle CPU takes longer than a command, so under load a thread on a reserved CPU may poll instead
// of sleeping. The network thread can borrow the last worker's CPU for that. See journal/busy-polling.md. Not
// thread-safe.
class CpuPlan {
 public:
  // Of one period, in CPUs.
  struct Usage {
    size_t cpu_count = 0;  // That the process may run on.
    double workers = 0;    // With the network thread while it has a reserved CPU.
    double other_threads = 0;
    double other_processes = 0;  // On those CPUs.
    double last_worker = 0;      // Of those with a reserved CPU.
    bool benefits_from_polling = false;
    // The other threads would then spend more CPUs on refusals, so busy workers keep theirs.
    bool is_shedding_load = false;
    double front_end = 0;  // A part of `other_threads`.
  };

  // Returns the number of reserved CPUs, which is at most get_worker_count(usage.cpu_count).
  size_t update(const Usage& usage, TimePoint now);
  // As of the last update.
  bool owns_cpus() const { return owns_cpus_; }  // False if they are too few to reserve one.
  bool may_workers_poll() const { return may_workers_poll_; }
  bool may_network_poll() const { return may_network_poll_; }

 private:
  bool detect_front_end_surge(const Usage& usage, TimePoint now);
  size_t count_reserved_cpus(const Usage& usage, TimePoint now);

  bool may_workers_poll_ = false;
  bool may_network_poll_ = false;
  bool owns_cpus_ = false;
  TimePoint shared_until_;
  double other_thread_demand_ = 0;  // The recent peak.
  double other_process_usage_ = 0;  // The recent mean. The kernel counts it in ticks, so one period is noisy.
  double own_usage_ = 0;            // Likewise.
  double other_thread_usage_ = 0;   // Likewise.
  double front_end_usage_ = 0;      // Likewise.
  TimePoint surge_until_;
};

// The workers that a pool should run at once: about half of the CPUs, since the other threads need the rest.
size_t get_worker_count(size_t cpu_count);
// The same for a follower, whose other threads need about one CPU. So even four CPUs have room for three.
size_t get_replay_worker_count(size_t cpu_count);

}  // namespace quorate
