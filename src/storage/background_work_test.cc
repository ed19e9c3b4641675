#include "storage/background_work.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <thread>

#include "storage/log/flush_monitor.h"

namespace quorate::storage {
namespace {

void run_long_slice() {
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  for (int count = 0; count < 100; ++count) pace_background_work();
}

void set_log_busy_until(TimePoint time) {
  get_flush_monitor().record_flush(kMiB, std::chrono::microseconds(1), time - std::chrono::seconds(1));
}

TEST(BackgroundWorkTest, PausesOnlyBesideABusyLogAndWithinItsLimit) {
  const BackgroundWork work(std::chrono::nanoseconds(1));
  run_long_slice();
  EXPECT_EQ(work.get_total_pause(), Duration());

  set_log_busy_until(Clock::now() + std::chrono::hours(1));
  const absl::Cleanup reset_monitor = [] { set_log_busy_until(Clock::now()); };
  {
    const BackgroundWork urgent_work(Duration{});
    run_long_slice();
    EXPECT_EQ(urgent_work.get_total_pause(), Duration());
  }
  EXPECT_EQ(work.get_total_pause(), Duration());
  run_long_slice();
  const Duration total_pause = work.get_total_pause();
  EXPECT_GT(total_pause, Duration());
  run_long_slice();
  EXPECT_EQ(work.get_total_pause(), total_pause);
}

}  // namespace
}  // namespace quorate::storage
