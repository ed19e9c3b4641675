// A task that cannot run waits for a signal, and then precedes nobody.
#include <gtest/gtest.h>

#include "base/sqlstate.h"
#include "dialect/lock.h"
#include "execution/scheduler/task_scheduler.h"

namespace quorate::execution {
namespace {

using Action = TaskScheduler::Action;
using EvictionCause = TaskScheduler::EvictionCause;
using std::chrono::milliseconds;
using std::chrono::seconds;

struct WaiterTest : testing::Test {
  // Without a `connection_id`, it has a connection of its own.
  uint64_t submit_command(Task task = {}) {
    task.id = {{1}, ++last_number};
    if (task.connection_id == 0) task.connection_id = last_number;
    task.work = make_shared_bytes(encode(Work(sql::Command{})));
    scheduler.submit(std::move(task));
    return last_number;
  }

  void submit_job() {
    ++last_number;
    scheduler.submit({.id = {{}, last_number},
                      .connection_id = last_number,
                      .work = make_shared_bytes(encode(Work(RunJob{})))});
  }

  Action fail_next_task(const char* code = sql::kLockNotAvailable) {
    TaskScheduler::Run run = scheduler.start_task(now).value();
    const Action action = scheduler.fail_attempt(run, {code}, now += milliseconds(1));
    if (action == Action::kExecute) {
      last_error = std::get<Reject>(decode<Work>(*run.task.work)).error.sqlstate;
      scheduler.finish_task(run, ++index, now);
    }
    return action;
  }

  // Returns its number.
  uint64_t install_next_task(bool changes_schema = false, Duration duration = milliseconds(1)) {
    TaskScheduler::Run run = scheduler.start_task(now).value();
    const uint64_t number = run.task.id.number;
    EXPECT_EQ(scheduler.finish_attempt(run, {.is_valid = true, .changes_schema = changes_schema}, now),
              Action::kInstall);
    scheduler.finish_task(run, ++index, now += duration);
    return number;
  }

  void change_schema(bool has_step) {
    submit_command({.has_step = has_step});
    install_next_task(/*changes_schema=*/true);
  }

  size_t count_ready_tasks(Duration delay = {}, int64_t pending_job_count = 0) {
    scheduler.tick(now += delay, 0, pending_job_count);
    return scheduler.get_queue().get_ready_count();
  }

