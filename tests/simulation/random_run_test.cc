#include "tests/simulation/random_run.h"

#include <gtest/gtest.h>

#include "tests/simulation/fork_run.h"
#include "tests/simulation/outage_run.h"

namespace quorate::simulation {
namespace {

constexpr uint64_t kSeedCount = 320;
constexpr uint64_t kForkSeedCount = 200;
constexpr uint64_t kOutageSeedCount = 400;

TEST(RandomRunTest, KeepsThePromisesAndResumes) {
  uint64_t verdict_count = 0;
  uint64_t excused_phase_count = 0;
  uint64_t optional_snapshot_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const RunResult result = run_random_simulation(seed);
    ASSERT_FALSE(result.violation) << "replay with: simulate --trace --seed " << seed << "\n"
                                   << *result.violation;
    verdict_count += result.has_exceeded_fault_model ? 0 : 1;
    excused_phase_count += result.excused_phase_count;
    optional_snapshot_count += result.optional_snapshot_count;
  }
  EXPECT_GT(verdict_count, kSeedCount * 9 / 10);
  EXPECT_GT(optional_snapshot_count, 0);
  EXPECT_LE(excused_phase_count, 1);
}

TEST(RandomRunTest, NodesKeepTheCommitsThatTheClusterHasLost) {
  uint64_t alarm_count = 0;
  for (uint64_t seed = 0; seed < kForkSeedCount; ++seed) {
    const RunResult result = run_fork_simulation(seed);
    ASSERT_FALSE(result.violation) << "replay with: simulate --forks --trace --seed " << seed << "\n"
                                   << *result.violation;
    alarm_count += result.alarm_count;
  }
  EXPECT_GT(alarm_count, 0);
}

TEST(RandomRunTest, OutagesLoseNoCommitOfAStartedNode) {
  for (uint64_t seed = 0; seed < kOutageSeedCount; ++seed) {
    const RunResult result = run_outage_simulation(seed);
    ASSERT_FALSE(result.violation) << "replay with: simulate --outages --trace --seed " << seed << "\n"
                                   << *result.violation;
  }
}

TEST(RandomRunTest, SeedDeterminesTheRun) {
  for (uint64_t seed = 0; seed < 8; ++seed)
    EXPECT_EQ(run_random_simulation(seed), run_random_simulation(seed));
}

}  // namespace
}  // namespace quorate::simulation
