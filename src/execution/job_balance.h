#pragma once

#include <algorithm>
#include <deque>

#include "base/limits.h"

namespace quorate::execution {

// Keeps jobs and commands from crowding each other out where execution time is not the scarce resource.
//
// Jobs pass no admission, so a backlog would fill a narrow link or the followers' queues, and the origins
// would refuse every command. So the log's unapplied entries may hold only a few more jobs than commands.
// In turn, commands that add to an excessive backlog wait until more jobs than they queued have finished.
// Not thread-safe.
class JobBalance {
 public:
  bool can_run_job() const {
    const uint64_t unapplied_command_count = entry_count_ - applied_count_ - unapplied_jobs_.size();
    return unapplied_jobs_.size() < unapplied_command_count + kMaxJobSurplusCount;
  }
  bool can_run_producer() const { return debt_ <= 0; }

  void record_job() {
    unapplied_jobs_.push_back(++entry_count_);
    debt_ = std::max<int64_t>(debt_ - kRepaymentPerFinishedJob, -kDebtPerQueuedJob);
  }

  // Returns whether the command added to an excessive backlog.
  bool record_command(int64_t pending_job_delta) {
    ++entry_count_;
    if (pending_job_delta <= 0) return false;
    excess_job_count_ += pending_job_delta;
    if (excess_job_count_ <= 0) return false;
    debt_ += std::min(pending_job_delta, excess_job_count_) * kDebtPerQueuedJob;
    return true;
  }

  void set_backlog(uint64_t unapplied_entry_count, int64_t pending_job_count) {
    applied_count_ = std::max(applied_count_, entry_count_ - std::min(entry_count_, unapplied_entry_count));
    while (!unapplied_jobs_.empty() && unapplied_jobs_.front() <= applied_count_) unapplied_jobs_.pop_front();
    excess_job_count_ = pending_job_count - limits::kJobBacklogLimitCount;
    debt_ = std::min(debt_, std::max<int64_t>(excess_job_count_, 0) * kDebtPerQueuedJob);
  }

 private:
  static constexpr uint64_t kMaxJobSurplusCount = 512;
  // Five jobs finish for every four that are queued.
  static constexpr int64_t kDebtPerQueuedJob = 5;
  static constexpr int64_t kRepaymentPerFinishedJob = 4;

  // Entries are numbered from 1, in the order in which they were recorded.
  uint64_t entry_count_ = 0;
  uint64_t applied_count_ = 0;
  std::deque<uint64_t> unapplied_jobs_;

  int64_t excess_job_count_ = -limits::kJobBacklogLimitCount;
  int64_t debt_ = 0;
};

}  // namespace quorate::execution
