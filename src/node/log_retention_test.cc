#include "node/log_retention.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

TEST(LogRetentionTest, IsAShareOfALargeDisk) {
  EXPECT_EQ(get_default_log_retention_bytes({.capacity = 4000 * kGiB, .available = 1500 * kGiB}), 200 * kGiB);
  EXPECT_EQ(get_default_log_retention_bytes({.capacity = 40 * kGiB, .available = 30 * kGiB}), 4 * kGiB);
}

TEST(LogRetentionTest, LogsOfManyNodesLeaveSpaceOnASharedDisk) {
  constexpr size_t kNodeCount = 30;
  std::filesystem::space_info disk{.capacity = 250 * kGiB, .available = 50 * kGiB};
  for (size_t log_bytes = 0; log_bytes < get_default_log_retention_bytes(disk); log_bytes += kMiB)
    disk.available -= kNodeCount * kMiB;
  EXPECT_GT(disk.available, 5 * kGiB);
}

}  // namespace
}  // namespace quorate::node
