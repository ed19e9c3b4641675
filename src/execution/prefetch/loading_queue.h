#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "execution/prefetch/callback_guard.h"
#include "execution/prefetch/prefetcher.h"
#include "execution/scheduler/task.h"

namespace quorate::execution {

// Holds a master's new tasks back while their pages load, so that no worker blocks on them. It keeps the
// order of each connection's commands, and that of the jobs. Thread-safe.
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
  // Calls `action` once the connection's earlier tasks have gone to `on_loaded`, and before its later ones
  // do.
  void push_action(OriginId origin, uint64_t connection_id, Callback<> action);
  // Call about every millisecond.
  void poll();

 private:
  // A task, or else an action.
  struct Item {
    Task task;
    const storage::LoadTicket* ticket = nullptr;  // Owned by `task`.
    size_t part_index = 0;
    TimePoint deadline;
    Callback<> action;
  };

  void release_items();  // Requires `mutex_`.

  Prefetcher& prefetcher_;
  const Options options_;
  std::mutex mutex_;
  absl::flat_hash_map<std::pair<OriginId, uint64_t>, std::list<Item>> items_;  // By connection.
  CallbackGuard on_progress_;
};

}  // namespace quorate::execution