  ConflictTable conflicts{kMiB};
  std::map<EvictionCause, size_t> eviction_counts;
  int load_end_count = 0;
  TaskScheduler scheduler{
      conflicts,
      {.max_queued_bytes = kMiB,
       .on_job_evicted = [this](const Task&, EvictionCause cause) { ++eviction_counts[cause]; },
       .on_load_ended = [this] { ++load_end_count; }}};
  TimePoint now = Clock::now();
  Index index;
  uint64_t last_number = 0;
  std::string last_error;
};

TEST_F(WaiterTest, CommandsRunAgainOnlyAfterTheirSignalAndInOrder) {
  for (const bool is_step : {false, false, true}) {
    submit_command({.is_step = is_step, .has_step = is_step});
    ASSERT_EQ(fail_next_task(), Action::kStop);
  }
  EXPECT_EQ(count_ready_tasks(seconds(3600)), 0);
  change_schema(/*has_step=*/false);
  EXPECT_EQ(install_next_task(), 3);
  EXPECT_EQ(count_ready_tasks(), 0);

  submit_command({.has_step = true});
  const uint64_t queued_number = submit_command();
  install_next_task(/*changes_schema=*/true);
  for (const uint64_t number : {queued_number, uint64_t{1}, uint64_t{2}})
    EXPECT_EQ(install_next_task(), number);
}

TEST_F(WaiterTest, SignalDuringAnAttemptIsNotLost) {
  submit_command();
  TaskScheduler::Run run = scheduler.start_task(now).value();
  change_schema(/*has_step=*/true);
  EXPECT_EQ(scheduler.fail_attempt(run, {sql::kLockNotAvailable}, now), Action::kExecute);
  EXPECT_FALSE(run.task.is_replaced_with_failure);
  EXPECT_EQ(scheduler.fail_attempt(run, {sql::kLockNotAvailable}, now), Action::kStop);
}

TEST_F(WaiterTest, WaitEndsAtLockTimeoutDeadlineOrCancellation) {
  submit_command({.lock_timeout_ms = 1000});
  submit_command({.deadline = now + seconds(2)});
  submit_command();
  for (int count = 0; count < 3; ++count) ASSERT_EQ(fail_next_task(), Action::kStop);
  EXPECT_EQ(count_ready_tasks(milliseconds(900)), 0);
  change_schema(/*has_step=*/true);  // Another load's end does not restart the timeout.
  for (int count = 0; count < 3; ++count) ASSERT_EQ(fail_next_task(), Action::kStop);
  ASSERT_EQ(count_ready_tasks(milliseconds(100)), 1);
  EXPECT_EQ(fail_next_task(), Action::kExecute);
  EXPECT_EQ(last_error, sql::kLockNotAvailable);
  ASSERT_EQ(count_ready_tasks(seconds(1)), 1);
  EXPECT_EQ(install_next_task(), 2);
  scheduler.cancel({1}, 3);
  EXPECT_EQ(install_next_task(), 3);
}

TEST_F(WaiterTest, WaitersAndTheirPipelinesLeaveMostOfTheQueue) {
  do submit_command();
  while (fail_next_task() == Action::kStop);
  EXPECT_EQ(last_error, sqlstate::kBusy);
  EXPECT_LT(scheduler.get_queue().get_queued_bytes(), kMiB / 3);
  change_schema(/*has_step=*/true);
  while (count_ready_tasks() != 0) install_next_task();
  submit_command();
  EXPECT_EQ(fail_next_task(), Action::kStop);
}

TEST_F(WaiterTest, JobsThatCannotRunTakeBoundedRoom) {
  constexpr size_t kJobCount = 5000;
  for (const char* code : {sql::kLockNotAvailable, sqlstate::kCannotConnectNow}) {
    for (size_t count = 0; count < kJobCount; ++count) {
      submit_job();
      ASSERT_EQ(fail_next_task(code), Action::kStop);
    }
  }
  EXPECT_EQ(eviction_counts[EvictionCause::kLoad], kJobCount);
  EXPECT_EQ(eviction_counts[EvictionCause::kLocalFailure] + scheduler.get_queue().get_task_count(),
            kJobCount);
  EXPECT_LT(scheduler.get_queue().get_task_count(), kJobCount / 2);
  change_schema(/*has_step=*/true);
  EXPECT_EQ(load_end_count, 1);
}

TEST_F(WaiterTest, FailingJobsPayForTheirAttempts) {
  for (int count = 0; count < 1000; ++count) {
    submit_job();
    fail_next_task(sqlstate::kCannotConnectNow);
  }
  count_ready_tasks(seconds(2));
  for (int count = 0; count < 1000; ++count) submit_command({.priority = Priority::kLow});
  int command_count = 0;
  for (int count = 0; count < 900; ++count) {
    TaskScheduler::Run run = scheduler.start_task(now).value();
    now += milliseconds(1);
    if (run.task.is_job()) {
      scheduler.fail_attempt(run, {sqlstate::kCannotConnectNow}, now);
    } else {
      ++command_count;
      scheduler.finish_task(run, ++index, now);
    }
  }
  EXPECT_NEAR(command_count, 300, 30);  // The weights are 2 and 1.
}

TEST_F(WaiterTest, JobWaitsUntilItsSuccessorsFitTheBacklog) {
  count_ready_tasks({}, kMaxPendingJobCount);
  for (int count = 0; count < 3; ++count) {
    submit_job();
    TaskScheduler::Run run = scheduler.start_task(now).value();
    ASSERT_EQ(scheduler.finish_attempt(run, {.is_valid = true, .pending_job_delta = 100}, now),
              Action::kStop);
  }
  EXPECT_EQ(count_ready_tasks(seconds(5), kMaxPendingJobCount - 99), 0);
  EXPECT_EQ(count_ready_tasks({}, kMaxPendingJobCount - 250), 2);
}

TEST_F(WaiterTest, FinishedLongJobsDelayLaterOnesOnlyBriefly) {
  for (int count = 0; count < 8; ++count) {
    submit_job();
    install_next_task(/*changes_schema=*/false, seconds(5));
  }
  for (int count = 0; count < 1000; ++count) submit_command();
  submit_job();
  int command_count = 0;
  while (install_next_task() != last_number) ++command_count;
  EXPECT_LT(command_count, 200);
}

}  // namespace
}  // namespace quorate::execution
