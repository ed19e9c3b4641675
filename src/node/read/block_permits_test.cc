#include "node/read/block_permits.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

class BlockPermitsTest : public testing::Test {
 protected:
  static constexpr size_t kMaxCount = 100;
  static constexpr size_t kBurst = BlockPermits::kMaxGrowthBurst;

  void acquire_permits(size_t count) {
    for (size_t index = 0; index < count; ++index)
      permits_.acquire({}, now_, [this](const std::optional<Error>& /*error*/) { ++acquired_count_; });
  }

  BlockPermits permits_{kMaxCount};
  TimePoint now_{std::chrono::hours(1)};
  size_t acquired_count_ = 0;
};

TEST_F(BlockPermitsTest, GrowsAtABoundedRateUpToItsMaximum) {
  acquire_permits(2 * kMaxCount);
  EXPECT_EQ(acquired_count_, kBurst);
  permits_.grow_for_waiters(now_ += 5 * BlockPermits::kGrowthInterval);
  EXPECT_EQ(acquired_count_, kBurst + 5);
  permits_.grow_for_waiters(now_ += std::chrono::seconds(1));
  EXPECT_EQ(acquired_count_, kMaxCount);
  permits_.release();
  EXPECT_EQ(acquired_count_, kMaxCount + 1);
}

TEST_F(BlockPermitsTest, ReusesFreePermitsAndShrinksToTwiceTheDemand) {
  acquire_permits(40);
  for (int count = 0; count < 35; ++count) permits_.release();
  acquire_permits(5);
  EXPECT_EQ(permits_.get_count(), 40);
  while (permits_.try_shrink()) {
  }
  EXPECT_EQ(permits_.get_count(), 20);
}

}  // namespace
}  // namespace quorate::node
