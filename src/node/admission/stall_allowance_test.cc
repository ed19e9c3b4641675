#include "node/admission/stall_allowance.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

using std::chrono::milliseconds;

class StallAllowanceTest : public testing::Test {
 protected:
  StallAllowanceTest() { run_seconds(5, 1000); }

  // Commits every 100 ms. The rates are counts a second.
  void run_seconds(int second_count, size_t commit_rate, size_t retry_rate = 0) {
    for (int index = 0; index < 10 * second_count; ++index) {
      now_ += milliseconds(100);
      commit_index_ = commit_index_ + commit_rate / 10;
      allowance_.record_sample(commit_index_, /*outstanding_count=*/1, /*has_window=*/true, now_);
      allowance_.record_outcomes(commit_rate / 10, retry_rate / 10);
    }
  }

  int64_t get_allowance_ms() const { return allowance_.get_latency() / milliseconds(1); }

  StallAllowance allowance_;
  TimePoint now_;
  Index commit_index_;
};

TEST_F(StallAllowanceTest, StaysIfTheRateRecoversAndThenDecays) {
  EXPECT_EQ(get_allowance_ms(), 0);
  run_seconds(2, 500);
  run_seconds(5, 1000);
  EXPECT_GT(get_allowance_ms(), 100);
  run_seconds(60, 1000);
  EXPECT_EQ(get_allowance_ms(), 0);
}

TEST_F(StallAllowanceTest, IsUndoneIfTheRateDoesNotRecover) {
  run_seconds(2, 500);
  EXPECT_EQ(get_allowance_ms(), 130);
  run_seconds(5, 500);
  EXPECT_EQ(get_allowance_ms(), 0);
}

TEST_F(StallAllowanceTest, EndsWhenClientsTimeOut) {
  run_seconds(2, 500);
  run_seconds(2, 1000, /*retry_rate=*/200);
  EXPECT_EQ(get_allowance_ms(), 0);
}

}  // namespace
}  // namespace quorate::node
