#include "tools/dev/cpu_partition.h"

#include <algorithm>

namespace quorate::dev {
namespace {

constexpr size_t kMinCpusPerNode = 4;

cpu_set_t make_cpu_set(std::span<const int> numbers) {
  cpu_set_t cpus{};
  for (const int number : numbers) CPU_SET(number, &cpus);
  return cpus;
}

}  // namespace

cpu_set_t get_usable_cpus() {
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof cpus, &cpus);
  return cpus;
}

CpuPartition partition_cpus(const cpu_set_t& cpus, std::span<const size_t> node_sites) {
  CpuPartition partition{cpus, std::vector(node_sites.back() + 1, cpus)};
  std::vector<int> numbers;
  for (int number = 0; number < CPU_SETSIZE; ++number) {
    if (CPU_ISSET(number, &cpus)) numbers.push_back(number);
  }
  if (partition.sites.size() == 1 || numbers.size() < kMinCpusPerNode * node_sites.size()) return partition;

  // A follower has four shares, and the launcher six. The two near sites have one more each, for the master.
  const size_t share_count = 4 * node_sites.size() + 8;
  std::span<const int> remaining = numbers;
  for (size_t site = 0; site < partition.sites.size(); ++site) {
    const size_t site_share_count = 4 * std::ranges::count(node_sites, site) + (site < 2 ? 1 : 0);
    const size_t count = numbers.size() * site_share_count / share_count;
    partition.sites[site] = make_cpu_set(remaining.first(count));
    remaining = remaining.subspan(count);
  }
  partition.launcher = make_cpu_set(remaining);
  return partition;
}

}  // namespace quorate::dev
