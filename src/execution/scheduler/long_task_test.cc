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
constexpr Index kAnnouncementIndex{7};
constexpr Resource kSlotPeriod = Resource{1} << 20;

struct LongTaskTest : testing::Test {
  LongTaskTest() { scheduler.set_preparation_status(status); }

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

  // Returns a command of one second that waits for followers after its announcement.
  TaskScheduler::Run start_announced_command(TimePoint deadline = TimePoint::max()) {
    TaskScheduler::Run run = start_long_command();
    run.task.deadline = deadline;
    EXPECT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}, seconds(1)), Action::kWaitForFollowers);
    EXPECT_TRUE(run.must_announce);
    scheduler.record_announcement(run, kAnnouncementIndex, now);
    return run;
  }

  void report_readiness(Readiness readiness, Index announcement_index = kAnnouncementIndex) {
    status.readiness_by_announcement[announcement_index] = readiness;
    scheduler.set_preparation_status(status);
  }

  PreparationStatus status{.has_followers = true, .unreported_readiness = Readiness::kNoQuorum};
  ConflictTable conflicts{kKiB};
  TaskScheduler scheduler{conflicts, {.max_queued_bytes = kMiB}};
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

TEST_F(LongTaskTest, TaskWaitsForAQuorumHoweverLongThatTakes) {
  TaskScheduler::Run run = start_announced_command();
  report_readiness(Readiness::kAllReachableNodes, kAnnouncementIndex - 1);
  EXPECT_FALSE(scheduler.poll_followers(run, now += std::chrono::hours(1)));
  EXPECT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}), Action::kWaitForFollowers);
  report_readiness(Readiness::kAllReachableNodes);
  EXPECT_TRUE(scheduler.poll_followers(run, now));
  EXPECT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}), Action::kInstall);
}

TEST_F(LongTaskTest, ConflictDuringTheWaitForFollowersVoidsTheirReports) {
  TaskScheduler::Run run = start_announced_command();
  report_readiness(Readiness::kAllReachableNodes);
  ASSERT_EQ(scheduler.finish_attempt(run, {.is_valid = false}, now), Action::kExecute);
  ASSERT_TRUE(run.must_announce);
  scheduler.record_announcement(run, kAnnouncementIndex + 1, now);
  ASSERT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}, seconds(1)), Action::kWaitForFollowers);
  EXPECT_FALSE(run.must_announce);
  EXPECT_FALSE(scheduler.poll_followers(run, now));
}

TEST_F(LongTaskTest, WriteBetweenTheAnnouncementAndTheAttemptNeedsANewAnnouncement) {
  TaskScheduler::Run run = start_announced_command();
  ASSERT_EQ(scheduler.finish_attempt(run, {.is_valid = false}, now), Action::kExecute);
  scheduler.record_announcement(run, Index{10}, now);
  const Resources read_set{kOtherPage};
  conflicts.record_writes(read_set, {}, Index{11});
  ASSERT_EQ(scheduler.finish_attempt(run,
                                     {.snapshot_index = Index{11},
                                      .read_set = read_set,
                                      .is_valid = true,
                                      .reusable_inputs = &reusable_inputs},
                                     now),
            Action::kWaitForFollowers);
  EXPECT_TRUE(run.must_announce);
  EXPECT_EQ(run.task.long_task->announcement_index, Index{});
}

TEST_F(LongTaskTest, EntryOfAnOlderTaskInterruptsTheWaitOnce) {
  TaskScheduler::Run older_run = start_command(2);
  scheduler.fail_stale_attempt(older_run, Resources{kOtherPage}, {});
  TaskScheduler::Run run = start_announced_command();
  scheduler.finish_task(older_run, kAnnouncementIndex + 1, now);
  EXPECT_TRUE(scheduler.poll_followers(run, now));
  EXPECT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}), Action::kWaitForFollowers);
  EXPECT_FALSE(scheduler.poll_followers(run, now));
}

