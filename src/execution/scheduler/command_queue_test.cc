#include "execution/scheduler/command_queue.h"

#include <gtest/gtest.h>

#include <map>

namespace quorate::execution {
namespace {

using std::chrono::microseconds;

Task make_task(uint64_t origin, uint64_t connection_id, uint64_t number,
               Priority priority = Priority::kNormal) {
  return {.id = {{origin}, number},
          .connection_id = connection_id,
          .priority = priority,
          .work = make_shared_bytes("")};
}

// Runs `task_count` tasks, replacing each with a like one, and returns the count by connection.
std::map<uint64_t, int> run_saturated(CommandQueue& queue, int task_count,
                                      const std::function<CommandQueue::Usage(const Task&)>& get_usage,
                                      int64_t pending_job_count = 0) {
  std::map<uint64_t, int> counts;
  for (int index = 0; index < task_count; ++index) {
    queue.set_backlog(0, pending_job_count);
    CommandQueue::Lane* lane = queue.pop();
    const Task task = lane->get_current_task();
    ++counts[task.connection_id];
    queue.push(task);
    queue.finish(*lane, get_usage(task));
  }
  return counts;
}

CommandQueue::Usage get_equal_usage(const Task&) {
  return {microseconds(40)};
}

TEST(CommandQueue, RunsOneTaskOfAConnectionAtATimeInOrder) {
  CommandQueue queue;
  queue.push(make_task(1, 7, 1, Priority::kLow));
  queue.push(make_task(1, 7, 2, Priority::kHigh));
  for (const uint64_t expected_number : {1, 2}) {
    CommandQueue::Lane* lane = queue.pop();
    EXPECT_EQ(lane->get_current_task().id.number, expected_number);
    EXPECT_EQ(queue.pop(), nullptr);
    queue.finish(*lane, {});
  }
  EXPECT_EQ(queue.get_queued_bytes(), 0);
}

TEST(CommandQueue, SharesTimeAmongClassesByWeight) {
  CommandQueue queue;
  queue.push(make_task(1, 1, 1, Priority::kHigh));
  queue.push(make_task(1, 2, 1, Priority::kNormal));
  queue.push(make_task(1, 3, 1, Priority::kLow));
  queue.push(make_task(0, 4, 4));
  auto counts = run_saturated(queue, 15'000, get_equal_usage);
  EXPECT_NEAR(counts[1], 8000, 10);
  EXPECT_NEAR(counts[2], 4000, 10);
  EXPECT_NEAR(counts[3], 1000, 10);
  EXPECT_NEAR(counts[4], 2000, 10);
}

TEST(CommandQueue, AnOriginWithManyConnectionsGetsNoLargerShare) {
  CommandQueue queue;
  for (uint64_t connection_id = 1; connection_id <= 50; ++connection_id)
    queue.push(make_task(1, connection_id, 1));
  queue.push(make_task(2, 99, 1));
  EXPECT_EQ(run_saturated(queue, 1000, get_equal_usage)[99], 500);
}

TEST(CommandQueue, ProducersOfAnExcessiveBacklogQueueFewerJobsThanRun) {
  CommandQueue queue;
  queue.push(make_task(1, 1, 1));
  queue.push(make_task(0, 2, 2));
  const auto get_usage = [](const Task& task) {
    return task.is_job() ? CommandQueue::Usage{microseconds(2000)} : CommandQueue::Usage{microseconds(20), 4};
  };
  auto counts = run_saturated(queue, 6000, get_usage, 2 * limits::kJobBacklogLimitCount);
  EXPECT_NEAR(counts[1], 1000, 5);
  EXPECT_NEAR(counts[2], 5000, 5);
}

TEST(CommandQueue, ProducersKeepTheRatiosOfTheirPriorities) {
  for (const int job_time_us : {1, 20, 2000}) {
    CommandQueue queue;
    queue.push(make_task(1, 1, 1, Priority::kHigh));
    queue.push(make_task(1, 2, 1, Priority::kNormal));
    for (uint64_t connection_id = 10; connection_id < 20; ++connection_id) {
      queue.push(make_task(1, connection_id, 1, Priority::kLow));
    }
    queue.push(make_task(0, 4, 4));
    const auto get_usage = [&](const Task& task) {
      return task.is_job() ? CommandQueue::Usage{microseconds(job_time_us)}
                           : CommandQueue::Usage{microseconds(50), 1};
    };
    auto counts = run_saturated(queue, 100'000, get_usage, 2 * limits::kJobBacklogLimitCount);
    const double low_count = 100'000 - counts[1] - counts[2] - counts[4];
    EXPECT_NEAR(counts[1] / low_count, 8, 1) << job_time_us;
    EXPECT_NEAR(counts[2] / low_count, 4, 0.5) << job_time_us;
    EXPECT_GE(counts[4] + 10, (100'000 - counts[4]) * 5 / 4) << job_time_us;
  }
}

TEST(CommandQueue, FirstCommandOfAConnectionIsThrottledOnlyIfItQueuesJobs) {
  CommandQueue queue;
  queue.set_backlog(0, 2 * limits::kJobBacklogLimitCount);
  queue.push(make_task(1, 1, 1));
  queue.finish(*queue.pop(), {microseconds(20), 1});

  queue.push(make_task(1, 2, 2));
  CommandQueue::Lane* lane = queue.pop();
  EXPECT_FALSE(queue.must_throttle(*lane, 0));
  ASSERT_TRUE(queue.must_throttle(*lane, 1));
  queue.throttle(*lane, 1);
  for (const uint64_t job_id : {1, 2}) {
    ASSERT_EQ(queue.pop(), nullptr);
    queue.push(make_task(0, job_id, job_id));
    queue.finish(*queue.pop(), {});
  }
  ASSERT_EQ(queue.pop(), lane);
  EXPECT_FALSE(queue.must_throttle(*lane, 1));
}

TEST(CommandQueue, BulkProducerDoesNotStopSmallOnes) {
  CommandQueue queue;
  queue.push(make_task(1, 1, 1));
  queue.push(make_task(0, 2, 2));
  queue.push(make_task(1, 3, 1));
  const auto get_usage = [](const Task& task) {
    return CommandQueue::Usage{microseconds(20), task.connection_id == 3 ? 1'000'000 : 1};
  };
  auto counts = run_saturated(queue, 7000, get_usage, 2 * limits::kJobBacklogLimitCount);
  EXPECT_NEAR(counts[1], 2000, 20);
  EXPECT_EQ(counts[3], 1);
}

TEST(CommandQueue, ProducerWaitsNoLongerThanTheBacklogIsExcessive) {
  CommandQueue queue;
  queue.push(make_task(1, 1, 1));
  queue.push(make_task(1, 1, 2));
  queue.finish(*queue.pop(), {microseconds(20), 2 * limits::kJobBacklogLimitCount});
  EXPECT_EQ(queue.pop(), nullptr);
  queue.set_backlog(0, limits::kJobBacklogLimitCount);
  EXPECT_NE(queue.pop(), nullptr);
}

TEST(CommandQueue, JobsDoNotFillALogThatCommitsSlowly) {
  CommandQueue queue;
  for (uint64_t job_id = 1; job_id <= 5000; ++job_id) queue.push(make_task(0, job_id, job_id));
  const auto run_ready_tasks = [&] {
    int task_count = 0;
    for (; CommandQueue::Lane* lane = queue.pop(); ++task_count) queue.finish(*lane, {});
    return task_count;
  };
  EXPECT_EQ(run_ready_tasks(), 1024);
  for (uint64_t number = 1; number <= 100; ++number) queue.push(make_task(1, 1, number));
  EXPECT_EQ(run_ready_tasks(), 200);
  queue.set_backlog(0, 0);
  EXPECT_EQ(run_ready_tasks(), 1024);
}

TEST(CommandQueue, OneLongCommandDoesNotStopItsClass) {
  CommandQueue queue;
  queue.push(make_task(1, 1, 1));
  queue.finish(*queue.pop(), {std::chrono::seconds(30)});
  queue.push(make_task(1, 1, 2));
  queue.push(make_task(0, 2, 2));
  EXPECT_GT(run_saturated(queue, 1000, get_equal_usage)[1], 500);
}

TEST(CommandQueue, LongLowPriorityCommandsLeaveThreadsForOthers) {
  CommandQueue queue;
  for (uint64_t connection_id = 1; connection_id <= 200; ++connection_id) {
    queue.push(make_task(1, connection_id, 1, Priority::kLow));
  }
  size_t running_count = 0;
  while (queue.pop() != nullptr) ++running_count;
  EXPECT_LT(running_count, CommandQueue::kMaxRunningCount);
  queue.push(make_task(1, 999, 1));
  EXPECT_NE(queue.pop(), nullptr);
}

TEST(CommandQueue, ParkedLaneIsNotReadyUntilUnparked) {
  CommandQueue queue;
  queue.push(make_task(1, 1, 1));
  CommandQueue::Lane* lane = queue.pop();
  queue.park(*lane);
  EXPECT_EQ(queue.get_ready_count(), 0);
  queue.unpark(*lane);
  EXPECT_EQ(queue.pop(), lane);
}

TEST(CommandQueue, CancellationSparesLaterTasks) {
  CommandQueue queue;
  queue.push(make_task(1, 1, 1));
  queue.cancel({1}, 1);
  queue.push(make_task(1, 1, 2));
  CommandQueue::Lane* lane = queue.pop();
  EXPECT_TRUE(lane->is_cancelled());
  queue.finish(*lane, {});
  EXPECT_FALSE(queue.pop()->is_cancelled());
}

}  // namespace
}  // namespace quorate::execution
