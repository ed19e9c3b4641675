#include "node/pacer.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

using std::chrono::microseconds;

class PacerTest : public testing::Test {
 protected:
  // Takes a turn `time_us` after the start. Returns the time of the next that the pacer needs, or -1.
  int64_t take_turn(int64_t time_us) {
    const TimePoint deadline =
        pacer_.run_if_due(start_ + microseconds(time_us), microseconds(500), microseconds(1000));
    return deadline == TimePoint::max() ? -1 : (deadline - start_) / microseconds(1);
  }

  const TimePoint start_ = TimePoint() + std::chrono::hours(1);
  int wakeup_count_ = 0;
  int run_count_ = 0;
  Pacer pacer_{[this] { ++wakeup_count_; }, [this] { ++run_count_; }};
};

TEST_F(PacerTest, RequestAfterAPauseWakesTheThreadAndRunsAtOnce) {
  for (const int count : {1, 2}) {
    const int64_t time_us = count * int64_t{5000};
    pacer_.request_run();
    EXPECT_EQ(wakeup_count_, count);
    EXPECT_EQ(take_turn(time_us), time_us + 1000);
    EXPECT_EQ(run_count_, count);
    EXPECT_EQ(take_turn(time_us + 1000), -1);
  }
}

TEST_F(PacerTest, LaterRequestsWaitForATurnWithoutAWakeup) {
  pacer_.request_run();
  take_turn(0);
  pacer_.request_run();
  pacer_.request_run();
  EXPECT_EQ(take_turn(499), 1000);
  EXPECT_EQ(run_count_, 1);
  EXPECT_EQ(take_turn(600), 1600);
  EXPECT_EQ(take_turn(1200), 1600);
  EXPECT_EQ(run_count_, 2);
  pacer_.request_run();
  EXPECT_EQ(take_turn(1600), 2600);
  EXPECT_EQ(run_count_, 3);
  EXPECT_EQ(wakeup_count_, 1);
}

}  // namespace
}  // namespace quorate::node
