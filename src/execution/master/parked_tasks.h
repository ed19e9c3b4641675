#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "execution/master/sequencer.h"

namespace quorate::execution {

// The master's tasks that wait without a thread, for an older task's reservation or for a time. Thread-safe.
class ParkedTasks {
 public:
  ParkedTasks(CommandQueue& queue, Sequencer& sequencer) : queue_(queue), sequencer_(sequencer) {}

  // Sets a running lane aside until the reservation that covers part of `write_set` is released.
  void park(CommandQueue::Lane& lane, std::span<const Resource> write_set);
  // Releases the reservation of `task`, and resumes the lanes that wait for it.
  void release(const Task& task);

  // Sets a running lane aside until the first resume_due_tasks after `resume_at`.
  void defer(CommandQueue::Lane& lane, TimePoint resume_at);
  void resume_due_tasks();

 private:
  using LanesByTicket = std::map<uint64_t, CommandQueue::Lane*>;
  struct Waiters {
    LanesByTicket short_tasks;
    LanesByTicket long_tasks;
  };

  CommandQueue& queue_;
  Sequencer& sequencer_;

  AdaptiveMutex mutex_;
  absl::flat_hash_map<uint64_t, Waiters> waiters_;  // By the ticket that they wait for.
  std::multimap<TimePoint, CommandQueue::Lane*> deferred_;
  std::atomic<bool> has_deferred_tasks_ = false;
};

}  // namespace quorate::execution
