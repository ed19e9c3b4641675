// Jobs must finish, and those that cannot run must not stop commands.
#include <gtest/gtest.h>

#include "base/sqlstate.h"
#include "execution/scheduler/task_scheduler.h"

namespace quorate::execution {
namespace {

using Action = TaskScheduler::Action;
using std::chrono::seconds;

struct JobProgressTest : testing::Test {
  void submit_jobs(uint64_t job_count) {
    for (uint64_t id = 1; id <= job_count; ++id)
      scheduler.submit(
          {.id = {{}, id}, .connection_id = id, .work = make_shared_bytes(encode(Work(RunJob{})))});
  }

  void submit_command(uint64_t number) {
    scheduler.submit({.id = {{1}, number}, .work = make_shared_bytes(encode(Work(sql::Command{})))});
  }

  void defer_next_job() {
    TaskScheduler::Run run = scheduler.start_task(now).value();
    ASSERT_EQ(scheduler.fail_attempt(run, {sqlstate::kCannotConnectNow}, now), Action::kStop);
  }

  ConflictTable conflicts{kMiB};
  TaskScheduler scheduler{conflicts, {.max_queued_bytes = kKiB}};
  TimePoint now = Clock::now();
};

TEST_F(JobProgressTest, JobsThatExhaustAPoolTogetherRunAlone) {
  submit_jobs(3);
  std::vector<TaskScheduler::Run> runs;
  while (auto run = scheduler.start_task(now)) {
    ASSERT_TRUE(scheduler.try_continue_long_attempt(*run));
    runs.push_back(*run);
  }
  for (TaskScheduler::Run& run : runs) {
    EXPECT_FALSE(scheduler.start_task(now));
    ASSERT_EQ(scheduler.fail_attempt(run, {sqlstate::kBusy}, now), Action::kStop);
  }
  for (uint64_t id = 1; id <= 3; ++id) {
    TaskScheduler::Run run = scheduler.start_task(now).value();
    EXPECT_EQ(run.task.id.number, id);
    EXPECT_FALSE(scheduler.start_task(now));
    scheduler.finish_task(run, Index{id}, now);
  }
}

TEST_F(JobProgressTest, JobThatFailsAloneIsDeferred) {
  submit_jobs(1);
  for (int attempt = 0; attempt < 2; ++attempt) {
    TaskScheduler::Run run = scheduler.start_task(now).value();
    scheduler.fail_attempt(run, {sqlstate::kBusy}, now);
  }
  EXPECT_FALSE(scheduler.start_task(now));
  scheduler.tick(now + seconds(2), 0, 1);
  EXPECT_TRUE(scheduler.start_task(now));
}

TEST_F(JobProgressTest, FullBacklogDelaysAJobWhileOthersShortenIt) {
  const auto run_next_job = [&](int64_t pending_job_delta) {
    TaskScheduler::Run run = scheduler.start_task(now).value();
    const Action action =
        scheduler.finish_attempt(run, {.is_valid = true, .pending_job_delta = pending_job_delta}, now);
    if (action == Action::kInstall) scheduler.finish_task(run, Index{1}, now);
    return action;
  };
  submit_jobs(1);
  scheduler.tick(now, 0, kMaxPendingJobCount);
  ASSERT_EQ(run_next_job(1000), Action::kStop);
  for (uint64_t id = 2; id < 20; ++id) {
    scheduler.tick(now += seconds(2), 0, kMaxPendingJobCount);
    ASSERT_FALSE(scheduler.start_task(now));
    scheduler.submit({.id = {{}, id}, .connection_id = id, .work = make_shared_bytes("")});
    ASSERT_EQ(run_next_job(-1), Action::kInstall);
  }
  scheduler.tick(now += seconds(2), 0, kMaxPendingJobCount - 1000);
  EXPECT_EQ(run_next_job(1000), Action::kInstall);

  submit_jobs(1);
  for (const Action expected_action : {Action::kStop, Action::kExecute}) {
    scheduler.tick(now += seconds(20), 0, kMaxPendingJobCount);
    EXPECT_EQ(run_next_job(1000), expected_action);
  }
}

TEST_F(JobProgressTest, LongJobsWaitUntilEarlierOnesAreApplied) {
  submit_jobs(2);
  TaskScheduler::Run first = scheduler.start_task(now).value();
  scheduler.finish_task(first, Index{1}, now + seconds(2));
  TaskScheduler::Run second = scheduler.start_task(now).value();
  ASSERT_FALSE(scheduler.try_continue_long_attempt(second));
  scheduler.postpone_task(second);
  scheduler.tick(now, /*unapplied_entry_count=*/1, 2);
  EXPECT_FALSE(scheduler.start_task(now));
  scheduler.tick(now, /*unapplied_entry_count=*/0, 1);
  EXPECT_TRUE(scheduler.start_task(now).value().task.has_long_permit);
}

TEST_F(JobProgressTest, ParkedJobsNeitherFillTheQueueNorThrottleCommands) {
  constexpr int kJobCount = 100;
  submit_jobs(kJobCount);
  for (int job = 0; job < kJobCount; ++job) defer_next_job();
  scheduler.tick(now, 0, 2 * limits::kJobBacklogLimitCount);
  for (uint64_t number = 1; number <= 3; ++number) {
    submit_command(number);
    TaskScheduler::Run run = scheduler.start_task(now).value();
    EXPECT_FALSE(is_failure(decode<Work>(*run.task.work)));
    ASSERT_EQ(scheduler.finish_attempt(run, {.is_valid = true, .pending_job_delta = 1}, now),
              Action::kInstall);
    scheduler.finish_task(run, Index{number}, now);
  }
  scheduler.tick(now + seconds(2), 0, 2 * limits::kJobBacklogLimitCount);
  submit_command(4);
  for (int job = 0; job < 10; ++job) EXPECT_TRUE(scheduler.start_task(now).value().task.is_job());
}

TEST_F(JobProgressTest, ThrottledCommandResumesAtItsDeadlineOrCancellation) {
  const auto advance_time = [&](Duration duration) {
    scheduler.tick(now += duration, 0, 2 * limits::kJobBacklogLimitCount);
  };
  advance_time({});
  for (uint64_t number = 1; number <= 4; ++number) {
    scheduler.submit({.id = {{1}, number},
                      .connection_id = number,
                      .deadline = now + seconds(number),
                      .work = make_shared_bytes("")});
    TaskScheduler::Run run = scheduler.start_task(now).value();
    ASSERT_EQ(scheduler.finish_attempt(run, {.is_valid = true, .pending_job_delta = 1}, now),
              number == 1 ? Action::kInstall : Action::kStop);
    if (number == 1) scheduler.finish_task(run, Index{1}, now);
  }
  advance_time(seconds(1));
  for (const uint64_t number : {2, 3}) {
    EXPECT_FALSE(scheduler.start_task(now));
    advance_time(seconds(1));
    EXPECT_EQ(scheduler.start_task(now).value().task.id.number, number);
  }
  scheduler.cancel({1}, 4);
  advance_time(std::chrono::milliseconds(100));
  EXPECT_EQ(scheduler.start_task(now).value().task.id.number, 4);
}

}  // namespace
}  // namespace quorate::execution
