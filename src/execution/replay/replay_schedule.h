#pragma once

#include <deque>

#include "base/types.h"

namespace quorate::execution {

// The state of each decoded entry that is not installed, by its offset from the first. An entry can start
// when it waits and its dependency is installed. Not thread-safe.
class ReplaySchedule {
 public:
  enum class State : uint8_t { kWaiting, kClaimed, kFinished };

  struct Run {
    size_t offset = 0;
    size_t count = 0;
  };

  // The entry depends on the one `dependency_distance` before it.
  void add_entry(uint32_t dependency_distance, State state, bool ends_batch) {
    entries_.push_back({dependency_distance, state, ends_batch});
  }
  void remove_first_entries(size_t count) {
    entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(count));
  }
  void remove_last_entry() { entries_.pop_back(); }
  void set_state(size_t offset, State state) { entries_[offset].state = state; }

  // Counts the finished entries at the front, up to `max_count`.
  size_t count_installable_entries(size_t max_count) const {
    size_t count = 0;
    while (count < std::min(max_count, entries_.size()) && entries_[count].state == State::kFinished) ++count;
    return count;
  }

  // Counts, up to `max_count`, those that can start and are not past `max_offset`.
  size_t count_startable_entries(size_t max_offset, size_t max_count) const {
    size_t count = 0;
    size_t offset = 0;
    for (auto entry = entries_.begin(); entry != entries_.end() && offset <= max_offset && count < max_count;
         ++entry)
      count += entry->can_start(offset++);
    return count;
  }

  // Claims the first entry that can start, which must exist, and up to `max_count` - 1 waiting ones that
  // follow it in its batch. Those that cannot start are executed when they are installed, so unless the run
  // is at the front, they are at most half of it.
  Run claim_run(size_t max_count) {
    Run run;
    auto entry = entries_.begin();
    for (; !entry->can_start(run.offset); ++entry) ++run.offset;
    for (size_t blocked_count = 0; run.count < max_count && entry->state == State::kWaiting; ++entry) {
      blocked_count += !entry->can_start(run.offset + run.count);
      if (run.offset != 0 && 2 * blocked_count > run.count) break;
      entry->state = State::kClaimed;
      ++run.count;
      if (entry->ends_batch) break;
    }
    return run;
  }

 private:
  struct Entry {
    bool can_start(size_t offset) const { return state == State::kWaiting && dependency_distance > offset; }

    uint32_t dependency_distance = 0;
    State state = State::kWaiting;
    bool ends_batch = false;
  };

  std::deque<Entry> entries_;
};

}  // namespace quorate::execution
