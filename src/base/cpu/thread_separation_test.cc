#include "base/cpu/thread_separation.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

class ThreadSeparationTest : public testing::Test {
 protected:
  static constexpr ThreadSeparation::Usage kModerateUsage{5, 3, 0.1, 0.6, 0.2};

  // Returns the decision after `period_count` periods of 100 ms.
  bool report_usage(const ThreadSeparation::Usage& usage, int period_count = 20) {
    bool is_separated = false;
    while (period_count-- > 0)
      is_separated = separation_.update(usage, now_ += std::chrono::milliseconds(100));
    return is_separated;
  }

  ThreadSeparation separation_;
  TimePoint now_;
};

TEST_F(ThreadSeparationTest, NeedsFiveCpusThatTheNodeOwns) {
  EXPECT_TRUE(report_usage(kModerateUsage));
  EXPECT_TRUE(report_usage({5, /*reserved_count=*/2, 0.1, 0.6, 0.2}));
  EXPECT_FALSE(report_usage({5, /*reserved_count=*/0, 0.1, 0.6, 0.2}, /*period_count=*/1));
  EXPECT_FALSE(report_usage({/*cpu_count=*/4, 2, 0.1, 0.6, 0.2}));
}

TEST_F(ThreadSeparationTest, EndsWhileAGroupFillsItsCpus) {
  EXPECT_FALSE(report_usage({5, 3, /*last_worker=*/0.7, 0.6, 0.2}));
  EXPECT_FALSE(report_usage({5, 3, 0.1, /*foreground=*/0.95, 0.2}));
  EXPECT_FALSE(report_usage({5, 3, 0, 0.6, /*background=*/0.95}));
  EXPECT_TRUE(report_usage({8, 4, 0.1, /*foreground=*/2, 0.2}));
}

TEST_F(ThreadSeparationTest, SurvivesOneBusyPeriodAndReturnsAfterADelay) {
  constexpr ThreadSeparation::Usage kBusyUsage{5, 3, 0.1, 0.6, /*background=*/0.9};
  report_usage(kModerateUsage);
  EXPECT_TRUE(report_usage(kBusyUsage, /*period_count=*/1));
  EXPECT_FALSE(report_usage(kBusyUsage));
  EXPECT_FALSE(report_usage(kModerateUsage, /*period_count=*/5));
  EXPECT_TRUE(report_usage(kModerateUsage));
}

}  // namespace
}  // namespace quorate