TEST_F(LongTaskTest, StaleAttemptRepeatsTheAnnouncement) {
  TaskScheduler::Run run = start_long_command();
  ASSERT_EQ(
      scheduler.finish_attempt(run, {.execution_time = seconds(1), .reusable_inputs = &reusable_inputs}, now),
      Action::kExecute);
  ASSERT_TRUE(run.must_announce);
  scheduler.record_announcement(run, kAnnouncementIndex, now);
  scheduler.fail_stale_attempt(run, Resources{kRootPage}, {});
  ASSERT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}, seconds(1)), Action::kWaitForFollowers);
  EXPECT_TRUE(run.must_announce);
}

TEST_F(LongTaskTest, NodeThatNoQuorumNeedsGetsOneExecutionTimeMore) {
  TaskScheduler::Run run = start_announced_command();
  report_readiness(Readiness::kQuorum);
  EXPECT_FALSE(scheduler.poll_followers(run, now += seconds(5)));
  EXPECT_FALSE(run.must_announce);
  EXPECT_TRUE(scheduler.poll_followers(run, now += seconds(1)));
  EXPECT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}), Action::kInstall);
}

TEST_F(LongTaskTest, NodeThatNoQuorumNeedsDoesNotDelayATaskToItsDeadline) {
  TaskScheduler::Run run = start_announced_command(now + seconds(1));
  report_readiness(Readiness::kQuorum);
  EXPECT_FALSE(scheduler.poll_followers(run, now));
  now += std::chrono::milliseconds(500);
  EXPECT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}), Action::kInstall);
}

TEST_F(LongTaskTest, DeadlineAndCancellationEndTheWaitForAQuorum) {
  TaskScheduler::Run run = start_announced_command(now + seconds(1));
  EXPECT_FALSE(scheduler.poll_followers(run, now));
  EXPECT_TRUE(scheduler.poll_followers(run, now + seconds(2)));
  scheduler.cancel({1}, 1);
  EXPECT_TRUE(scheduler.poll_followers(run, now));
}

TEST_F(LongTaskTest, EveryNewConnectionRepeatsTheAnnouncementEvenNearTheDeadline) {
  TaskScheduler::Run run = start_announced_command(now + seconds(1));
  for (uint64_t count = 1; count <= 10; ++count) {
    status.connection_count = count;
    scheduler.set_preparation_status(status);
    EXPECT_FALSE(scheduler.poll_followers(run, now));
    ASSERT_TRUE(run.must_announce);
    scheduler.record_announcement(run, kAnnouncementIndex + count, now);
    EXPECT_FALSE(scheduler.poll_followers(run, now) || run.must_announce);
  }
  report_readiness(Readiness::kAllReachableNodes);
  EXPECT_TRUE(scheduler.poll_followers(run, now));
}

TEST_F(LongTaskTest, UnansweredAnnouncementIsRepeatedAtDoublingIntervals) {
  TaskScheduler::Run run = start_announced_command();
  std::vector<int> repeat_times_s;
  for (int elapsed_s = 1; elapsed_s < 30; ++elapsed_s) {
    EXPECT_FALSE(scheduler.poll_followers(run, now += seconds(1)));
    if (!run.must_announce) continue;
    repeat_times_s.push_back(elapsed_s);
    scheduler.record_announcement(run, kAnnouncementIndex + elapsed_s, now);
  }
  EXPECT_EQ(repeat_times_s, (std::vector{2, 6, 14}));
}

TEST_F(LongTaskTest, IdleMasterWithoutFollowersDoesNotWait) {
  scheduler.set_preparation_status({});
  TaskScheduler::Run run = start_long_command();
  EXPECT_EQ(finish_attempt(run, {kRootPage}, {kRootPage}, seconds(1)), Action::kInstall);
}

TEST_F(LongTaskTest, BusyMasterWithoutFollowersAnnouncesALongTask) {
  scheduler.set_preparation_status({});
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
