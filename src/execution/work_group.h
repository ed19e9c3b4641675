#pragma once

#include "execution/replica.h"

namespace quorate::execution {

// The commands and jobs that a worker executes one after the other. It decodes them together and loads what
// they will read into the CPU's cache, since a command that misses it step by step spends half of its time
// waiting. See journal/execution-groups.md. A thread has one at a time.
class WorkGroup {
 public:
  static constexpr size_t kMaxSize = 16;

  // The size with which a group of tasks that take `task_time` each delays no other worker for long.
  static size_t get_target_size(Duration task_time);

  // `encoded_works` has at most kMaxSize elements. Followers take records from the log, and so read none.
  WorkGroup(Replica& replica, std::span<const std::string_view> encoded_works, bool reads_records);
  WorkGroup(const WorkGroup&) = delete;
  ~WorkGroup();

  // Call before executing the work at `position`, in ascending order if possible. Returns null if it is large
  // or malformed: the caller then decodes it.
  const Work* start_work(size_t position);

 private:
  struct State;

  void prefetch_command(const sql::Command& command, uint32_t position);

  Replica& replica_;
  const bool reads_records_;
  State& state_;
};

}  // namespace quorate::execution
