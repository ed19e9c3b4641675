#pragma once

#include <deque>

#include "execution/prefetch/callback_guard.h"
#include "execution/prefetch/prefetcher.h"
#include "execution/scheduler/task.h"

namespace quorate::execution {

// Holds a master's new tasks back while their pages load, so that no worker blocks on them. It keeps their
// order. Thread-safe.
class LoadingQueue {
 public:
  struct Options {
    storage::LoadPriority priority = storage::LoadPriority::kForeground;
    // After it, tasks go on while their pages still load. So a slow disk delays others by no more than this.
    Duration max_wait{};
    // These run on any thread, one call at a time. The second follows the first on the loader's thread.
    std::function<void(std::vector<Task>)> on_loaded;
    std::function<void()> wake_workers;
  };

  LoadingQueue(Prefetcher& prefetcher, Options options);

  void push_tasks(std::vector<Task> tasks);
  // Calls `action` once all earlier tasks have gone to `on_loaded`.
  void push_action(Callback<> action) { push_group({.action = std::move(action)}); }
  // Call about every millisecond.
  void poll();

 private:
  struct Group {
    std::vector<Task> tasks;
    PrefetchTicket ticket;
    TimePoint deadline;
    Callback<> action;
  };

  void push_group(Group group);
  void release_groups();  // Requires `mutex_`.

  Prefetcher& prefetcher_;
  const Options options_;
  std::mutex mutex_;
  std::deque<Group> groups_;
  CallbackGuard on_complete_;
};

}  // namespace quorate::execution
