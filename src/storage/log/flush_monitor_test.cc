#include "storage/log/flush_monitor.h"

#include <gtest/gtest.h>

namespace quorate::storage {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

class FlushMonitorTest : public testing::Test {
 protected:
  void record_flushes(int count, size_t byte_count, Duration duration) {
    for (int index = 0; index < count; ++index) {
      now_ += duration + microseconds(500);
      monitor_.record_flush(byte_count, duration, now_);
    }
  }

  FlushMonitor monitor_;
  TimePoint now_ = TimePoint() + seconds(100);
};

TEST_F(FlushMonitorTest, LogIsBusyOnlyAtAHighByteRate) {
  record_flushes(1000, 4 * kKiB, milliseconds(5));
  EXPECT_FALSE(monitor_.is_log_busy(now_));
  record_flushes(1, 4 * kKiB, milliseconds(100));
  EXPECT_FALSE(monitor_.is_disk_congested(now_));
  record_flushes(100, 16 * kKiB, microseconds(500));
  EXPECT_TRUE(monitor_.is_log_busy(now_));
  EXPECT_FALSE(monitor_.is_log_busy(now_ + seconds(1)));
}

TEST_F(FlushMonitorTest, PauseGrowsWithTheDelayAndIsBounded) {
  record_flushes(1000, 16 * kKiB, microseconds(500));
  record_flushes(1, 16 * kKiB, milliseconds(3));
  record_flushes(1, 4 * kMiB, milliseconds(15));
  EXPECT_FALSE(monitor_.is_disk_congested(now_));
  record_flushes(1, 16 * kKiB, milliseconds(5));
  EXPECT_TRUE(monitor_.is_disk_congested(now_ + milliseconds(100)));
  EXPECT_FALSE(monitor_.is_disk_congested(now_ + milliseconds(200)));
  record_flushes(5, 256 * kKiB, milliseconds(50));
  EXPECT_TRUE(monitor_.is_disk_congested(now_ + milliseconds(900)));
  EXPECT_FALSE(monitor_.is_disk_congested(now_ + seconds(1)));
}

TEST_F(FlushMonitorTest, DiskThatStaysSlowIsNotCongested) {
  record_flushes(1000, 64 * kKiB, microseconds(500));
  record_flushes(100, 64 * kKiB, milliseconds(8));
  EXPECT_TRUE(monitor_.is_disk_congested(now_));
  record_flushes(4000, 64 * kKiB, milliseconds(8));
  EXPECT_FALSE(monitor_.is_disk_congested(now_));
}

}  // namespace
}  // namespace quorate::storage
