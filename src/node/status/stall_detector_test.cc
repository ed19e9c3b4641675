#include "node/status/stall_detector.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

using namespace std::chrono_literals;

TEST(StallDetector, ComputingIsProgressAndPollingIsNot) {
  TimePoint now{};
  Duration cpu_time = 1h;
  StallDetector detector(now);
  const auto run_one_minute = [&](Duration cpu_time_per_step) {
    for (const TimePoint end = now + 1min; now < end; now += 100ms) {
      cpu_time += cpu_time_per_step;
      detector.record_unfinished_work(now, [&] { return cpu_time; });
    }
    return detector.get_stall_duration(now);
  };
  EXPECT_LT(run_one_minute(25ms), 2s);
  EXPECT_GE(run_one_minute(0ms), 1min);
  detector.record_progress(now);
  EXPECT_EQ(run_one_minute(100us), 1min);
}

}  // namespace
}  // namespace quorate::node
