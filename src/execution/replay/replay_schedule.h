#pragma once

#include <queue>

#include "base/types.h"

namespace quorate::execution {

// The entries that wait for execution. One can start when its dependency is installed. Not thread-safe.
class ReplaySchedule {
 public:
  void add_entry(Index index, Index dependency) {
    if (dependency <= installed_index_) return startable_.push(index);
    blocked_.emplace(dependency, index);
  }

  void set_installed_index(Index index) {
    installed_index_ = index;
    for (; !blocked_.empty() && blocked_.top().first <= index; blocked_.pop()) {
      startable_.push(blocked_.top().second);
    }
  }

  size_t get_startable_count() const { return startable_.size(); }
  // These require a startable entry.
  Index get_first_startable() const { return startable_.top(); }
  void remove_first_startable() { startable_.pop(); }

 private:
  template <typename T>
  using MinHeap = std::priority_queue<T, std::vector<T>, std::greater<>>;

  Index installed_index_;
  MinHeap<Index> startable_;
  MinHeap<std::pair<Index, Index>> blocked_;  // Dependency and index.
};

}  // namespace quorate::execution
