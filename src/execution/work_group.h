#pragma once

#include <bitset>

#include "execution/replica.h"

namespace quorate::execution {

// The commands and jobs that a worker executes one after the other. It decodes them together and loads what
// they will read into the CPU's cache, since a command that misses it step by step spends half of its time
// waiting. See journal/execution-groups.md. A thread has one at a time.
class WorkGroup {
 public:
  static constexpr size_t kMaxSize = 16;

  // For tasks that take `task_time` each, on `worker_count` workers.
  static size_t get_target_size(Duration task_time, size_t worker_count);

  struct EncodedWork {
    std::string_view work;
    std::optional<std::string_view> inputs;  // On a follower, which takes records from these.
  };
  using EncodedWorks = absl::InlinedVector<EncodedWork, kMaxSize>;

  // `encoded_works` has at most kMaxSize elements.
  WorkGroup(Replica& replica, const EncodedWorks& encoded_works);
  WorkGroup(const WorkGroup&) = delete;
  ~WorkGroup();

  // Call before executing the work at `position`, in ascending order if possible. Returns null if it is large
  // or malformed: the caller then decodes it.
  const Work* start_work(size_t position);

  // The works that will probably use a page that an earlier one writes. Call it before start_work.
  std::bitset<kMaxSize> predict_conflicts() const;

 private:
  struct State;

  void prefetch_command(const sql::Command& command, uint32_t position, bool reads_records);
  void prefetch_job(int64_t job_id, uint32_t position, std::optional<std::string_view> inputs);

  Replica& replica_;
  State& state_;
};

}  // namespace quorate::execution
