#include "execution/scheduler/job_throttle.h"

#include <algorithm>

namespace quorate::execution {
namespace {

constexpr int64_t kMaxSmallJobCount = 100;
// Five jobs finish for every four that are queued, so an excessive backlog shrinks.
constexpr double kDebtPerQueuedJob = 1.25;

}  // namespace

ProducerKind JobThrottle::classify_command(int64_t pending_job_delta) const {
  if (pending_job_delta <= 0 || excess_job_count_ + pending_job_delta <= 0) return ProducerKind::kNone;
  return pending_job_delta > kMaxSmallJobCount ? ProducerKind::kBulk : ProducerKind::kSmall;
}

bool JobThrottle::is_backlog_full() const {
  return excess_job_count_ + limits::kJobBacklogLimitCount >= kMaxPendingJobCount;
}

void JobThrottle::record_job(Duration execution_time) {
  unapplied_jobs_.push_back({++entry_count_, execution_time});
  unapplied_job_time_ += execution_time;
  if (!has_debt()) return;
  const double repayment_per_weight = 1.0 / debtor_weight_;
  for (size_t index = 0; index < kPriorityCount; ++index) {
    const int weight = get_weight(static_cast<Priority>(index));
    for (double& debt : deficits_[index]) {
      if (debt <= 0) continue;
      debt -= weight * repayment_per_weight;
      if (debt <= 0) debtor_weight_ -= weight;
    }
  }
}

void JobThrottle::record_command(Priority priority, int64_t pending_job_delta) {
  ++entry_count_;
  const ProducerKind kind = classify_command(pending_job_delta);
  excess_job_count_ += std::max<int64_t>(pending_job_delta, 0);
  if (kind == ProducerKind::kNone) return;
  double& debt = deficits_[static_cast<size_t>(priority)][static_cast<size_t>(kind)];
  // A debt is never overpaid by more than one job, so it is positive afterwards.
  if (debt <= 0) debtor_weight_ += get_weight(priority);
  debt += static_cast<double>(std::min(pending_job_delta, excess_job_count_)) * kDebtPerQueuedJob;
}

void JobThrottle::set_backlog(uint64_t unapplied_entry_count, int64_t pending_job_count) {
  applied_count_ = std::max(applied_count_, entry_count_ - std::min(entry_count_, unapplied_entry_count));
  for (; !unapplied_jobs_.empty() && unapplied_jobs_.front().entry_number <= applied_count_;
       unapplied_jobs_.pop_front())
    unapplied_job_time_ -= unapplied_jobs_.front().execution_time;
  excess_job_count_ = pending_job_count - limits::kJobBacklogLimitCount;
  if (excess_job_count_ > 0) return;
  deficits_ = {};
  debtor_weight_ = 0;
}

}  // namespace quorate::execution
