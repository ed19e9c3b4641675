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
  const CpuPartition partition = partition_cpus(cpus, kNodeSites, kDefaultLauncherCpuPercent);
  cpu_set_t covered = partition.launcher;
  std::vector<int> counts = {CPU_COUNT(&covered)};
  for (const cpu_set_t& node : partition.nodes) {
    CPU_OR(&covered, &covered, &node);
    counts.push_back(CPU_COUNT(&node));
  }
  EXPECT_THAT(counts, testing::ElementsAre(4, 5, 5, 5, 5, 4, 4));
  EXPECT_TRUE(CPU_EQUAL(&covered, &cpus));
}

TEST(CpuPartitionTest, ReservesAnEmulatorCpuOnlyIfNoNodeRunsThere) {
  CpuPartition partition = partition_cpus(make_even_cpus(32), kNodeSites, kDefaultLauncherCpuPercent);
  reserve_emulator_cpu(partition);
  ASSERT_TRUE(partition.emulator_cpu_number);
  EXPECT_FALSE(CPU_ISSET(*partition.emulator_cpu_number, &partition.launcher));
  EXPECT_EQ(CPU_COUNT(&partition.launcher), 3);

  partition = partition_cpus(make_even_cpus(8), kNodeSites, kDefaultLauncherCpuPercent);
  reserve_emulator_cpu(partition);
  EXPECT_EQ(partition.emulator_cpu_number, std::nullopt);
}

TEST(CpuPartitionTest, SharesASmallMachine) {
  const cpu_set_t cpus = make_even_cpus(8);
  const CpuPartition partition = partition_cpus(cpus, kNodeSites, kDefaultLauncherCpuPercent);
  EXPECT_TRUE(CPU_EQUAL(&partition.launcher, &cpus));
  for (const cpu_set_t& node : partition.nodes) EXPECT_TRUE(CPU_EQUAL(&node, &cpus));
}

}  // namespace
}  // namespace quorate::dev
