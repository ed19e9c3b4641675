#include "node/snapshot/lag_detector.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

class LagDetectorTest : public testing::Test {
 protected:
  bool is_lagging_at(int time_ms, uint64_t commit_index, uint64_t executed_index, bool is_executing = true) {
    detector_.update({commit_index}, {executed_index}, is_executing,
                     TimePoint() + std::chrono::milliseconds(time_ms));
    return detector_.is_lagging();
  }

  LagDetector detector_;
};

TEST_F(LagDetectorTest, LargeGapCountsAtOnceAndUntilTheDelayIsShort) {
  detector_.end_start_up();
  EXPECT_TRUE(is_lagging_at(0, 100'001, 0));
  EXPECT_TRUE(is_lagging_at(1000, 110'000, 100'001));
  EXPECT_TRUE(is_lagging_at(1200, 112'000, 110'000));
  EXPECT_FALSE(is_lagging_at(1250, 113'000, 112'000));
}

TEST_F(LagDetectorTest, LimitIsStricterAtStartUp) {
  EXPECT_TRUE(is_lagging_at(0, 5000, 0));
  EXPECT_FALSE(is_lagging_at(10, 5000, 5000));
  detector_.end_start_up();
  EXPECT_FALSE(is_lagging_at(20, 10'000, 5000));
}

TEST_F(LagDetectorTest, SmallGapCountsAfterADelay) {
  detector_.end_start_up();
  EXPECT_FALSE(is_lagging_at(0, 1000, 0));
  EXPECT_FALSE(is_lagging_at(1500, 1000, 300));
  EXPECT_TRUE(is_lagging_at(2500, 1000, 500));
  EXPECT_FALSE(is_lagging_at(4500, 1000, 950));
}

TEST_F(LagDetectorTest, OneLongCommandIsNoLag) {
  EXPECT_FALSE(is_lagging_at(0, 11, 10));
  EXPECT_FALSE(is_lagging_at(60'000, 20, 10));
}

TEST_F(LagDetectorTest, SmallGapCountsIfNoEntryArrives) {
  EXPECT_FALSE(is_lagging_at(0, 10, 10, /*is_executing=*/false));
  EXPECT_FALSE(is_lagging_at(5000, 11, 10, /*is_executing=*/false));
  EXPECT_TRUE(is_lagging_at(11'000, 11, 10, /*is_executing=*/false));
  EXPECT_FALSE(is_lagging_at(12'000, 11, 11, /*is_executing=*/false));
}

TEST_F(LagDetectorTest, NodeThatStartsBehindServesOnlyOnceItIsCurrent) {
  EXPECT_FALSE(is_lagging_at(0, 500, 0));
  EXPECT_TRUE(is_lagging_at(1000, 700, 300));
  detector_.end_start_up();
  EXPECT_TRUE(is_lagging_at(1500, 800, 500));
  EXPECT_FALSE(is_lagging_at(2500, 1000, 950));
}

TEST_F(LagDetectorTest, CommitsBehindOneLongCommandAreNoLag) {
  detector_.end_start_up();
  EXPECT_FALSE(is_lagging_at(0, 11, 10));
  EXPECT_FALSE(is_lagging_at(5000, 1000, 10));
  EXPECT_FALSE(is_lagging_at(5010, 1000, 11));
  EXPECT_TRUE(is_lagging_at(7500, 1500, 11, /*is_executing=*/false));
}

}  // namespace
}  // namespace quorate::node
