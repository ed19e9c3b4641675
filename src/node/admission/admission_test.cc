#include "node/admission/admission.h"

#include <gmock/gmock.h>

#include "base/memory/memory_shares.h"
#include "node/admission/block_queue.h"

namespace quorate::node {
namespace {

using std::chrono::milliseconds;

constexpr Priority kNormal = Priority::kNormal;
constexpr size_t kOutstandingCount = 5000;
constexpr ClientLoad kDeepPipeline{.write_count = 10'000};

class AdmissionTest : public testing::Test {
 protected:
  AdmissionTest() {
    for (size_t count = 0; count < kOutstandingCount; ++count) admission_.admit_write(kNormal, kDeepPipeline);
  }

  // Reports 10,000 commits a second that have queued for 500 ms.
  void report_queue(size_t connection_count, Duration duration, bool are_retries = false) {
    admission_.set_busy_connection_count(kNormal, connection_count);
    for (const TimePoint end = now_ + duration; now_ < end; now_ += milliseconds(10)) {
      for (int count = 0; count < 100; ++count) {
        admission_.record_commit(kNormal, {now_ - milliseconds(510), now_, milliseconds(500)});
        if (are_retries) admission_.record_retry(kNormal);
      }
      admission_.update_limits(now_);
    }
  }

  bool must_pause(Priority priority, const ClientLoad& client) const {
    return admission_.check_write(priority, client) == AdmissionVerdict::kPause;
  }

  void release_writes(size_t write_count) {
    while (write_count-- > 0) admission_.release_write(kNormal);
  }

  Admission admission_;
  TimePoint now_ = TimePoint() + std::chrono::hours(1);
};

TEST_F(AdmissionTest, OverloadRefusesNewBlocksAndFinishesAdmittedOnes) {
  EXPECT_NE(admission_.try_admit_block(kNormal), nullptr);
  report_queue(kOutstandingCount, milliseconds(400), /*are_retries=*/true);
  EXPECT_EQ(admission_.try_admit_block(kNormal), nullptr);
  EXPECT_TRUE(admission_.admit_write(kNormal, {}));
  EXPECT_FALSE(admission_.admit_write(kNormal, {.is_admitted_block = true}));

  release_writes(kOutstandingCount + 1);
  std::vector<BlockTicket> tickets;
  while (BlockTicket ticket = admission_.try_admit_block(kNormal)) {
    tickets.push_back(std::move(ticket));
    ASSERT_LT(tickets.size(), kOutstandingCount);
  }
  ASSERT_FALSE(tickets.empty());
  tickets.pop_back();
  EXPECT_NE(admission_.try_admit_block(kNormal), nullptr);
}

TEST_F(AdmissionTest, BlocksWaitInOrderUntilAdmittedCancelledOrExpired) {
  report_queue(kOutstandingCount, milliseconds(400), /*are_retries=*/true);
  BlockQueue queue(admission_);
  std::vector<std::string> outcomes;
  const auto add_waiter = [&](const std::string& name, Interrupt interrupt = {}) {
    queue.add_waiter(kNormal, std::move(interrupt), now_, [&, name](BlockTicketOrError outcome) {
      const auto* error = std::get_if<Error>(&outcome);
      outcomes.push_back(name + " " + (error != nullptr ? error->sqlstate : "admitted"));
    });
  };
  add_waiter("old");
  queue.poll(now_ += BlockQueue::kMaxWait / 2);
  add_waiter("cancelled", {.is_cancelled = std::make_shared<std::atomic<bool>>(true)});
  add_waiter("first");
  add_waiter("second");
  queue.poll(now_ += BlockQueue::kMaxWait / 2);
  release_writes(kOutstandingCount);
  EXPECT_EQ(queue.try_admit(kNormal), nullptr);
  queue.poll(now_);
  EXPECT_EQ(outcomes,
            (std::vector<std::string>{"old 53000", "cancelled 57014", "first admitted", "second admitted"}));
  EXPECT_NE(queue.try_admit(kNormal), nullptr);
}

TEST_F(AdmissionTest, StandingQueuePausesPipelinesAndRefusesNothing) {
  EXPECT_FALSE(must_pause(kNormal, kDeepPipeline));
  report_queue(10, milliseconds(10'000));
  EXPECT_TRUE(must_pause(kNormal, kDeepPipeline));
  EXPECT_FALSE(admission_.admit_write(kNormal, kDeepPipeline));
  EXPECT_FALSE(must_pause(kNormal, {.write_count = 10}));
  EXPECT_FALSE(must_pause(Priority::kLow, kDeepPipeline));
  release_writes(kOutstandingCount - 1000);
  EXPECT_FALSE(must_pause(kNormal, kDeepPipeline));
}

TEST_F(AdmissionTest, OverduePipelineIsRefusedUnlessItIsAlone) {
  constexpr ClientLoad kOverduePipeline{.write_count = 10'000, .is_overdue = true};
  report_queue(10, milliseconds(200));
  EXPECT_FALSE(must_pause(kNormal, kOverduePipeline));
  const std::optional<Error> error = admission_.admit_write(kNormal, kOverduePipeline);
  ASSERT_TRUE(error);
  EXPECT_EQ(error->sqlstate, "53000");
  EXPECT_THAT(error->detail, testing::MatchesRegex("retry_after_ms=[0-9]+"));
  report_queue(1, milliseconds(200), /*are_retries=*/true);
  EXPECT_TRUE(must_pause(kNormal, kOverduePipeline));
  EXPECT_FALSE(admission_.admit_write(kNormal, kOverduePipeline));
}

TEST_F(AdmissionTest, ManyConnectionsAreRefusedOnceTheOverloadHasLasted) {
  report_queue(1000, milliseconds(300));
  EXPECT_FALSE(admission_.admit_write(kNormal, {}));
  report_queue(1000, milliseconds(200));
  EXPECT_TRUE(admission_.admit_write(kNormal, {}));
  EXPECT_FALSE(must_pause(kNormal, kDeepPipeline));
  EXPECT_FALSE(admission_.admit_write(Priority::kLow, {}));
  release_writes(kOutstandingCount);
  EXPECT_FALSE(admission_.admit_write(kNormal, {}));
}

TEST_F(AdmissionTest, RetriesStartRefusalsAtOnceButSpareLightConnections) {
  report_queue(15, milliseconds(150), /*are_retries=*/true);
  EXPECT_TRUE(admission_.admit_write(kNormal, kDeepPipeline));
  EXPECT_FALSE(admission_.admit_write(kNormal, {}));
}

TEST_F(AdmissionTest, LimitIsRemovedWithoutRefusals) {
  report_queue(15, milliseconds(150), /*are_retries=*/true);
  admission_.update_limits(now_ + milliseconds(600));
  EXPECT_FALSE(must_pause(kNormal, kDeepPipeline));
  EXPECT_FALSE(admission_.admit_write(kNormal, kDeepPipeline));
}

TEST_F(AdmissionTest, PipelinesPauseBeforeTheLimitsOnMemoryRefuseOthers) {
  admission_.set_outstanding_bytes(get_memory_shares().outstanding_write_bytes);
  EXPECT_TRUE(must_pause(kNormal, kDeepPipeline));
  EXPECT_FALSE(must_pause(kNormal, {.write_count = 1}));
  admission_.set_outstanding_bytes(0);
  size_t outstanding_count = kOutstandingCount;
  for (; !must_pause(kNormal, kDeepPipeline); ++outstanding_count)
    ASSERT_FALSE(admission_.admit_write(kNormal, kDeepPipeline));
  while (!admission_.admit_write(kNormal, {})) ++outstanding_count;
  EXPECT_EQ(outstanding_count, get_memory_shares().outstanding_write_count);
}

}  // namespace
}  // namespace quorate::node
