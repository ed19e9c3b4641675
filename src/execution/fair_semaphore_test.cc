#include "execution/fair_semaphore.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

namespace quorate::execution {
namespace {

TEST(FairSemaphore, WaiterThatTimesOutTakesNoPermit) {
  FairSemaphore semaphore(1);
  ASSERT_TRUE(semaphore.try_acquire_for({}));
  EXPECT_FALSE(semaphore.try_acquire_for({}));
  semaphore.release();
  EXPECT_TRUE(semaphore.try_acquire_for({}));
  EXPECT_FALSE(semaphore.try_acquire_for({}));
}

TEST(FairSemaphore, BoundsItsHoldersAndServesEveryWaiter) {
  constexpr int kPermitCount = 2;
  FairSemaphore semaphore(kPermitCount);
  std::atomic<int> holder_count = 0;
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int round = 0; round < 100; ++round) {
        ASSERT_TRUE(semaphore.try_acquire_for(std::chrono::minutes(2)));
        EXPECT_LE(++holder_count, kPermitCount);
        std::this_thread::sleep_for(std::chrono::microseconds(10));
        --holder_count;
        semaphore.release();
      }
    });
  }
}

}  // namespace
}  // namespace quorate::execution
