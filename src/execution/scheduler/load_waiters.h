#pragma once

#include <map>
#include <set>

#include "execution/scheduler/command_queue.h"

namespace quorate::execution {

// The commands that sql::LoadLocks has stopped. Each runs again only when its wait may have ended, and then
// takes the last turn of its class. Not thread-safe.
class LoadWaiters {
 public:
  using Connection = std::pair<OriginId, uint64_t>;

  // The waiting connections' commands may take `max_bytes` of `queue`, and one command more.
  LoadWaiters(CommandQueue& queue, size_t max_bytes) : queue_(queue), max_bytes_(max_bytes) {}

  bool is_full() const { return byte_count_ > max_bytes_; }
  // Sets a running lane aside, at most until `end_time`.
  void park(CommandQueue::Lane& lane, TimePoint end_time);
  // Call before `command` is queued. Returns false if it would wait behind a waiter, and there is no room.
  bool try_admit_command(const Task& command);

  void resume_all(TimePoint now);
  // See Task::waits_for_change.
  void resume_change_waiters(TimePoint now);
  void resume_connection(Connection connection, TimePoint now);
  void resume_expired(TimePoint now);

  std::vector<Connection> list_connections() const;
  // Rises whenever the result of list_connections changes.
  uint64_t get_version() const { return version_; }

 private:
  struct Waiter {
    CommandQueue::Lane* lane = nullptr;
    TimePoint end_time;
    size_t byte_count = 0;
    uint64_t position = 0;  // In the order of arrival.
  };

  void resume_if(absl::FunctionRef<bool(const Task&)> predicate, TimePoint now);

  CommandQueue& queue_;
  const size_t max_bytes_;
  std::map<Connection, Waiter> waiters_;
  std::set<std::pair<TimePoint, Connection>> end_times_;
  size_t byte_count_ = 0;
  size_t change_waiter_count_ = 0;
  uint64_t version_ = 0;
};

}  // namespace quorate::execution
