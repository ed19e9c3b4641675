#pragma once

#include <array>
#include <deque>

#include "execution/scheduler/command_queue.h"

namespace quorate::execution {

// Keeps long tasks from taking all threads of their class. One that gets no permit stops, and waits without a
// thread, first in, first out. Not thread-safe.
class LongTaskLimit {
 public:
  explicit LongTaskLimit(CommandQueue& queue) : queue_(queue) {}

  // Returns whether the lane's running task has a permit now.
  bool try_acquire(CommandQueue::Lane& lane);
  // Call whenever the lane's task stops running.
  void release(CommandQueue::Lane& lane);
  // Sets a running lane aside until its task has a permit.
  void postpone(CommandQueue::Lane& lane);
  // Resumes the tasks that are cancelled or past their deadline, so that they can fail. Call often.
  void resume_interrupted_tasks(TimePoint now);

 private:
  struct Class {
    size_t permit_count = 0;
    std::deque<CommandQueue::Lane*> waiters;  // Empty while a permit is free.
  };

  CommandQueue& queue_;
  std::array<Class, CommandQueue::kClassCount> classes_;
  TimePoint next_scan_at_;
};

}  // namespace quorate::execution
