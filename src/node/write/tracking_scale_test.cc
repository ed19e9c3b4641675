// Prints what a write costs on its way through the tracker, the filter and the master's queue, by the number
// of writes that are outstanding. The counts go far past what admission allows.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <ctime>

#include "node/write/write_tracker.h"

namespace quorate::node {
namespace {

constexpr uint64_t kConnectionCount = 10'000;
constexpr uint64_t kWritesPerStep = 100;
constexpr uint64_t kMeasuredWriteCount = 200'000;

class TrackingScaleTest : public testing::TestWithParam<uint64_t> {
 protected:
  void submit_writes() {
    for (uint64_t index = 0; index < kWritesPerStep; ++index) {
      tracker_.submit(
          {.connection_id = 1 + submitted_count_++ % kConnectionCount,
           .submitted_at = now_,
           .deadline = now_ + std::chrono::hours(1),
           .work = make_shared_bytes(std::to_string(submitted_count_)),
           .on_outcome =
               [this](const WriteOutcome& outcome) { success_count_ += outcome.result.error ? 0 : 1; },
           .is_idempotent = true},
          now_);
    }
    now_ += std::chrono::milliseconds(1);
    tracker_.expire_writes(now_);
  }

  void commit_writes() {
    std::vector<execution::OwnResult> results;
    for (uint64_t index = 0; index < kWritesPerStep; ++index) {
      execution::CommandQueue::Lane* lane = queue_.pop();
      results.push_back({lane->get_current_task().id.number, ++last_index_, {}});
      queue_.finish(*lane, {});
    }
    queue_.set_backlog(0, 0);
    tracker_.record_results(std::move(results));
    tracker_.complete_through(last_index_, now_);
  }

  TimePoint now_ = TimePoint() + std::chrono::hours(1);
  uint64_t submitted_count_ = 0;
  uint64_t success_count_ = 0;
  Index last_index_;
  execution::CommandQueue queue_;
  EscalationFilter filter_;
  WriteTracker tracker_{{9},
                        [this](const Escalation& escalation) {
                          for (auto& task : filter_.accept_writes(escalation, now_))
                            queue_.push(std::move(task));
                        },
                        now_};
};

TEST_P(TrackingScaleTest, CommitsWritesBehindABacklog) {
  tracker_.connect_master({1}, now_);
  while (submitted_count_ < GetParam()) submit_writes();
  const std::clock_t start = std::clock();
  while (last_index_.value < kMeasuredWriteCount) {
    submit_writes();
    commit_writes();
  }
  const double cpu_seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  fmt::print("{} outstanding writes: {:.2f} us of CPU time a write\n", GetParam(),
             1e6 * cpu_seconds / kMeasuredWriteCount);
  EXPECT_EQ(success_count_, kMeasuredWriteCount);
  EXPECT_EQ(tracker_.get_outstanding_count(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(OutstandingCount, TrackingScaleTest, testing::Values(1000, 100'000, 1'000'000));

}  // namespace
}  // namespace quorate::node
