#pragma once

#include <array>
#include <deque>

#include "base/limits.h"
#include "base/priority.h"
#include "base/types.h"

namespace quorate::execution {

// How many jobs a command adds to an excessive backlog. Each kind has its own debt, so that a command with
// very many jobs does not stop those with a few.
enum class ProducerKind : uint8_t { kNone, kSmall, kBulk };
constexpr size_t kProducerKindCount = 3;

// No job takes the backlog past this.
constexpr int64_t kMaxPendingJobCount = 1'000'000;

// Keeps jobs and commands from crowding each other out where execution time is not the scarce resource.
//
// Jobs pass no admission, so a backlog would fill a narrow link or the followers' queues, and the origins
// would refuse every command. So the log's unapplied entries may hold only a few more jobs than commands.
// In turn, commands that add to an excessive backlog incur a debt, and others of their priority and kind wait
// until finished jobs have repaid it. The debts are repaid in proportion to the priorities' weights.
// Not thread-safe.
class JobThrottle {
 public:
  bool can_run_job() const {
    const uint64_t unapplied_command_count = entry_count_ - applied_count_ - unapplied_jobs_.size();
    return unapplied_jobs_.size() < unapplied_command_count + kMaxJobSurplusCount;
  }
  // A follower may execute the unapplied jobs one at a time, and every later write waits for that.
  bool can_start_long_job() const { return unapplied_job_time_ < kMaxUnappliedJobTime; }
  bool can_run_command(Priority priority, ProducerKind kind) const {
    return deficits_[static_cast<size_t>(priority)][static_cast<size_t>(kind)] <= 0;
  }
  bool has_debt() const { return debtor_weight_ > 0; }
  bool is_backlog_full() const;
  ProducerKind classify_command(int64_t pending_job_delta) const;

  void record_job(Duration execution_time);
  void record_command(Priority priority, int64_t pending_job_delta);
  void set_backlog(uint64_t unapplied_entry_count, int64_t pending_job_count);

 private:
  static constexpr uint64_t kMaxJobSurplusCount = 1024;
  static constexpr Duration kMaxUnappliedJobTime = std::chrono::seconds(1);

  struct UnappliedJob {
    uint64_t entry_number = 0;
    Duration execution_time{};
  };

  // Entries are numbered from 1, in the order in which they were recorded.
  uint64_t entry_count_ = 0;
  uint64_t applied_count_ = 0;
  std::deque<UnappliedJob> unapplied_jobs_;
  Duration unapplied_job_time_{};

  int64_t excess_job_count_ = -limits::kJobBacklogLimitCount;
  std::array<std::array<double, kProducerKindCount>, kPriorityCount> deficits_{};  // In finished jobs.
  int debtor_weight_ = 0;  // The sum of the weights of the positive debts.
};

}  // namespace quorate::execution
