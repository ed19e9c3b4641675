#include "node/admission/write_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace quorate::node {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

constexpr Duration kSampleDuration = milliseconds(20);
// Overload: the latency has been this far above its lowest congested value, for this long, and the
// outstanding writes need this long to complete. A shorter queue often drains by itself, as at the start of
// a burst, and a window would cost throughput.
constexpr Duration kOverloadRise = milliseconds(40);
constexpr Duration kOverloadDuration = milliseconds(50);
constexpr Duration kOverloadDrainTime = milliseconds(300);
// After a stall the latency rises in at most two rounds, and then falls.
constexpr int kMinRisingRoundCount = 3;
// With this many outstanding, it suffices that arrivals keep exceeding completions by half, which shows
// before the latency does.
constexpr size_t kFloodWriteCount = 2048;
// A smaller backlog is a flood too if it keeps growing, and would take this long at the best recent rate.
// A stall of a second under a load that the cluster has held stays below that.
constexpr Seconds kMaxBacklogDrainTime{1.5};
constexpr size_t kMinBacklogWriteCount = 256;
constexpr Duration kBacklogPeriod = milliseconds(100);
constexpr int kMinExcessivePeriodCount = 2;
constexpr double kPeakRateDecay = 0.995;  // In each period.
// Clients that time out multiply the load. So a backlog starts the window at once if the retries of one
// period are this share of it.
constexpr size_t kMinStormRetryPercent = 10;
// The window is removed after this long without a refusal.
constexpr Duration kRecoveryDuration = milliseconds(500);

constexpr Duration kTargetQueueDelay = milliseconds(10);
// An origin with no share of the log tolerates this much more, and one with its fair share nothing. So
// origins whose rounds are short, in the master's site, give way, and so do lower priorities.
constexpr Duration kSmallShareQueueDelay = milliseconds(40);
constexpr Duration kMaxTargetLatency = milliseconds(500);
constexpr double kMinSize = 16;
constexpr double kMinSizeFactor = 0.7;
constexpr double kMaxSizeFactor = 1.6;
// A reduction aims below the target, so that it succeeds if the latency is that of a queue.
constexpr double kReductionMargin = 0.9;
// Reductions go on past this count only while the latency falls, or others take over the share.
constexpr int kMaxReductionCount = 2;
constexpr int kFallingPercent = 92;
// An origin with less of its fair share cannot change the log's rate enough to tell whether others took over.
constexpr double kMinSignificantShare = 0.5;
// A latency that rises this fast is that of a growing queue, whatever the earlier reductions did.
constexpr int kRisingPercent = 115;
constexpr int kMaxTargetPercent = 140;  // Of the measured latency.
constexpr int kTargetDecayPercent = 99;

}  // namespace

bool WriteWindow::record_completion(const Completion& completion) {
  const TimePoint now = completion.completed_at;
  ++round_.completion_count;
  ++period_.completion_count;
  if (size_ && completion.submitted_at < round_.start) return false;
  if (round_.sample_count++ == 0) round_.first_sample_at = now;
  round_.total_latency += now - completion.submitted_at;
  if (now - round_.first_sample_at < kSampleDuration) return false;

  const Duration latency = round_.total_latency / round_.sample_count;
  const Duration min_target_latency = completion.latency_floor + kTargetQueueDelay;
  if (size_) {
    const auto entry_count =
        static_cast<double>(std::max<uint64_t>(completion.index - round_.start_index, 1));
    const double share = static_cast<double>(round_.completion_count) / entry_count;
    adjust_size({latency, completion.refusal_count - round_.first_refusal_count,
                 entry_count / Seconds(now - round_.start).count(), share / completion.fair_share},
                now);
    target_latency_ = std::max(std::min(target_latency_, kMaxTargetLatency), min_target_latency);
  } else {
    target_latency_ = retry_delay_ = min_target_latency;
    detect_overload(latency, completion.outstanding_count, now);
  }
  previous_latency_ = latency;
  round_ = {now, completion.index, completion.refusal_count};
  return true;
}

bool WriteWindow::record_retry(size_t outstanding_count, TimePoint now) {
  const bool is_storm =
      ++period_.retry_count * 100 >= outstanding_count * kMinStormRetryPercent &&
      outstanding_count >= kMinBacklogWriteCount &&
      static_cast<double>(outstanding_count) > peak_rate_ * Seconds(kOverloadDrainTime).count();
  if (size_ || !is_storm) return false;
  restart_measurement(now);
  start_window(peak_rate_, now);
  return true;
}

