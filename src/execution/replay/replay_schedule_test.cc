#include "execution/replay/replay_schedule.h"

#include <gtest/gtest.h>

namespace quorate::execution {
namespace {

using enum ReplaySchedule::State;

constexpr uint32_t kFar = 1000;

ReplaySchedule make_schedule(const std::vector<uint32_t>& dependency_distances, size_t batch_size) {
  ReplaySchedule schedule;
  for (size_t count = 0; const uint32_t distance : dependency_distances)
    schedule.add_entry(distance, kWaiting, ++count % batch_size == 0);
  return schedule;
}

std::pair<size_t, size_t> claim_run(ReplaySchedule& schedule, size_t max_count) {
  const auto [offset, count] = schedule.claim_run(max_count);
  return {offset, count};
}

TEST(ReplayScheduleTest, RunEndsWithItsBatch) {
  ReplaySchedule schedule = make_schedule(std::vector(6, kFar), 3);
  EXPECT_EQ(claim_run(schedule, 2), std::pair(0UL, 2UL));
  EXPECT_EQ(claim_run(schedule, 16), std::pair(2UL, 1UL));
  EXPECT_EQ(claim_run(schedule, 16), std::pair(3UL, 3UL));
  EXPECT_EQ(schedule.count_startable_entries(kFar, 16), 0);
}

TEST(ReplayScheduleTest, OnlyTheFrontRunTakesAChain) {
  ReplaySchedule schedule = make_schedule({1, 1, 1, 1, kFar, 1, 1, 1}, 8);
  EXPECT_EQ(schedule.count_startable_entries(kFar, 16), 2);
  EXPECT_EQ(schedule.count_startable_entries(3, 16), 1);
  EXPECT_EQ(claim_run(schedule, 3), std::pair(0UL, 3UL));
  EXPECT_EQ(claim_run(schedule, 3), std::pair(4UL, 1UL));
  schedule.set_state(4, kFinished);
  schedule.remove_first_entries(3);
  EXPECT_EQ(claim_run(schedule, 3), std::pair(0UL, 1UL));
  EXPECT_EQ(schedule.count_installable_entries(16), 0);
  schedule.set_state(0, kFinished);
  EXPECT_EQ(schedule.count_installable_entries(16), 2);
}

}  // namespace
}  // namespace quorate::execution
