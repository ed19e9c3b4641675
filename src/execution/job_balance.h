#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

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
  // Each kind has its own debt, so that a command with very many jobs does not stop those with a few.
  enum ProducerKind : size_t { kSmall, kBulk };

  bool can_run_job() const {
    const uint64_t unapplied_command_count = entry_count_ - applied_count_ - unapplied_jobs_.size();
    return unapplied_jobs_.size() < unapplied_command_count + kMaxJobSurplusCount;
  }
  bool can_run_producer(ProducerKind kind) const { return debts_[kind] <= 0; }

  void record_job() {
    unapplied_jobs_.push_back(++entry_count_);
    const int64_t debtor_count = std::ranges::count_if(debts_, [](int64_t debt) { return debt > 0; });
    for (int64_t& debt : debts_) {
      if (debt > 0) debt -= kRepaymentPerFinishedJob / debtor_count;
    }
  }

  // Returns the command's kind if it added to an excessive backlog.
  std::optional<ProducerKind> record_command(int64_t pending_job_delta) {
    ++entry_count_;
    if (pending_job_delta <= 0) return std::nullopt;
    excess_job_count_ += pending_job_delta;
    if (excess_job_count_ <= 0) return std::nullopt;
    const ProducerKind kind = pending_job_delta > kMaxSmallJobCount ? kBulk : kSmall;
    debts_[kind] += std::min(pending_job_delta, excess_job_count_) * kDebtPerQueuedJob;
    return kind;
  }

  void set_backlog(uint64_t unapplied_entry_count, int64_t pending_job_count) {
    applied_count_ = std::max(applied_count_, entry_count_ - std::min(entry_count_, unapplied_entry_count));
    while (!unapplied_jobs_.empty() && unapplied_jobs_.front() <= applied_count_) unapplied_jobs_.pop_front();
    excess_job_count_ = pending_job_count - limits::kJobBacklogLimitCount;
    if (excess_job_count_ <= 0) debts_ = {};
  }

 private:
  static constexpr uint64_t kMaxJobSurplusCount = 1024;
  static constexpr int64_t kMaxSmallJobCount = 100;
  // Five jobs finish for every four that are queued.
  static constexpr int64_t kDebtPerQueuedJob = 5;
  static constexpr int64_t kRepaymentPerFinishedJob = 4;

  // Entries are numbered from 1, in the order in which they were recorded.
  uint64_t entry_count_ = 0;
  uint64_t applied_count_ = 0;
  std::deque<uint64_t> unapplied_jobs_;

  int64_t excess_job_count_ = -limits::kJobBacklogLimitCount;
  std::array<int64_t, 2> debts_{};
};

}  // namespace quorate::execution
