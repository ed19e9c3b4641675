#include "execution/worker_pool.h"

#include <gtest/gtest.h>

#include <optional>

namespace quorate::execution {
namespace {

void wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = Clock::now() + std::chrono::seconds(60);
  while (!condition() && Clock::now() < deadline) std::this_thread::sleep_for(std::chrono::microseconds(100));
}

// The backlog never ends. The first worker blocks until the second has run a task, and then finds nothing
// ready. The second waits for that, so the first runs again only if the second hands the work back.
TEST(WorkerPoolTest, BacklogReturnsToTheWorkerWithTheReservedCpu) {
  const std::thread::id test_id = std::this_thread::get_id();
  std::atomic<std::thread::id> first_id;
  std::atomic<bool> has_second_run = false;
  std::atomic<bool> has_first_resumed = false;
  std::atomic<bool> has_first_run_again = false;
  std::optional<WorkerPool> pool;
  const auto get_ready_count = [&]() -> size_t {
    // The first worker calls this before it can start the second.
    const std::thread::id id = std::this_thread::get_id();
    if (std::thread::id none; id != test_id) first_id.compare_exchange_strong(none, id);
    return id == first_id && has_first_resumed ? 0 : 1;
  };
  const auto run_task = [&] {
    if (std::this_thread::get_id() != first_id) {
      if (!has_second_run.exchange(true)) wait_until([&] { return pool->get_active_count() == 1; });
      return true;
    }
    WorkerPool::report_blocking(true);
    wait_until([&] { return has_second_run.load(); });
    WorkerPool::report_blocking(false);
    if (has_first_resumed.exchange(true)) has_first_run_again = true;
    return false;
  };
  pool.emplace(WorkerPool::Options{.thread_name = "test",
                                   .max_thread_count = 2,
                                   .get_reserved_cpu_count = [] { return size_t{1}; },
                                   .run_task = run_task,
                                   .get_ready_count = get_ready_count});
  pool->wake_workers();
  wait_until([&] { return has_first_run_again.load(); });
  pool->pause();
  EXPECT_TRUE(has_second_run && has_first_run_again);
}

}  // namespace
}  // namespace quorate::execution
