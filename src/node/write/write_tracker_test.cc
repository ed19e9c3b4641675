#include "node/write/write_tracker.h"

#include <gmock/gmock.h>

#include <map>

#include "base/limits.h"
#include "base/memory/memory_shares.h"

namespace quorate::node {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class WriteTrackerTest : public testing::Test {
 protected:
  // Writes are numbered from 1, in the order of these calls.
  void submit(SubmittedWrite write = {.connection_id = 1}) {
    write.submitted_at = now_;
    if (!write.work) write.work = make_shared_bytes("");
    write.on_outcome = [this, number = ++last_number_](const WriteOutcome& outcome) {
      outcomes_[number] = outcome.result.error ? outcome.result.error->sqlstate : "ok";
    };
    ASSERT_FALSE(tracker_.get_admission().admit_write(write.priority, {}));
    tracker_.submit(std::move(write), now_);
    tracker_.flush(now_);
  }

  // Submits a write on connection 1, and later an equal one on connection 2.
  void submit_attempt_and_retry(bool is_idempotent = true) {
    start_term(1);
    submit({.connection_id = 1, .work = make_shared_bytes("request"), .is_idempotent = is_idempotent});
    advance_time(milliseconds(100));
    submit({.connection_id = 2, .work = make_shared_bytes("request"), .is_idempotent = is_idempotent});
  }

  void start_term(uint64_t term) {
    filter_ = {};
    executed_numbers_.clear();
    tracker_.connect_master({term}, now_);
  }

  void advance_time(Duration duration) {
    now_ += duration;
    tracker_.expire_writes(now_);
  }

