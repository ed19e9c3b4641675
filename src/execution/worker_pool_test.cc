#include "execution/worker_pool.h"

#include <gtest/gtest.h>

namespace quorate::execution {
namespace {

using ThreadId = std::thread::id;

// A pool of one worker at a time, with one reserved CPU. After a delay of 10 ms the pool may start its second
// worker at any time, so each test decides by the thread what is ready.
class WorkerPoolTest : public testing::Test {
 protected:
  static void wait_until(const std::function<bool()>& condition) {
    while (!condition()) std::this_thread::sleep_for(std::chrono::microseconds(100));
  }

  // The first worker blocks in its task until the second has run one. The later calls go to
  // `on_first_worker`.
  void start_both_workers(std::function<bool()> on_first_worker) {
    on_first_worker_ = std::move(on_first_worker);
    pool_.wake_workers();
    wait_until([&] { return has_first_worker_resumed_.load(); });
  }

  bool is_first_worker() const { return std::this_thread::get_id() == first_id_.load(); }

  // A worker calls this before it can start another.
  size_t get_ready_count() {
    const ThreadId id = std::this_thread::get_id();
    for (std::atomic<ThreadId>* recorded_id : {&first_id_, &activated_id_}) {
      if (ThreadId none; id != test_id_) recorded_id->compare_exchange_strong(none, id);
    }
    return has_backlog_ && !(is_first_worker() && has_first_worker_resumed_);
  }

  bool run_task() {
    if (!is_first_worker()) {
      has_second_worker_run_ = true;
      return has_backlog_;
    }
    if (has_first_worker_resumed_) return on_first_worker_();
    WorkerPool::report_blocking(true);
    wait_until([&] { return has_second_worker_run_.load(); });
    WorkerPool::report_blocking(false);
    has_first_worker_resumed_ = true;
    return false;
  }

  const ThreadId test_id_ = std::this_thread::get_id();
  std::atomic<ThreadId> first_id_;
  std::atomic<ThreadId> activated_id_;  // Of the first worker that has started since it was reset.
  std::atomic<bool> has_backlog_ = true;
  std::atomic<bool> has_second_worker_run_ = false;
  std::atomic<bool> has_first_worker_resumed_ = false;
  std::atomic<bool> is_done_ = false;
  std::function<bool()> on_first_worker_;
  WorkerPool pool_{{.thread_name = "test",
                    .max_thread_count = 2,
                    .get_reserved_cpu_count = [] { return size_t{1}; },
                    .run_task = [this] { return run_task(); },
                    .get_ready_count = [this] { return get_ready_count(); }}};
};

TEST_F(WorkerPoolTest, BacklogReturnsToTheWorkerWithTheReservedCpu) {
  start_both_workers([this] {
    is_done_ = true;
    return false;
  });
  const TimePoint deadline = Clock::now() + std::chrono::seconds(60);
  wait_until([&] { return is_done_ || Clock::now() > deadline; });
  EXPECT_TRUE(is_done_);
}

TEST_F(WorkerPoolTest, WaitingWorkerGivesItsReservedCpuToAnIdleOne) {
  start_both_workers([this] {
    has_backlog_ = false;
    wait_until([&] { return pool_.get_active_count() == 1; });
    WorkerPool::release_reserved_cpu();
    is_done_ = true;
    return false;
  });
  wait_until([&] { return is_done_ && pool_.get_active_count() == 0; });
  pool_.pause();  // Waits for the pool's mutex, which the last worker may still hold.
  activated_id_ = ThreadId();
  has_backlog_ = true;
  pool_.resume();
  wait_until([&] { return activated_id_.load() != ThreadId(); });
  EXPECT_NE(activated_id_.load(), first_id_.load());
  has_backlog_ = false;
}

}  // namespace
}  // namespace quorate::execution
