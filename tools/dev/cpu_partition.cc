#include "tools/dev/cpu_partition.h"

#include <algorithm>

#include "base/cpu/cpu_assignment.h"

namespace quorate::dev {
namespace {

constexpr size_t kMinCpusPerNode = 4;

cpu_set_t make_cpu_set(std::span<const int> numbers) {
  cpu_set_t cpus{};
  for (const int number : numbers) CPU_SET(number, &cpus);
  return cpus;
}

}  // namespace

CpuPartition partition_cpus(const cpu_set_t& cpus, std::span<const size_t> node_sites) {
  CpuPartition partition{cpus, std::vector(node_sites.size(), cpus)};
  const std::vector<int> numbers = list_cpu_numbers(cpus);
  if (node_sites.back() == 0 || numbers.size() < kMinCpusPerNode * (node_sites.size() + 1)) return partition;

  // A node and the launcher have four shares each. The nodes of the two near sites have one more, since any
  // of them may be the master.
  const auto count_shares = [](size_t site) -> size_t { return site < 2 ? 5 : 4; };
  size_t share_count = 4;
  for (const size_t site : node_sites) share_count += count_shares(site);
  std::span<const int> remaining = numbers;
  for (size_t index = 0; index < node_sites.size(); ++index) {
    const size_t count =
        std::max(numbers.size() * count_shares(node_sites[index]) / share_count, kMinCpusPerNode);
    partition.nodes[index] = make_cpu_set(remaining.first(count));
    remaining = remaining.subspan(count);
  }
  partition.launcher = make_cpu_set(remaining);
  return partition;
}

}  // namespace quorate::dev
