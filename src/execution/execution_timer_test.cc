#include "execution/execution_timer.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "base/cpu/cpu_assignment.h"
#include "execution/worker_pool.h"

namespace quorate::execution {
namespace {

using std::chrono::milliseconds;

TEST(ExecutionTimerTest, CountsASleepInWhichNoCpuIsAwaited) {
  ExecutionTimer timer(Clock::now());
  const TimePoint now = Clock::now();
  timer.measure_time(now + std::chrono::hours(1));
  EXPECT_GT(timer.measure_time(now + std::chrono::hours(2)), std::chrono::minutes(119));
}

// The tasks sleep in place of computing, and keep their permits meanwhile.
TEST(ExecutionTimerTest, LeavesOutTheTurnsOfOtherTasks) {
  const auto task_count = static_cast<int>(4 * count_process_cpus());
  std::atomic<int> unstarted_count = task_count;
  std::latch started(task_count);
  std::latch finished(task_count);
  std::atomic<Duration::rep> measured_total = 0;
  std::atomic<Duration::rep> elapsed_total = 0;
  const auto run_task = [&] {
    if (unstarted_count.fetch_sub(1) <= 0) return false;
    WorkerPool::report_blocking(true);
    started.arrive_and_wait();
    const TimePoint started_at = Clock::now();
    ExecutionTimer timer(started_at);
    for (int slice = 0; slice < 100; ++slice) {
      WorkerPool::report_progress();
      std::this_thread::sleep_for(milliseconds(5));
      timer.measure_time(Clock::now());
    }
    const TimePoint now = Clock::now();
    measured_total += timer.measure_time(now).count();
    elapsed_total += (now - started_at).count();
    WorkerPool::report_blocking(false);
    finished.count_down();
    return true;
  };
  WorkerPool pool(
      {.thread_name = "test",
       .max_thread_count = static_cast<size_t>(task_count),
       .concurrency = 1,
       .run_task = run_task,
       .get_ready_count = [&] { return static_cast<size_t>(std::max(unstarted_count.load(), 0)); }});
  pool.wake_workers();
  finished.wait();
  EXPECT_LT(measured_total, elapsed_total * 3 / 4);
}

}  // namespace
}  // namespace quorate::execution
