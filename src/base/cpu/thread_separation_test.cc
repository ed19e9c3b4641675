#include "base/cpu/thread_separation.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using enum ThreadSeparation::Level;

class ThreadSeparationTest : public testing::Test {
 protected:
  static constexpr ThreadSeparation::Usage kModerateUsage{5, 3, 0.1, 0.5, 0.6, 0.2};

  // Returns the level after `period_count` periods of 100 ms.
  ThreadSeparation::Level report_usage(const ThreadSeparation::Usage& usage, int period_count = 20) {
    ThreadSeparation::Level level = kNone;
    while (period_count-- > 0) level = separation_.update(usage, now_ += std::chrono::milliseconds(100));
    return level;
  }

  ThreadSeparation separation_;
  TimePoint now_;
};

TEST_F(ThreadSeparationTest, NeedsEnoughCpusThatTheNodeOwns) {
  EXPECT_EQ(report_usage(kModerateUsage), kNetwork);
  EXPECT_EQ(report_usage({5, /*reserved_count=*/2, 0.1, 0.5, 0.6, 0.2}), kNetwork);
  EXPECT_EQ(report_usage({5, /*reserved_count=*/0, 0.1, 0.5, 0.6, 0.2}, /*period_count=*/1), kNone);
  EXPECT_EQ(report_usage({/*cpu_count=*/3, 0, 0.1, 0.5, 0.6, 0.2}), kNone);
}

TEST_F(ThreadSeparationTest, EndsWhileAGroupFillsItsCpus) {
  EXPECT_EQ(report_usage({5, 3, /*last_worker=*/0.7, 0.5, 0.6, 0.2}), kNone);
  EXPECT_EQ(report_usage({5, 3, 0, 0.5, 0.6, /*background=*/0.95}), kNone);
  EXPECT_EQ(report_usage({5, 3, 0.1, 0.5, /*foreground=*/0.95, 0.2}), kBackground);
  EXPECT_EQ(report_usage({5, 3, 0.1, 0.5, /*foreground=*/1.4, 0.2}), kNone);
  EXPECT_EQ(report_usage({8, 4, 0.1, 0.5, /*foreground=*/2, 0.2}), kNetwork);
}

TEST_F(ThreadSeparationTest, PinsTheFirstWorkerOnOwnCpusOfWhichNoneIsReserved) {
  ThreadSeparation::Usage usage{.cpu_count = 4, .foreground = 2, .owns_cpus = true};
  EXPECT_EQ(report_usage(usage), kFirstWorker);
  usage.owns_cpus = false;
  EXPECT_EQ(report_usage(usage, /*period_count=*/1), kNone);
}

TEST_F(ThreadSeparationTest, SurvivesOneBusyPeriodAndReturnsAfterADelay) {
  constexpr ThreadSeparation::Usage kBusyUsage{5, 3, 0.1, 0.5, 0.6, /*background=*/0.9};
  report_usage(kModerateUsage);
  EXPECT_EQ(report_usage(kBusyUsage, /*period_count=*/1), kNetwork);
  EXPECT_EQ(report_usage(kBusyUsage), kNone);
  EXPECT_EQ(report_usage(kModerateUsage, /*period_count=*/5), kNone);
  EXPECT_EQ(report_usage(kModerateUsage), kNetwork);
}

}  // namespace
}  // namespace quorate
