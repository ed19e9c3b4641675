#include "tools/dev/cpu_partition.h"

#include <gmock/gmock.h>

namespace quorate::dev {
namespace {

constexpr std::array<size_t, 6> kNodeSites = {0, 0, 1, 1, 2, 2};

cpu_set_t make_even_cpus(int count) {
  cpu_set_t cpus{};
  for (int index = 0; index < count; ++index) CPU_SET(2 * index, &cpus);
  return cpus;
}

TEST(CpuPartitionTest, GivesEachCpuToOnePart) {
  const cpu_set_t cpus = make_even_cpus(32);
  const CpuPartition partition = partition_cpus(cpus, kNodeSites);
  cpu_set_t covered = partition.launcher;
  std::vector<int> counts = {CPU_COUNT(&covered)};
  for (const cpu_set_t& site : partition.sites) {
    CPU_OR(&covered, &covered, &site);
    counts.push_back(CPU_COUNT(&site));
  }
  EXPECT_THAT(counts, testing::ElementsAre(6, 9, 9, 8));
  EXPECT_TRUE(CPU_EQUAL(&covered, &cpus));
}

TEST(CpuPartitionTest, SharesASmallMachine) {
  const cpu_set_t cpus = make_even_cpus(8);
  const CpuPartition partition = partition_cpus(cpus, kNodeSites);
  EXPECT_TRUE(CPU_EQUAL(&partition.launcher, &cpus));
  for (const cpu_set_t& site : partition.sites) EXPECT_TRUE(CPU_EQUAL(&site, &cpus));
}

}  // namespace
}  // namespace quorate::dev
