#include "node/latency_target.h"

#include <algorithm>
#include <utility>

namespace quorate::node {
namespace {

constexpr Duration kMaxTarget = std::chrono::milliseconds(500);
constexpr Duration kMinPeriodDuration = std::chrono::milliseconds(600);
constexpr int kMinPeriodRoundCount = 3;
constexpr int kMinRaisedPeriodRoundCount = 5;  // The window needs several rounds to grow.

// Of the previous period's log rate: a reduction has cost throughput, or a raise has gained it.
constexpr double kLossRatio = 0.92;
constexpr double kGainRatio = 1.1;

constexpr int kRaisePercent = 140;
constexpr int kRetainedRaisePercent = 130;  // At most this much remains of a raise that gained nothing.
constexpr int kReductionPercent = 90;
// This many reductions undo a raise. Further ones are larger, since the target may be far too high.
constexpr int kSmallReductionCount = 4;
constexpr int kLargeReductionPercent = 75;

}  // namespace

Duration LatencyTarget::get_target(Duration min_target) const {
  return std::max(std::min(target_, kMaxTarget), min_target);
}

void LatencyTarget::record_round(const Round& round, Duration min_target) {
  period_.duration += round.duration;
  period_.total_latency += round.latency;
  period_.entry_count += round.entry_count;
  period_.is_unreachable &= round.is_unreachable;
  const int min_round_count = target_before_raise_ ? kMinRaisedPeriodRoundCount : kMinPeriodRoundCount;
  if (++period_.round_count < min_round_count || period_.duration < kMinPeriodDuration) return;

  const Period period = std::exchange(period_, {});
  const double log_rate =
      static_cast<double>(period.entry_count) / std::chrono::duration<double>(period.duration).count();
  const double previous_rate = std::exchange(previous_log_rate_, log_rate);
  const std::optional<Duration> target_before_raise = std::exchange(target_before_raise_, std::nullopt);
  const bool is_too_low =
      target_before_raise ? log_rate > previous_rate * kGainRatio : log_rate < previous_rate * kLossRatio;
  target_ = get_target(min_target);
  if (is_too_low || period.is_unreachable) {
    target_before_raise_ = target_;
    target_ = std::max(target_, period.total_latency / period.round_count) * kRaisePercent / 100;
    reduction_count_ = 0;
    return;
  }
  target_ = target_ *
            (++reduction_count_ > kSmallReductionCount ? kLargeReductionPercent : kReductionPercent) / 100;
  if (target_before_raise) target_ = std::min(target_, *target_before_raise * kRetainedRaisePercent / 100);
}

void LatencyTarget::restart_measurement() {
  *this = LatencyTarget(target_);
}

}  // namespace quorate::node
