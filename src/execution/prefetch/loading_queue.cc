#include "execution/prefetch/loading_queue.h"

namespace quorate::execution {

LoadingQueue::LoadingQueue(Prefetcher& prefetcher, Options options)
    : prefetcher_(prefetcher), options_(std::move(options)), on_progress_([this] {
        poll();
        options_.wake_workers();
      }) {}

void LoadingQueue::push_tasks(std::vector<Task> tasks) {
  if (tasks.empty()) return;
  // Held from before the start of the load, so that its callback finds the tasks.
  const std::lock_guard lock(mutex_);
  PrefetchTicket ticket;
  if (prefetcher_.is_useful()) {
    std::vector<SharedBytes> works;
    works.reserve(tasks.size());
    for (const Task& task : tasks) works.push_back(task.work);
    ticket = prefetcher_.prefetch_works(std::move(works), options_.priority, on_progress_.make_callback());
  } else if (items_.empty()) {
    return options_.on_loaded(std::move(tasks));
  }
  const TimePoint deadline = Clock::now() + options_.max_wait;
  for (size_t part_index = 0; Task & task : tasks) {
    task.prefetch_ticket = ticket;
    std::list<Item>& items = items_[{task.id.origin, task.is_job() ? 0 : task.connection_id}];
    items.push_back({std::move(task), ticket.get(), part_index++, deadline});
  }
  if (!ticket) release_items();
}

void LoadingQueue::push_action(OriginId origin, uint64_t connection_id, Callback<> action) {
  const std::lock_guard lock(mutex_);
  items_[{origin, connection_id}].push_back({.action = std::move(action)});
  release_items();
}

void LoadingQueue::poll() {
  const std::lock_guard lock(mutex_);
  if (!items_.empty()) release_items();
}

void LoadingQueue::release_items() {
  const TimePoint now = Clock::now();
  std::vector<Task> tasks;
  const auto release_tasks = [&] {
    if (!tasks.empty()) options_.on_loaded(std::exchange(tasks, {}));
  };
  absl::erase_if(items_, [&](auto& connection) {
    for (std::list<Item>& items = connection.second; !items.empty(); items.pop_front()) {
      Item& item = items.front();
      if (item.ticket != nullptr && !item.ticket->is_part_complete(item.part_index) && now < item.deadline)
        return false;
      if (item.action) {
        release_tasks();
        item.action();
      } else {
        tasks.push_back(std::move(item.task));
      }
    }
    return true;
  });
  if (items_.empty()) items_.clear();  // Shrinks a large table, which would be slow to visit.
  release_tasks();
}

}  // namespace quorate::execution
