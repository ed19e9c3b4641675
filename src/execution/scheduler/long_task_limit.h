#pragma once

#include <array>
#include <deque>

#include "execution/scheduler/command_queue.h"

namespace quorate::execution {

// Keeps long tasks from taking all threads of their class. One that gets no permit stops, and waits without a
// thread, first in, first out. One that runs again after a conflict passes those, and has a reserve of
// permits. Not thread-safe.
class LongTaskLimit {
 public:
  explicit LongTaskLimit(CommandQueue& queue) : queue_(queue) {}

  // Returns whether the lane's running task has a permit now.
  bool try_acquire(CommandQueue::Lane& lane);
  // Call whenever the lane's task stops running.
  void release(CommandQueue::Lane& lane);
  // Sets a running lane aside until its task has a permit.
  void postpone(CommandQueue::Lane& lane);
  // Releases the permit of a running lane, and sets it aside until its task has the only permit of its class.
  // Such tasks go first.
  void postpone_until_alone(CommandQueue::Lane& lane);
  // Resumes the jobs that can have a permit by now. Call often.
  void resume_jobs() { resume_waiters(CommandQueue::kJobClassIndex); }
  // Resumes the tasks that are cancelled or past their deadline, so that they can fail.
  void resume_interrupted_tasks(TimePoint now);

 private:
  struct Class {
    size_t permit_count = 0;
    std::deque<CommandQueue::Lane*> waiters;
    std::deque<CommandQueue::Lane*> sole_waiters;
    bool has_sole_task = false;

    bool has_waiters() const { return !waiters.empty() || !sole_waiters.empty(); }
  };

  bool has_free_permit(size_t class_index, bool uses_reserve = false) const;
  void grant_permit(CommandQueue::Lane& lane);
  void resume_waiters(size_t class_index);

  CommandQueue& queue_;
  std::array<Class, CommandQueue::kClassCount> classes_;
};

}  // namespace quorate::execution