  TimePoint now_ = TimePoint() + std::chrono::hours(1);
  bool is_link_up_ = true;
  EscalationFilter filter_;
  std::vector<uint64_t> executed_numbers_;
  std::vector<uint64_t> cancelled_connection_ids_;
  uint64_t last_number_ = 0;
  std::map<uint64_t, std::string> outcomes_;
  WriteTracker tracker_{{9},
                        [this](const Escalation& escalation) {
                          if (!is_link_up_) return;
                          if (filter_.accepts_cancellations(escalation)) {
                            std::ranges::copy(escalation.cancelled_connection_ids,
                                              std::back_inserter(cancelled_connection_ids_));
                          }
                          for (const auto& task : filter_.accept_writes(escalation, now_)) {
                            executed_numbers_.push_back(task.id.number);
                          }
                        },
                        now_};
};

TEST_F(WriteTrackerTest, AdmitsLightConnectionWhilePipelinesFillTheShare) {
  start_term(1);
  const std::string large_work(get_memory_shares().outstanding_write_bytes, 'x');
  submit({.connection_id = 1, .work = make_shared_bytes(large_work)});
  submit({.connection_id = 2, .work = make_shared_bytes(large_work)});
  for (int count = 0; count < 5; ++count) submit({.connection_id = 3, .work = make_shared_bytes("small")});
  EXPECT_THAT(outcomes_, ElementsAre(Pair(2, "53000"), Pair(7, "53000")));
}

TEST_F(WriteTrackerTest, SendsOneLargeWriteInEachFlush) {
  for (int count = 0; count < 2; ++count)
    submit({.connection_id = 1, .work = make_shared_bytes(std::string(8 * kMiB, 'x'))});
  submit();
  for (const uint64_t term : {1, 2}) {
    start_term(term);
    EXPECT_THAT(executed_numbers_, ElementsAre(1));
    advance_time(milliseconds(1));
    EXPECT_THAT(executed_numbers_, ElementsAre(1, 2));
    advance_time(milliseconds(1));
    EXPECT_THAT(executed_numbers_, ElementsAre(1, 2, 3));
  }
}

TEST_F(WriteTrackerTest, AnswersOnlyAfterCommit) {
  start_term(1);
  submit();
  tracker_.record_results({{1, {5}, {}}});
  tracker_.complete_through({4}, now_);
  EXPECT_THAT(outcomes_, IsEmpty());
  tracker_.complete_through({5}, now_);
  EXPECT_THAT(outcomes_, ElementsAre(Pair(1, "ok")));
}

TEST_F(WriteTrackerTest, BrokenLinkNeitherDuplicatesNorReorders) {
  start_term(1);
  submit();
  is_link_up_ = false;
  submit();
  is_link_up_ = true;
  submit();  // Arrives before the origin has noticed the new connection.
  EXPECT_THAT(executed_numbers_, ElementsAre(1));
  tracker_.connect_master({1}, now_);
  submit();
  EXPECT_THAT(executed_numbers_, ElementsAre(1, 2, 3, 4));
}

TEST_F(WriteTrackerTest, NewMasterGetsExactlyTheWritesThatItsLogLacks) {
  start_term(1);
  for (int index = 0; index < 3; ++index) submit();
  tracker_.record_results({{1, {5}, {}}, {2, {6}, {}}});
  tracker_.disconnect_master(now_);
  submit();
  tracker_.discard_results_after({5});
  start_term(2);
  EXPECT_THAT(executed_numbers_, ElementsAre(2, 3, 4));
  tracker_.complete_through({6}, now_);
  EXPECT_THAT(outcomes_, ElementsAre(Pair(1, "ok")));
}

TEST_F(WriteTrackerTest, ReportsNoEffectOnlyForWritesThatWereNeverSent) {
  start_term(1);
  submit();
  tracker_.disconnect_master(now_);
  submit();
  submit({.connection_id = 1, .deadline = now_ + milliseconds(10)});
  advance_time(milliseconds(20));
  advance_time(limits::kMaxMasterWait);
  submit();
  EXPECT_THAT(outcomes_, ElementsAre(Pair(1, "40003"), Pair(2, "57P03"), Pair(3, "57014"), Pair(4, "57P03")));
}

TEST_F(WriteTrackerTest, CancelledWriteInTheLogIsNeverReportedCancelled) {
  start_term(1);
  submit();
  submit();
  tracker_.record_results({{1, {5}, {}}, {2, {6}, {}}});
  tracker_.cancel(1, now_);
  tracker_.complete_through({5}, now_);
  advance_time(milliseconds(1000));
  EXPECT_THAT(outcomes_, ElementsAre(Pair(1, "ok"), Pair(2, "40003")));
}

TEST_F(WriteTrackerTest, CancellationWaitsForTheMaster) {
  start_term(1);
  submit();
  tracker_.disconnect_master(now_);
  tracker_.cancel(1, now_);
  advance_time(milliseconds(1000));
  submit();
  tracker_.connect_master({1}, now_);
  EXPECT_THAT(cancelled_connection_ids_, ElementsAre(1));
}

TEST_F(WriteTrackerTest, LostCancellationIsSentAgain) {
  start_term(1);
  submit();
  is_link_up_ = false;
  tracker_.cancel(1, now_);
  submit();
  is_link_up_ = true;
  tracker_.connect_master({1}, now_);
  EXPECT_THAT(cancelled_connection_ids_, ElementsAre(1));
}

TEST_F(WriteTrackerTest, RepeatedCancellationDoesNotStopALaterWrite) {
  start_term(1);
  submit();
  tracker_.cancel(1, now_);
  submit();
  tracker_.connect_master({1}, now_);
  EXPECT_THAT(cancelled_connection_ids_, ElementsAre(1));
}

TEST_F(WriteTrackerTest, WriteThatOutlivesThreeMastersIsNotSentToAFourth) {
  submit();
  for (uint64_t term = 1; term <= 4; ++term) start_term(term);
  EXPECT_THAT(executed_numbers_, IsEmpty());
  EXPECT_THAT(outcomes_, ElementsAre(Pair(1, "40003")));
}

TEST_F(WriteTrackerTest, RetryJoinsTheAttemptInFlight) {
  submit_attempt_and_retry();
  tracker_.record_results({{1, {5}, {}}});
  tracker_.complete_through({5}, now_);
  EXPECT_THAT(executed_numbers_, ElementsAre(1));
  EXPECT_THAT(outcomes_, ElementsAre(Pair(1, "ok"), Pair(2, "ok")));
}

TEST_F(WriteTrackerTest, OnlyTheSharedQueuesPausePipelines) {
  // Each write is executed after `execution_delay`, and commits 50 ms later.
  const auto is_paused_after_writes = [&](Duration execution_delay) {
    for (int count = 0; count < 10; ++count) {
      submit();
      advance_time(execution_delay);
      tracker_.record_results({{last_number_, {last_number_}, {}}});
      tracker_.complete_through({}, now_);
      advance_time(milliseconds(50));
      tracker_.complete_through({last_number_}, now_);
    }
    Admission& admission = tracker_.get_admission();
    for (int count = 0; count < 100; ++count) admission.admit_write(Priority::kNormal, {1});
    const bool is_paused = admission.check_write(Priority::kNormal, {100}) == AdmissionVerdict::kPause;
    for (int count = 0; count < 100; ++count) admission.release_write(Priority::kNormal);
    return is_paused;
  };
  start_term(1);
  EXPECT_FALSE(is_paused_after_writes(milliseconds(1)));
  EXPECT_TRUE(is_paused_after_writes(milliseconds(100)));
  tracker_.set_path_delays(/*unshared_delay=*/milliseconds(100), /*quorum_lag=*/{});
  EXPECT_FALSE(is_paused_after_writes(milliseconds(100)));
  tracker_.set_path_delays(/*unshared_delay=*/{}, /*quorum_lag=*/milliseconds(40));
  EXPECT_TRUE(is_paused_after_writes(milliseconds(1)));
}

TEST_F(WriteTrackerTest, EqualWriteWithoutRequestIdExecutesAgain) {
  submit_attempt_and_retry(/*is_idempotent=*/false);
  EXPECT_THAT(executed_numbers_, ElementsAre(1, 2));
}

TEST_F(WriteTrackerTest, RetryOutlivesTheCancellationOfItsAttempt) {
  submit_attempt_and_retry();
  tracker_.cancel(1, now_);
  advance_time(milliseconds(1000));
  EXPECT_THAT(executed_numbers_, ElementsAre(1, 2));
  EXPECT_THAT(outcomes_, ElementsAre(Pair(1, "40003")));
}

TEST_F(WriteTrackerTest, CancelledRetryLeavesItsAttempt) {
  submit_attempt_and_retry();
  tracker_.cancel(2, now_);
  tracker_.record_results({{1, {5}, {}}});
  tracker_.complete_through({5}, now_);
  EXPECT_THAT(outcomes_, ElementsAre(Pair(1, "ok"), Pair(2, "57014")));
}

TEST_F(WriteTrackerTest, JoinedRetryStaysAheadOfItsConnectionsNextWrite) {
  submit_attempt_and_retry();
  submit({.connection_id = 2, .work = make_shared_bytes("next")});
  EXPECT_THAT(executed_numbers_, ElementsAre(1, 2, 3));
  tracker_.record_results({{2, {5}, {}}});
  tracker_.complete_through({5}, now_);
  EXPECT_THAT(outcomes_, ElementsAre(Pair(2, "ok")));
}

}  // namespace
}  // namespace quorate::node
