#pragma once

#include <sched.h>

#include <span>
#include <vector>

namespace quorate::dev {

// The calling thread's affinity mask, which std::thread::hardware_concurrency ignores.
cpu_set_t get_usable_cpus();

// Real sites share no CPU with each other or with their clients. On one machine, a site's threads would
// otherwise queue behind those of all others, even with CPUs idle. See journal/scheduling.md.
struct CpuPartition {
  cpu_set_t launcher;  // For the link emulator and the load generator.
  std::vector<cpu_set_t> sites;
};

// `node_sites` has the site index of each node, ascending. With fewer than four of `cpus` a node, every part
// is all of them.
CpuPartition partition_cpus(const cpu_set_t& cpus, std::span<const size_t> node_sites);

}  // namespace quorate::dev