bool WriteWindow::check_backlog(size_t outstanding_count, TimePoint now) {
  if (outstanding_count > 0 || period_.completion_count > 0) last_write_at_ = now;
  // Without writes there are no refusals, and no completions for adjust_size to remove the window.
  if (size_ && now - last_write_at_ > kRecoveryDuration) {
    size_.reset();
    restart_measurement(now);
    return true;
  }
  if (now - period_.start < kBacklogPeriod) return false;
  const BacklogPeriod period = std::exchange(period_, {now, outstanding_count});
  peak_rate_ = std::max(peak_rate_ * kPeakRateDecay,
                        static_cast<double>(period.completion_count) / Seconds(now - period.start).count());
  const bool is_excessive =
      outstanding_count >= kMinBacklogWriteCount &&
      outstanding_count > period.first_outstanding_count + period.completion_count / 2 &&
      static_cast<double>(outstanding_count) > peak_rate_ * kMaxBacklogDrainTime.count();
  excessive_period_count_ = is_excessive && !size_ ? excessive_period_count_ + 1 : 0;
  if (excessive_period_count_ < kMinExcessivePeriodCount) return false;
  restart_measurement(now);
  start_window(peak_rate_, now);
  return true;
}

void WriteWindow::restart_measurement(TimePoint now) {
  round_ = {now, round_.start_index, round_.first_refusal_count};
  congestion_.reset();
}

std::optional<size_t> WriteWindow::get_size() const {
  return size_ ? std::optional(static_cast<size_t>(*size_)) : std::nullopt;
}

std::optional<double> WriteWindow::detect_rising_latency(Duration latency, TimePoint now) {
  rising_round_count_ = latency > previous_latency_ ? rising_round_count_ + 1 : 0;
  if (latency <= target_latency_) {
    congestion_.reset();
    return std::nullopt;
  }
  if (!congestion_ || latency < congestion_->min_latency + kOverloadRise) {
    congestion_ = {congestion_ ? std::min(latency, congestion_->min_latency) : latency, now};
    return std::nullopt;
  }
  congestion_->completion_count += round_.completion_count;
  const Duration elapsed = now - congestion_->rising_since;
  if (rising_round_count_ < kMinRisingRoundCount || elapsed < kOverloadDuration) return std::nullopt;
  return static_cast<double>(congestion_->completion_count) / Seconds(elapsed).count();
}

std::optional<double> WriteWindow::detect_flood(size_t outstanding_count, TimePoint now) {
  const size_t previous_count = std::exchange(previous_outstanding_count_, outstanding_count);
  const bool has_grown = outstanding_count > previous_count + round_.completion_count / 2;
  growing_round_count_ = has_grown ? growing_round_count_ + 1 : 0;
  if (growing_round_count_ < kMinRisingRoundCount || outstanding_count < kFloodWriteCount)
    return std::nullopt;
  return static_cast<double>(round_.completion_count) / Seconds(now - round_.start).count();
}

void WriteWindow::detect_overload(Duration latency, size_t outstanding_count, TimePoint now) {
  // Both detectors must see every round.
  const std::optional<double> rising_rate = detect_rising_latency(latency, now);
  const std::optional<double> flood_rate = detect_flood(outstanding_count, now);
  const std::optional<double> rate = rising_rate ? rising_rate : flood_rate;
  if (!rate || Seconds(static_cast<double>(outstanding_count) / *rate) <= kOverloadDrainTime) return;
  start_window(*rate, now);
}

void WriteWindow::start_window(double completion_rate, TimePoint now) {
  size_ = std::max(kMinSize, completion_rate * Seconds(target_latency_).count());  // Little's law.
  growing_round_count_ = 0;
  congestion_.reset();
  reduction_count_ = 0;
  last_refusal_at_ = now;
}

void WriteWindow::adjust_size(const Measurement& measurement, TimePoint now) {
  const auto& [latency, refusal_count, log_rate, relative_share] = measurement;
  if (refusal_count > 0) last_refusal_at_ = now;
  if (now - last_refusal_at_ > kRecoveryDuration) return size_.reset();
  retry_delay_ = latency + latency * static_cast<int64_t>(refusal_count) / round_.completion_count;

  double& size = *size_;
  const double factor =
      (target_latency_ + kSmallShareQueueDelay * std::max(0.0, 1 - relative_share)) / latency;
  if (latency > previous_latency_ * kRisingPercent / 100) reduction_count_ = 0;
  if (reduction_count_ == 0) {
    log_rate_before_reductions_ = log_rate;
    size_before_reductions_ = size;
  }
  // Other origins take over what this one gives up, if there is a queue.
  const bool has_given_way =
      relative_share > kMinSignificantShare && log_rate > log_rate_before_reductions_ * kFallingPercent / 100;
  if (factor >= 1) {
    // The sum favors small windows, so the nodes converge to equal sizes.
    if (refusal_count > 0) size = size * std::min(factor, kMaxSizeFactor) + std::sqrt(size);
    reduction_count_ = 0;
    target_latency_ = std::min(target_latency_ * kTargetDecayPercent, latency * kMaxTargetPercent) / 100;
  } else if (reduction_count_ < kMaxReductionCount || has_given_way ||
             latency < previous_latency_ * kFallingPercent / 100) {
    size = std::max(kMinSize, size * std::max(factor * kReductionMargin, kMinSizeFactor));
    ++reduction_count_;
  } else {
    // This latency is not that of a queue, and a window that aimed below it would shrink to nothing.
    target_latency_ = latency * kMaxTargetPercent / 100;
    size = size_before_reductions_;
    reduction_count_ = 0;
  }
}

}  // namespace quorate::node
