#include "node/write_window.h"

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
// The window is removed after this long without a refusal.
constexpr Duration kRecoveryDuration = milliseconds(500);

constexpr Duration kTargetQueueDelay = milliseconds(10);
// An origin with no share of the log tolerates this much more, and one with its fair share nothing. So
// origins whose rounds are short, in the master's site, give way, and so do lower priorities.
constexpr Duration kSmallShareQueueDelay = milliseconds(40);
constexpr double kMinSize = 16;
constexpr double kMinSizeFactor = 0.7;
constexpr double kMaxSizeFactor = 1.6;

Duration get_min_target(const WriteWindow::Completion& completion) {
  return completion.latency_floor + kTargetQueueDelay;
}

}  // namespace

bool WriteWindow::record_completion(const Completion& completion) {
  const TimePoint now = completion.completed_at;
  ++round_.completion_count;
  if (limit_ && completion.submitted_at < round_.start) return false;
  if (round_.sample_count++ == 0) round_.first_sample_at = now;
  round_.total_latency += now - completion.submitted_at;
  if (now - round_.first_sample_at < kSampleDuration) return false;

  const Duration latency = round_.total_latency / round_.sample_count;
  if (limit_) {
    adjust_size(latency, completion);
  } else {
    detect_overload(latency, completion);
  }
  previous_latency_ = latency;
  round_ = {now, completion.index, completion.refusal_count};
  return true;
}

void WriteWindow::restart_measurement(TimePoint now) {
  round_ = {now, round_.start_index, round_.first_refusal_count};
  congestion_.reset();
  if (limit_) limit_->target.restart_measurement();
}

std::optional<size_t> WriteWindow::get_size() const {
  return limit_ ? std::optional(static_cast<size_t>(limit_->size)) : std::nullopt;
}

std::optional<double> WriteWindow::detect_rising_latency(Duration latency, Duration min_target,
                                                         TimePoint now) {
  rising_round_count_ = latency > previous_latency_ ? rising_round_count_ + 1 : 0;
  if (latency <= min_target) {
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

void WriteWindow::detect_overload(Duration latency, const Completion& completion) {
  const TimePoint now = completion.completed_at;
  const Duration min_target = get_min_target(completion);
  retry_delay_ = min_target;
  // Both detectors must see every round.
  const std::optional<double> rising_rate = detect_rising_latency(latency, min_target, now);
  const std::optional<double> flood_rate = detect_flood(completion.outstanding_count, now);
  const std::optional<double> rate = rising_rate ? rising_rate : flood_rate;
  if (!rate || Seconds(static_cast<double>(completion.outstanding_count) / *rate) <= kOverloadDrainTime)
    return;

  // The first target is the latency from before the queue grew, and Little's law gives its size.
  const LatencyTarget target(congestion_ ? congestion_->min_latency : min_target);
  limit_ = {std::max(kMinSize, *rate * Seconds(target.get_target(min_target)).count()), target, now};
  growing_round_count_ = 0;
  congestion_.reset();
}

void WriteWindow::adjust_size(Duration latency, const Completion& completion) {
  auto& [size, target, last_refusal_at] = *limit_;
  const TimePoint now = completion.completed_at;
  const uint64_t refusal_count = completion.refusal_count - round_.first_refusal_count;
  if (refusal_count > 0) last_refusal_at = now;
  if (now - last_refusal_at > kRecoveryDuration) return limit_.reset();
  retry_delay_ = latency + latency * static_cast<int64_t>(refusal_count) / round_.completion_count;

  const uint64_t entry_count = std::max<uint64_t>(completion.index - round_.start_index, 1);
  const double share = static_cast<double>(round_.completion_count) / static_cast<double>(entry_count);
  const Duration min_target = get_min_target(completion);
  const double factor = (target.get_target(min_target) +
                         kSmallShareQueueDelay * std::max(0.0, 1 - share / completion.fair_share)) /
                        latency;
  if (factor < 1) {
    size = std::max(kMinSize, size * std::max(factor, kMinSizeFactor));
  } else if (refusal_count > 0) {
    // The sum favors small windows, so the nodes converge to equal sizes.
    size = size * std::min(factor, kMaxSizeFactor) + std::sqrt(size);
  }
  target.record_round({now - round_.start, latency, entry_count, factor < 1 && size == kMinSize}, min_target);
}

}  // namespace quorate::node
