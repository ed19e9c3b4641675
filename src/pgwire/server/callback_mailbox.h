#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "node/database.h"

namespace quorate::pgwire {

// Carries tasks from any thread to one consumer thread. A burst of tasks costs one wake-up. Unlike a Mailbox,
// it may outlive its consumer, which closes it first.
class CallbackMailbox final : public node::TaskQueue {
 public:
  // `wake_consumer` is called under a lock. It must make the consumer call run_tasks later.
  explicit CallbackMailbox(Callback<> wake_consumer) : wake_consumer_(std::move(wake_consumer)) {}

  void post(Callback<> task) override {
    const std::lock_guard lock(mutex_);
    if (!wake_consumer_) return;  // `task` is destroyed after the lock, and may post in its destructor.
    if (tasks_.empty()) wake_consumer_();
    tasks_.push_back(std::move(task));
  }

  // Runs the tasks that were posted before the call, in order.
  void run_tasks() {
    {
      const std::lock_guard lock(mutex_);
      running_tasks_.swap(tasks_);
    }

    for (Callback<>& task : running_tasks_) task();
    running_tasks_.clear();
  }

  // Appends them to `destination` instead.
  void move_tasks(std::deque<Callback<>>& destination) {
    const std::lock_guard lock(mutex_);
    std::ranges::move(tasks_, std::back_inserter(destination));
    tasks_.clear();
  }

  // Drops the queued tasks and all later ones.
  void close() {
    std::vector<Callback<>> dropped_tasks;
    const std::lock_guard lock(mutex_);
    wake_consumer_ = nullptr;
    dropped_tasks.swap(tasks_);
  }

 private:
  std::mutex mutex_;
  Callback<> wake_consumer_;
  std::vector<Callback<>> tasks_;
  std::vector<Callback<>> running_tasks_;
};

}  // namespace quorate::pgwire
