#include "execution/prefetch/loading_queue.h"

namespace quorate::execution {

LoadingQueue::LoadingQueue(Prefetcher& prefetcher, Options options)
    : prefetcher_(prefetcher), options_(std::move(options)), on_complete_([this] {
        poll();
        options_.wake_workers();
      }) {}

void LoadingQueue::push_tasks(std::vector<Task> tasks) {
  if (tasks.empty()) return;
  Group group{std::move(tasks)};
  if (prefetcher_.is_useful()) {
    std::vector<SharedBytes> works;
    works.reserve(group.tasks.size());
    for (const Task& task : group.tasks) works.push_back(task.work);
    group.ticket =
        prefetcher_.prefetch_works(std::move(works), options_.priority, on_complete_.make_callback());
    group.deadline = Clock::now() + options_.max_wait;
    for (Task& task : group.tasks) task.prefetch_ticket = group.ticket;
  }
  push_group(std::move(group));
}

void LoadingQueue::poll() {
  const std::lock_guard lock(mutex_);
  release_groups();
}

void LoadingQueue::push_group(Group group) {
  const std::lock_guard lock(mutex_);
  groups_.push_back(std::move(group));
  release_groups();
}

void LoadingQueue::release_groups() {
  for (; !groups_.empty(); groups_.pop_front()) {
    Group& group = groups_.front();
    if (group.ticket && !group.ticket->is_complete() && Clock::now() < group.deadline) return;
    group.action ? group.action() : options_.on_loaded(std::move(group.tasks));
  }
}

}  // namespace quorate::execution
