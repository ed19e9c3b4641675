#include "execution/master/round_interval.h"

#include <gtest/gtest.h>

namespace quorate::execution {
namespace {

using std::chrono::milliseconds;

TEST(RoundIntervalTest, GrowsWithTheRateAndWhileWorkQueuesUp) {
  RoundInterval interval;
  TimePoint now = TimePoint() + std::chrono::hours(1);
  Index index{1'000'000};
  const auto run_at_rate = [&](uint64_t entries_per_ms) {
    index = index + 20 * entries_per_ms;
    return interval.update(index, now += milliseconds(20));
  };
  EXPECT_EQ(run_at_rate(40), RoundInterval::kMinInterval);
  EXPECT_EQ(run_at_rate(160), RoundInterval::kMaxInterval);
  interval.record_queue_delay(milliseconds(2), now);
  EXPECT_EQ(run_at_rate(40), RoundInterval::kMinInterval);
  interval.record_queue_delay(milliseconds(30), now);
  EXPECT_EQ(run_at_rate(5), RoundInterval::kMaxInterval);
  now += milliseconds(100);
  EXPECT_EQ(run_at_rate(5), RoundInterval::kMinInterval);
}

TEST(RoundIntervalTest, PollingNeedsAModerateRate) {
  RoundInterval interval;
  TimePoint now = TimePoint() + std::chrono::hours(1);
  Index index;
  const auto polls_at_rate = [&](uint64_t entries_per_ms) {
    for (int sample = 0; sample < 10; ++sample)
      interval.update(index = index + 20 * entries_per_ms, now += milliseconds(20));
    return interval.benefits_from_polling(now);
  };
  EXPECT_FALSE(polls_at_rate(10));
  EXPECT_TRUE(polls_at_rate(40));
  EXPECT_FALSE(polls_at_rate(100));
  EXPECT_TRUE(polls_at_rate(40));
  EXPECT_FALSE(polls_at_rate(0));
}

}  // namespace
}  // namespace quorate::execution
