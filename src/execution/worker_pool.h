#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/adaptive_mutex.h"
#include "base/types.h"

namespace quorate::execution {

// Threads that drain a queue which the owner keeps. A wake-up costs about as much as a command, so the
// pool runs as few workers as keep up. A worker that waits for the disk, or is in a long task, does not
// count, and so delays nobody. Thread-safe.
class WorkerPool {
 public:
  struct Options {
    std::string thread_name;
    size_t max_thread_count = 1;
    size_t concurrency = 1;       // Most workers in short tasks at once.
    size_t tasks_per_worker = 1;  // Ready tasks that justify one more worker.
    // Those tasks must also take one worker this long, at the recent mean time of a task.
    Duration backlog_per_worker{};
    bool is_paused = false;
    // Is quorate::get_reserved_cpu_count if the first workers take the reserved CPUs. See WorkerCpuScope.
    size_t (*get_reserved_cpu_count)() = nullptr;
    // Runs one task, or returns false if none is ready.
    std::function<bool()> run_task;
    // Called often, on any thread, so it takes no lock.
    std::function<size_t()> get_ready_count;
    // Optional. Called when run_task has returned false, and returns whether it has done anything. The worker
    // counts as busy meanwhile.
    std::function<bool()> on_idle;
  };

  explicit WorkerPool(Options options);
  ~WorkerPool();

  // Call after tasks become ready, and about every millisecond so that long tasks are noticed.
  void wake_workers();
  void set_concurrency(size_t concurrency) { concurrency_.store(concurrency, std::memory_order_relaxed); }

  // The ready tasks that now justify one more worker.
  size_t get_tasks_per_worker() const { return tasks_per_worker_.load(std::memory_order_relaxed); }

  // Of recent tasks, or zero.
  Duration get_mean_task_time() const { return mean_task_time_.load(std::memory_order_relaxed); }
  size_t get_active_count() const { return active_count_.load(std::memory_order_relaxed); }
  size_t get_concurrency() const { return concurrency_.load(std::memory_order_relaxed); }

  // The longest that a worker has now been waiting, or zero.
  Duration get_longest_wait() const;

  // Waits until no task runs. A task should end early once is_paused.
  void pause();
  // Like pause, but returns false instead of waiting.
  bool try_pause();
  void resume();
  bool is_paused() const { return is_paused_.load(std::memory_order_relaxed); }

  // For a run_task that runs several tasks: call it between two of them. Returns the time.
  static TimePoint start_next_task();
  // Tells the calling thread's pool, if it has one, that the thread starts or stops waiting.
  static void report_blocking(bool is_blocked);
  // Tells it that the task is still computing. Waits for its turn if long tasks outnumber the CPUs.
  static void report_progress();
  // Ends that turn, before a wait that is not for the disk.
  static void release_cpu();
  // How long the calling thread has waited for such turns, in total.
  static Duration get_permit_wait_time();

 private:
  struct Worker;

  void run_worker(Worker& worker);
  void run_tasks(Worker& worker);
  void record_task_time(Duration task_time);
  void spin_until_ready();
  size_t count_busy_workers(size_t end_index = SIZE_MAX) const;
  Worker* select_successor(Worker& worker);
  Worker& start_worker();
  Worker* activate_worker();

  static thread_local Worker* current_worker;

  const Options options_;
  std::atomic<size_t> concurrency_;
  std::atomic<bool> is_paused_;
  std::atomic<size_t> tasks_per_worker_;
  std::atomic<Duration> mean_task_time_{};
  std::atomic<size_t> active_count_ = 0;
  std::atomic<bool> has_spinner_ = false;

  mutable AdaptiveMutex mutex_;
  std::condition_variable_any all_idle_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

// See get_worker_count.
size_t get_default_concurrency();

}  // namespace quorate::execution
