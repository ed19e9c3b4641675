#pragma once

#include <sched.h>

#include <optional>
#include <span>
#include <vector>

namespace quorate::dev {

constexpr int kDefaultLauncherCpuPercent = 12;

// Real nodes share no CPU with each other or with their clients. On one machine, a node's threads would
// otherwise queue behind those of all others, even with CPUs idle. See journal/cpu-assignment.md.
struct CpuPartition {
  cpu_set_t launcher;  // For the link emulator and the load generator.
  std::vector<cpu_set_t> nodes;
  std::optional<int> emulator_cpu_number;  // If set, `launcher` lacks it.
};

// `node_sites` has the site index of each node, ascending. With one site, or if fewer than four of `cpus` a
// node would remain, every part is all of them.
CpuPartition partition_cpus(const cpu_set_t& cpus, std::span<const size_t> node_sites, int launcher_percent);
// Gives the link emulator one of the launcher's CPUs, if that has at least three and shares none with a node.
void reserve_emulator_cpu(CpuPartition& partition);

}  // namespace quorate::dev
