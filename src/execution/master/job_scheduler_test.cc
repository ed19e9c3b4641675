#include "execution/master/job_scheduler.h"

#include <gtest/gtest.h>

#include "base/limits.h"
#include "base/temporary_directory.h"

namespace quorate::execution {
namespace {

constexpr int64_t kJobCount = 50'000;
constexpr ptrdiff_t kFinishedJobsPerStep = 1000;
constexpr size_t kMaxStartedJobCount = 32'768 + 1024;  // The limit, and one more scan.

// The test's thread stands for the master's workers and the apply thread.
struct JobSchedulerTest : testing::Test {
  void commit_records(RecordChanges changes) {
    records.install(++index, std::move(changes));
    scheduler.add_pending_jobs(records.apply_through(index));
  }

  void queue_jobs(int64_t first_id, int64_t last_id, const sql::Job& job = {}) {
    RecordChanges changes;
    for (int64_t id = first_id; id <= last_id; ++id)
      changes.writes.push_back({sql::make_pending_job_key(id), sql::encode_job(job)});
    commit_records(std::move(changes));
  }

  // Finishes at least one of the started jobs, and returns them.
  std::vector<int64_t> finish_started_jobs() {
    do {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      std::ranges::copy(started_ids.take_all(), std::back_inserter(unfinished_ids));
    } while (unfinished_ids.empty());
    EXPECT_LE(unfinished_ids.size(), kMaxStartedJobCount);
    const auto end = unfinished_ids.begin() + std::min(std::ssize(unfinished_ids), kFinishedJobsPerStep);
    const std::vector<int64_t> ids(unfinished_ids.begin(), end);
    unfinished_ids.erase(unfinished_ids.begin(), end);
    RecordChanges changes;
    for (const int64_t id : ids) changes.writes.push_back({sql::make_pending_job_key(id), std::nullopt});
    commit_records(std::move(changes));
    for (const int64_t id : ids) scheduler.release_job(id);
    return ids;
  }

  void finish_all_jobs() {
    while (!records.load_pending_jobs(1, 1).empty() && !HasFailure()) finish_started_jobs();
  }

  const TemporaryDirectory directory;
  storage::RecordStore store{directory.get_path() / "records", 16 * kMiB};
  RecordState records{store};
  Index index;
  Mailbox<int64_t> started_ids;
  std::deque<int64_t> unfinished_ids;
  std::atomic<size_t> parked_count = 0;
  JobScheduler scheduler{records, parked_count, [this](std::span<const sql::PendingJobHeader> jobs) {
                           for (const auto& job : jobs) started_ids.push(job.id);
                         }};
};

TEST_F(JobSchedulerTest, JobsThatCommitAfterAHigherIdStayWithinTheWindow) {
  queue_jobs(kJobCount + 1, kJobCount + 1);
  finish_started_jobs();
  queue_jobs(1, kJobCount);
  finish_all_jobs();
}

TEST_F(JobSchedulerTest, EvictedJobsLeaveTheWindowAndStartAgain) {
  queue_jobs(1, kJobCount);
  std::vector<int> start_counts(kJobCount + 1);
  while (start_counts.back() == 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    for (const int64_t id : started_ids.take_all()) {
      ++start_counts[id];
      scheduler.evict_job(id, /*waits_for_load=*/id < kJobCount);
    }
  }
  EXPECT_EQ(std::ranges::count(start_counts, 1), kJobCount);
  EXPECT_EQ(finish_started_jobs(), std::vector{kJobCount});
  scheduler.resume_load_waiters();
  finish_all_jobs();
}

TEST_F(JobSchedulerTest, RetriedJobsDoNotStarveANewOne) {
  queue_jobs(1, kJobCount);
  finish_all_jobs();
  queue_jobs(1, kJobCount);
  queue_jobs(kJobCount + 1, kJobCount + 1);
  for (size_t retry_count = 0;;) {
    const std::vector<int64_t> ids = finish_started_jobs();
    if (std::ranges::count(ids, kJobCount + 1) > 0) break;
    ASSERT_LT(retry_count += ids.size(), 2 * kJobCount);
    for (const int64_t id : ids) queue_jobs(id, id);
  }
}

TEST_F(JobSchedulerTest, UniqueJobOfAnOldTransactionWaitsAfterItsCommit) {
  // The second group exceeds the window, so part of it is found by a scan.
  for (const int64_t last_id : {int64_t{1}, kJobCount}) {
    const TimePoint committed_at = Clock::now();
    queue_jobs(1, last_id, {.enqueued_at_us = 1, .is_unique = true});
    finish_started_jobs();
    EXPECT_GE(Clock::now() - committed_at, limits::kUniqueJobDelay);
    finish_all_jobs();
  }
}

}  // namespace
}  // namespace quorate::execution
