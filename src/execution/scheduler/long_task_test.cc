// A long task stops only the writes to what it reads, and a task that waits for it can still be interrupted.
#include <gtest/gtest.h>

#include "execution/scheduler/task_scheduler.h"

namespace quorate::execution {
namespace {

using Action = TaskScheduler::Action;
using Resources = std::vector<Resource>;
using std::chrono::seconds;

constexpr Resource kRootPage = 10;
constexpr Resource kOtherPage = 500;
constexpr Resource kSlotPeriod = Resource{1} << 20;

struct LongTaskTest : testing::Test {
  TaskScheduler::Run start_command(uint64_t number, TimePoint deadline = TimePoint::max()) {
    scheduler.submit({.id = {{1}, number},
                      .connection_id = number,
                      .deadline = deadline,
                      .work = make_shared_bytes(encode(Work(sql::Command{})))});
    return scheduler.start_task(now).value();
  }

  TaskScheduler::Run start_long_command() {
    TaskScheduler::Run run = start_command(1);
    EXPECT_TRUE(scheduler.try_continue_long_attempt(run));
    return run;
  }

  Action finish_attempt(TaskScheduler::Run& run, const Resources& read_set, const Resources& write_set,
                        Duration execution_time = {}) {
    return scheduler.finish_attempt(run,
                                    {.read_set = read_set,
                                     .write_set = write_set,
                                     .is_valid = true,
                                     .execution_time = execution_time,
                                     .reusable_inputs = &reusable_inputs},
                                    now);
  }

  bool has_followers = true;
  ConflictTable conflicts{kKiB};
  TaskScheduler scheduler{conflicts,
                          {.max_queued_bytes = kMiB, .has_followers = [this] { return has_followers; }}};
  ReusableInputs reusable_inputs;
  TimePoint now = Clock::now();
};

TEST_F(LongTaskTest, ParkedTaskResumesAtItsDeadlineOrCancellation) {
  TaskScheduler::Run long_run = start_long_command();
  scheduler.fail_stale_attempt(long_run, Resources{kRootPage}, {});
  for (const uint64_t number : {2, 3}) {
    TaskScheduler::Run run = start_command(number, number == 2 ? now + seconds(1) : TimePoint::max());
    ASSERT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}), Action::kStop);
  }
  scheduler.tick(now, 0, 0);
  EXPECT_FALSE(scheduler.start_task(now));
  scheduler.tick(now += seconds(2), 0, 0);
  EXPECT_EQ(scheduler.start_task(now).value().task.id.number, 2);
  EXPECT_FALSE(scheduler.start_task(now));
  scheduler.cancel({1}, 3);
  scheduler.tick(now += seconds(1), 0, 0);
  EXPECT_EQ(scheduler.start_task(now).value().task.id.number, 3);
}

TEST_F(LongTaskTest, ResumedLongTasksPassTheWaitersForPermitsButLeaveFourThreads) {
  TaskScheduler::Run first_run = start_long_command();
  scheduler.fail_stale_attempt(first_run, Resources{kRootPage}, {});
  TaskScheduler::Run parked_run = start_command(2);
  ASSERT_TRUE(scheduler.try_continue_long_attempt(parked_run));
  ASSERT_EQ(finish_attempt(parked_run, {kRootPage}, {kRootPage}), Action::kStop);
  // These take the other 23 permits, and then wait for one.
  for (uint64_t number = 3; number < 100; ++number) {
    TaskScheduler::Run run = start_command(number);
    if (!scheduler.try_continue_long_attempt(run)) scheduler.postpone_task(run);
  }
  scheduler.finish_task(first_run, Index{1}, now);
  std::set<uint64_t> resumed_numbers;
  while (std::optional<TaskScheduler::Run> run = scheduler.start_task(now)) {
    if (scheduler.try_continue_long_attempt(*run)) resumed_numbers.insert(run->task.id.number);
  }
  EXPECT_EQ(resumed_numbers, (std::set<uint64_t>{2, 26}));
  for (uint64_t number = 100; number < 105; ++number) {
    TaskScheduler::Run run = start_command(number);
    ASSERT_EQ(scheduler.finish_attempt(run, {.has_used_long_cpu_time = true}, now), Action::kExecute);
    EXPECT_EQ(scheduler.try_continue_long_attempt(run), number < 103);
  }
}

TEST_F(LongTaskTest, IdleMasterAnnouncesALongTask) {
  TaskScheduler::Run run = start_long_command();
  EXPECT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}, seconds(1)), Action::kWaitForFollowers);
  EXPECT_TRUE(run.must_announce);
}

TEST_F(LongTaskTest, TaskThatTakesLongerToSendThanToExecuteIsNotAnnounced) {
  TaskScheduler::Run run = start_long_command();
  run.task.work = make_shared_bytes(std::string(48 * kMiB, 'x'));
  EXPECT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}, std::chrono::milliseconds(600)), Action::kInstall);
  EXPECT_FALSE(run.must_announce);
}

