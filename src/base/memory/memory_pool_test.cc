#include "base/memory/memory_pool.h"

#include <gtest/gtest.h>

#include <optional>

namespace quorate {
namespace {

TEST(MemoryPool, BoundsTheSumOfLargeLeasesOnly) {
  MemoryPool pool("test");
  pool.set_limit(10 * kMiB);
  std::optional<MemoryLease> first(std::in_place, pool, 8 * kMiB);
  MemoryLease second(pool, 8 * kMiB);
  EXPECT_TRUE(first->try_grow(8 * kMiB));
  EXPECT_TRUE(second.try_grow(2 * kMiB));
  EXPECT_FALSE(second.try_grow(3 * kMiB));
  EXPECT_TRUE(MemoryLease(pool, 8 * kMiB).try_grow(100 * kKiB));
  EXPECT_TRUE(MemoryLease(pool, SIZE_MAX).try_grow(100 * kMiB));
  first.reset();
  EXPECT_TRUE(second.try_grow(8 * kMiB));
}

TEST(MemoryPool, LoneLeaseReachesItsOwnLimit) {
  MemoryPool pool("test");
  EXPECT_TRUE(MemoryLease(pool, 8 * kMiB).try_grow(8 * kMiB));
}

TEST(MemoryPool, MovedLeaseHoldsItsBytesUntilItShrinks) {
  MemoryPool pool("test");
  std::optional<MemoryLease> first(std::in_place, pool, 8 * kMiB);
  EXPECT_TRUE(first->try_grow(8 * kMiB));
  MemoryLease moved(std::move(*first));
  first.reset();
  EXPECT_FALSE(MemoryLease(pool, 8 * kMiB).try_grow(kMiB));
  moved.shrink(7 * kMiB);
  EXPECT_TRUE(MemoryLease(pool, 8 * kMiB).try_grow(kMiB));
  EXPECT_FALSE(MemoryLease(pool, 8 * kMiB).try_grow(2 * kMiB));
}

TEST(MemoryPool, ExhaustedMemoryRefusesOnlyLargeLeasesThatHaveALimit) {
  MemoryPool pool("test");
  set_max_resident_bytes(0);
  EXPECT_FALSE(MemoryLease(pool, 8 * kMiB).try_grow(kMiB));
  EXPECT_TRUE(MemoryLease(pool, 8 * kMiB).try_grow(100 * kKiB));
  EXPECT_TRUE(MemoryLease(pool, SIZE_MAX).try_grow(kMiB));
  set_max_resident_bytes(SIZE_MAX);
  EXPECT_TRUE(MemoryLease(pool, 8 * kMiB).try_grow(kMiB));
}

}  // namespace
}  // namespace quorate
