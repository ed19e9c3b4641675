#include "node/admission/admission.h"

#include <gmock/gmock.h>

#include "base/memory/memory_shares.h"

namespace quorate::node {
namespace {

using std::chrono::milliseconds;

constexpr size_t kDeepPipelineCount = 10'000;

class AdmissionTest : public testing::Test {
 protected:
  // Reports commits whose latency keeps rising, then admits writes until the window is full.
  void fill_window(size_t connection_count) {
    const TimePoint start = TimePoint() + std::chrono::hours(1);
    for (size_t index = 0; index < kDeepPipelineCount; ++index)
      admission_.admit_write(Priority::kNormal, index);
    for (uint32_t index = 0; index < kDeepPipelineCount; ++index) {
      admission_.record_commit(Priority::kNormal, start, Index{index},
                               start + index * std::chrono::microseconds(100));
      admission_.release_write(Priority::kNormal);
    }
    admission_.set_busy_connection_count(Priority::kNormal, connection_count);
    while (!admission_.admit_write(Priority::kNormal, kDeepPipelineCount)) ++admitted_count_;
  }

  Admission admission_;
  size_t admitted_count_ = 0;
};

TEST_F(AdmissionTest, FullWindowRefusesUntilAWriteEnds) {
  fill_window(1000);
  const std::optional<Error> error = admission_.admit_write(Priority::kNormal, 0);
  ASSERT_TRUE(error);
  EXPECT_EQ(error->sqlstate, "53000");
  EXPECT_THAT(error->detail, testing::MatchesRegex("retry_after_ms=[0-9]+"));
  admission_.release_write(Priority::kNormal);
  EXPECT_FALSE(admission_.admit_write(Priority::kNormal, 0));
}

TEST_F(AdmissionTest, DeepPipelineCrowdsOutNoOtherConnectionOrPriority) {
  fill_window(10);
  EXPECT_LT(admitted_count_, 1000);
  EXPECT_FALSE(admission_.admit_write(Priority::kNormal, 0));
  EXPECT_FALSE(admission_.admit_write(Priority::kLow, kDeepPipelineCount));
}

TEST_F(AdmissionTest, SmallestWindowAdmitsTheFirstWriteOfSixteenConnections) {
  for (size_t index = 0; index < 300; ++index) admission_.admit_write(Priority::kNormal, index);
  for (int count = 0; count < 30; ++count) admission_.record_retry(Priority::kNormal, TimePoint());
  admission_.set_busy_connection_count(Priority::kNormal, 15);
  admission_.set_busy_connection_count(Priority::kLow, 1000);
  EXPECT_TRUE(admission_.admit_write(Priority::kNormal, 1));
  EXPECT_FALSE(admission_.admit_write(Priority::kNormal, 0));
  EXPECT_TRUE(admission_.admit_write(Priority::kNormal, 0));
}

TEST_F(AdmissionTest, FloodOfConnectionsDoesNotPassAsALonePipeline) {
  fill_window(10);
  admission_.set_busy_connection_count(Priority::kNormal, 1);
  size_t newcomer_count = 0;
  while (!admission_.admit_write(Priority::kNormal, 0)) ++newcomer_count;
  EXPECT_LT(newcomer_count, admitted_count_);
}

TEST_F(AdmissionTest, PipelineIsNotLoneWhileOtherClientsReconnect) {
  const TimePoint start = TimePoint() + std::chrono::hours(2);
  fill_window(10);
  admission_.check_backlogs(start);
  admission_.set_busy_connection_count(Priority::kNormal, 1);
  admission_.check_backlogs(start + milliseconds(100));
  EXPECT_TRUE(admission_.admit_write(Priority::kNormal, kDeepPipelineCount));
  admission_.check_backlogs(start + milliseconds(2000));
  EXPECT_FALSE(admission_.admit_write(Priority::kNormal, kDeepPipelineCount));
}

TEST_F(AdmissionTest, WindowIsRemovedOnAnIdleNode) {
  const TimePoint start = TimePoint() + std::chrono::hours(2);
  fill_window(10);
  admission_.check_backlogs(start);
  for (size_t index = 0; index < admitted_count_; ++index) admission_.release_write(Priority::kNormal);
  for (int elapsed_ms = 10; elapsed_ms <= 700; elapsed_ms += 10)
    admission_.check_backlogs(start + milliseconds(elapsed_ms));
  for (size_t index = 0; index < 2 * admitted_count_; ++index)
    ASSERT_FALSE(admission_.admit_write(Priority::kNormal, kDeepPipelineCount));
}

TEST_F(AdmissionTest, LonePipelineMeetsOnlyTheFixedLimit) {
  fill_window(1);
  EXPECT_EQ(admitted_count_, get_memory_shares().outstanding_write_count);
}

}  // namespace
}  // namespace quorate::node