TEST_F(LongTaskTest, ConflictDuringTheWaitForFollowersRepeatsTheAnnouncement) {
  TaskScheduler::Run run = start_long_command();
  ASSERT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}, seconds(1)), Action::kWaitForFollowers);
  run.must_announce = false;
  now = scheduler.get_wait_end(run);
  ASSERT_EQ(scheduler.finish_attempt(run, {.is_valid = false}, now), Action::kExecute);
  EXPECT_TRUE(run.must_announce);
  EXPECT_GT(scheduler.get_wait_end(run), now + seconds(1));
}

TEST_F(LongTaskTest, StaleAttemptRepeatsTheAnnouncement) {
  TaskScheduler::Run run = start_long_command();
  ASSERT_EQ(
      scheduler.finish_attempt(run, {.execution_time = seconds(1), .reusable_inputs = &reusable_inputs}, now),
      Action::kExecute);
  ASSERT_TRUE(std::exchange(run.must_announce, false));
  scheduler.fail_stale_attempt(run, Resources{kRootPage}, {});
  ASSERT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}, seconds(1)), Action::kWaitForFollowers);
  EXPECT_TRUE(run.must_announce);
}

TEST_F(LongTaskTest, OnlyAVoterThatAQuorumNeedsDelaysATaskToItsDeadline) {
  const TimePoint deadline = now + seconds(3);
  TaskScheduler::Run run = start_long_command();
  run.task.deadline = deadline;
  ASSERT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}, seconds(1)), Action::kWaitForFollowers);
  const TimePoint min_end = scheduler.get_wait_end(run);
  scheduler.record_preparations(std::array{PreparationReport{run.task.id, false}}, deadline);
  EXPECT_GT(scheduler.get_wait_end(run), min_end);
  EXPECT_LT(scheduler.get_wait_end(run), deadline);
  scheduler.record_preparations(std::array{PreparationReport{run.task.id, true}}, deadline);
  EXPECT_EQ(scheduler.get_wait_end(run), deadline);
}

// A known issue: see journal/bugs/long-command-without-prepared-quorum.md.
TEST_F(LongTaskTest, LostAnnouncementIsRepeatedNearTheDeadline) {
  TaskScheduler::Run run = start_long_command();
  run.task.deadline = now + seconds(2);
  ASSERT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}, seconds(1)), Action::kWaitForFollowers);
  run.must_announce = false;
  TaskScheduler::repeat_lost_announcement(run, now + seconds(1), now + seconds(1));
  ASSERT_FALSE(run.must_announce) << "the bug is fixed: expect an announcement";
  GTEST_SKIP() << "EXPECTED FAILURE: the task is sequenced although no quorum has prepared it";
}

TEST_F(LongTaskTest, IdleMasterWithoutFollowersDoesNotWait) {
  has_followers = false;
  TaskScheduler::Run run = start_long_command();
  EXPECT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}, seconds(1)), Action::kInstall);
}

TEST_F(LongTaskTest, BusyMasterWithoutFollowersAnnouncesALongTask) {
  has_followers = false;
  TaskScheduler::Run run = start_long_command();
  TaskScheduler::Run short_run = start_command(2);
  scheduler.finish_task(short_run, Index{1}, now);
  EXPECT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}, seconds(1)), Action::kWaitForFollowers);
  EXPECT_TRUE(run.must_announce);
}

TEST_F(LongTaskTest, ReservedResourcesHaveNoFalseConflictPastTheHistory) {
  TaskScheduler::Run run = start_long_command();
  const Resources read_set{kRootPage};
  scheduler.fail_stale_attempt(run, read_set, {});
  for (Index index{1}; index < Index{1000}; ++index)
    conflicts.record_writes(Resources{kRootPage + kSlotPeriod}, {}, index);
  EXPECT_FALSE(conflicts.has_write_after(read_set, {}));
  conflicts.record_writes(read_set, {}, Index{1000});
  EXPECT_TRUE(conflicts.has_write_after(read_set, Index{999}));
}

TEST_F(LongTaskTest, ReservationHidesNoEarlierWrite) {
  TaskScheduler::Run run = start_long_command();
  const Resources read_set{kRootPage};
  conflicts.record_writes(read_set, {}, Index{1});
  scheduler.fail_stale_attempt(run, read_set, {});
  EXPECT_TRUE(conflicts.has_write_after(read_set, {}));
}

TEST_F(LongTaskTest, RepeatedlyStaleScanStopsOnlyTheWritersOfItsBtree) {
  TaskScheduler::Run long_run = start_long_command();
  for (Resource leaf_page = 20; leaf_page < 28; ++leaf_page)
    scheduler.fail_stale_attempt(long_run, Resources{kSchemaResource, kRootPage, leaf_page}, {});
  TaskScheduler::Run related_run = start_command(2);
  EXPECT_EQ(finish_attempt(related_run, {kSchemaResource, kRootPage, 99}, {99}), Action::kStop);
  TaskScheduler::Run unrelated_run = start_command(3);
  EXPECT_EQ(finish_attempt(unrelated_run, {kSchemaResource, kOtherPage}, {kOtherPage}), Action::kInstall);
}

}  // namespace
}  // namespace quorate::execution
