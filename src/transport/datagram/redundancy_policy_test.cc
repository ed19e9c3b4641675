#include "transport/datagram/redundancy_policy.h"

#include <gtest/gtest.h>

namespace quorate::transport {
namespace {

using namespace std::chrono_literals;

// What happens to the 300 segments between two samples.
struct PathBehavior {
  uint32_t loss_count = 0;
  uint32_t spurious_retransmission_count = 0;
  Duration queue_delay{};
};

class RedundancyPolicyTest : public testing::Test {
 protected:
  // Returns the share of the samples after which bytes were copied. `with_copies` applies while they are.
  double run_path(Duration duration, const PathBehavior& without_copies, const PathBehavior& with_copies) {
    int copying_count = 0;
    const int64_t sample_count = duration / 50ms;
    for (int64_t index = 0; index < sample_count; ++index) {
      const PathBehavior& path = is_copying_ ? with_copies : without_copies;
      now_ += 50ms;
      sample_.round_trip = sample_.min_round_trip + path.queue_delay;
      sample_.sent_segment_count += 300;
      sample_.retransmission_count += path.loss_count + path.spurious_retransmission_count;
      sample_.duplicate_count += std::exchange(unreported_count_, path.spurious_retransmission_count);
      policy.add_sample(sample_, now_);
      is_copying_ = policy.admit_bytes(1);
      copying_count += is_copying_ ? 1 : 0;
    }
    return copying_count / static_cast<double>(sample_count);
  }

  double run_path(Duration duration, const PathBehavior& path) { return run_path(duration, path, path); }

  RedundancyPolicy policy;

 private:
  TimePoint now_{1h};
  TcpSample sample_{.min_round_trip = 10ms};
  uint32_t unreported_count_ = 0;
  bool is_copying_ = false;
};

TEST_F(RedundancyPolicyTest, CopiesFromALossUntilLossesHaveEnded) {
  EXPECT_EQ(run_path(5s, {}), 0);
  run_path(100ms, {.loss_count = 1});
  EXPECT_EQ(run_path(RedundancyPolicy::kLossMemory - 1s, {}), 1);
  run_path(2s, {});
  EXPECT_EQ(run_path(5s, {}), 0);
}

TEST_F(RedundancyPolicyTest, IgnoresSpuriousRetransmissions) {
  EXPECT_EQ(run_path(5s, {.spurious_retransmission_count = 2}), 0);
}

TEST_F(RedundancyPolicyTest, IgnoresTheLossesOfAFullQueue) {
  EXPECT_EQ(run_path(5s, {.loss_count = 3, .queue_delay = 50ms}), 0);
  EXPECT_EQ(run_path(5s, {}), 0);
}

TEST_F(RedundancyPolicyTest, BacksOffWhereCopiesCauseAQueue) {
  EXPECT_LT(run_path(300s, {.loss_count = 3}, {.loss_count = 3, .queue_delay = 30ms}), 0.003);
  run_path(RedundancyPolicy::kMaxBackoff, {.loss_count = 3});
  EXPECT_EQ(run_path(5s, {.loss_count = 3}), 1);
}

TEST_F(RedundancyPolicyTest, BacksOffWhereCopiesCauseHeavyLoss) {
  EXPECT_LT(run_path(300s, {.loss_count = 3}, {.loss_count = 100}), 0.003);
}

TEST_F(RedundancyPolicyTest, ResumesSoonAfterOccasionalQueues) {
  run_path(1s, {.loss_count = 3});
  for (int count = 0; count < 10; ++count) {
    EXPECT_GT(run_path(2s, {.loss_count = 3}), 0.9);
    run_path(50ms, {.loss_count = 3, .queue_delay = 10ms});
  }
}

TEST_F(RedundancyPolicyTest, LimitsTheBytesBetweenSamples) {
  run_path(1s, {.loss_count = 3});
  EXPECT_TRUE(policy.admit_bytes(RedundancyPolicy::kMaxBytesPerSample / 2));
  EXPECT_FALSE(policy.admit_bytes(RedundancyPolicy::kMaxBytesPerSample / 2));
}

}  // namespace
}  // namespace quorate::transport
