#include "node/admission/stall_allowance.h"

#include <algorithm>
#include <utility>

namespace quorate::node {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinPeriodDuration = milliseconds(1000);
constexpr Duration kMinStallDuration = milliseconds(40);  // The window's least target covers shorter gaps.
constexpr int kLatencyPercent = 130;                      // Of the recurring gap.
constexpr Duration kMaxLatency = milliseconds(500);
// Of the completions. More retries show that clients time out, so that a longer latency would multiply the
// load.
constexpr size_t kMaxRetryPercent = 5;
constexpr int kNearlySufficientPercent = 90;

constexpr double kAttainableRateWeight = 0.25;  // Of each period in which the allowance is no limit.
constexpr double kLowRateFraction = 0.8;        // Of the attainable rate.
// A raise must have gained this much after this many periods.
constexpr double kMinRateGain = 1.1;
constexpr int kTrialPeriodCount = 3;
// Only a lower allowance shows whether it is still needed. Each period takes off this much more than the
// last.
constexpr double kDecayStep = 0.003;

}  // namespace

void StallAllowance::record_sample(Index commit_index, size_t outstanding_count, bool has_window,
                                   TimePoint now) {
  // Periods end at commits, so that no period gets the entries of another's gap.
  if (commit_index <= commit_index_ && outstanding_count > 0) return;
  commit_index_ = std::max(commit_index_, commit_index);
  const Duration gap = now - std::exchange(gap_start_, now);
  if (period_) {
    period_->longest_gap = std::max(period_->longest_gap, gap);
    const std::chrono::duration<double> elapsed = now - period_->start;
    if (elapsed < kMinPeriodDuration) return;
    const Duration sufficient_latency = record_gap(period_->longest_gap);
    const bool has_timeouts = period_->retry_count * 100 > period_->completion_count * kMaxRetryPercent;
    adjust_latency(has_timeouts ? Duration() : sufficient_latency,
                   static_cast<double>(commit_index_ - period_->start_index) / elapsed.count(), has_window);
  }
  period_ = Period{now, commit_index_};
}

void StallAllowance::record_outcomes(size_t completion_count, size_t retry_count) {
  if (!period_) return;
  period_->completion_count += completion_count;
  period_->retry_count += retry_count;
}

Duration StallAllowance::record_gap(Duration longest_gap) {
  std::shift_right(longest_gaps_.begin(), longest_gaps_.end(), 1);
  longest_gaps_.front() = longest_gap;
  auto sorted_gaps = longest_gaps_;
  std::ranges::sort(sorted_gaps, std::greater());
  const Duration recurring_gap = sorted_gaps[1];  // A single stall needs no allowance.
  if (recurring_gap < kMinStallDuration) return {};
  return std::min(recurring_gap * kLatencyPercent / 100, kMaxLatency);
}

void StallAllowance::adjust_latency(Duration sufficient_latency, double period_rate, bool has_window) {
  const double rate = (std::exchange(previous_rate_, period_rate) + period_rate) / 2;
  const bool is_limiting = has_window && latency_ < sufficient_latency * kNearlySufficientPercent / 100;
  if (!is_limiting) attainable_rate_ += (rate - attainable_rate_) * kAttainableRateWeight;
  attainable_rate_ = std::max(attainable_rate_, period_rate);

  if (latency_ > Duration()) {
    latency_ = std::chrono::duration_cast<Duration>(latency_ * (1 - kDecayStep * period_count_since_raise_));
    latency_ = std::min(latency_, sufficient_latency * 3 / 2);
    if (++period_count_since_raise_ == kTrialPeriodCount && rate < rate_before_raise_ * kMinRateGain) {
      latency_ = {};
      attainable_rate_ = rate;
    }
    if (period_count_since_raise_ <= kTrialPeriodCount) return;
  }
  if (!is_limiting || rate >= attainable_rate_ * kLowRateFraction) return;
  latency_ = sufficient_latency;
  rate_before_raise_ = rate;
  period_count_since_raise_ = 0;
}

}  // namespace quorate::node
