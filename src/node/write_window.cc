#include "node/write_window.h"

#include <algorithm>
#include <cmath>

namespace quorate::node {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

constexpr Duration kSampleDuration = milliseconds(20);
// Overload: the latency has been this far above its lowest congested value, for this long.
constexpr Duration kOverloadRise = milliseconds(40);
constexpr Duration kOverloadDuration = milliseconds(200);
// After a stall the latency rises in at most two rounds, and then falls.
constexpr int kMinRisingRoundCount = 3;
// A shorter rise suffices if the outstanding writes need this long to complete.
constexpr Duration kSevereDrainTime = milliseconds(300);
constexpr Duration kSevereOverloadDuration = milliseconds(50);
// The window is removed after this long without a refusal.
constexpr Duration kRecoveryDuration = milliseconds(500);

constexpr Duration kTargetQueueDelay = milliseconds(10);
constexpr Duration kMaxTargetLatency = milliseconds(500);
constexpr double kMinSize = 16;
constexpr double kMinSizeFactor = 0.7;
constexpr double kMaxSizeFactor = 1.3;
constexpr double kMinJitterFactor = 0.6;
// A reduction aims below the target, so that it succeeds if the latency is that of a queue.
constexpr double kReductionMargin = 0.9;
// Reductions go on past this count only while the latency falls.
constexpr int kMaxReductionCount = 2;
constexpr int kFallingLatencyPercent = 85;
constexpr int kMaxTargetPercent = 140;  // Of the measured latency.
constexpr int kTargetDecayPercent = 97;

}  // namespace

bool WriteWindow::record_completion(const Completion& completion) {
  const TimePoint now = completion.completed_at;
  ++round_.completion_count;
  if (size_ && completion.submitted_at < round_.start) return false;
  if (round_.sample_count++ == 0) round_.first_sample_at = now;
  round_.total_latency += now - completion.submitted_at;
  if (now - round_.first_sample_at < kSampleDuration) return false;

  const Duration latency = round_.total_latency / round_.sample_count;
  const Duration min_target_latency = completion.latency_floor + kTargetQueueDelay;
  if (size_) {
    adjust_size(latency, completion.refusal_count - round_.first_refusal_count, now);
    target_latency_ = std::max(std::min(target_latency_, kMaxTargetLatency), min_target_latency);
  } else {
    target_latency_ = retry_delay_ = min_target_latency;
    detect_overload(latency, completion.outstanding_count, now);
  }
  previous_latency_ = latency;
  round_ = {now, completion.refusal_count};
  return true;
}

void WriteWindow::restart_measurement(TimePoint now) {
  round_ = {now, round_.first_refusal_count};
  congestion_.reset();
}

std::optional<size_t> WriteWindow::get_size() const {
  return size_ ? std::optional(static_cast<size_t>(*size_)) : std::nullopt;
}

void WriteWindow::detect_overload(Duration latency, size_t outstanding_count, TimePoint now) {
  rising_round_count_ = latency > previous_latency_ ? rising_round_count_ + 1 : 0;
  if (latency <= target_latency_) return congestion_.reset();
  if (!congestion_ || latency < congestion_->min_latency + kOverloadRise) {
    congestion_ = {congestion_ ? std::min(latency, congestion_->min_latency) : latency, now};
    return;
  }
  congestion_->completion_count += round_.completion_count;
  if (rising_round_count_ < kMinRisingRoundCount) return;
  const Duration elapsed = now - congestion_->rising_since;
  // By Little's law, this many writes are outstanding at that latency.
  const auto get_write_count = [&](Duration write_latency) {
    return static_cast<double>(congestion_->completion_count) * (Seconds(write_latency) / elapsed);
  };
  const bool is_severe = static_cast<double>(outstanding_count) > get_write_count(kSevereDrainTime);
  if (elapsed < (is_severe ? kSevereOverloadDuration : kOverloadDuration)) return;
  size_ = std::max(kMinSize, get_write_count(target_latency_));
  congestion_.reset();
  reduction_count_ = 0;
  last_refusal_at_ = now;
}

void WriteWindow::adjust_size(Duration latency, uint64_t refusal_count, TimePoint now) {
  if (refusal_count > 0) last_refusal_at_ = now;
  if (now - last_refusal_at_ > kRecoveryDuration) return size_.reset();
  retry_delay_ = latency + latency * static_cast<int64_t>(refusal_count) / round_.completion_count;

  double& size = *size_;
  const double factor = Seconds(target_latency_) / latency;
  // One round that is moderately above the target may be jitter.
  if (factor < 1 && factor > kMinJitterFactor && previous_latency_ <= target_latency_) return;
  if (factor >= 1) {
    // The sum favors small windows, so the nodes and priorities converge to equal sizes.
    if (refusal_count > 0) size = size * std::min((1 + factor) / 2, kMaxSizeFactor) + std::sqrt(size);
    reduction_count_ = 0;
    target_latency_ = std::min(target_latency_ * kTargetDecayPercent, latency * kMaxTargetPercent) / 100;
  } else if (reduction_count_ < kMaxReductionCount ||
             latency < previous_latency_ * kFallingLatencyPercent / 100) {
    size = std::max(kMinSize, size * std::max(factor * kReductionMargin, kMinSizeFactor));
    ++reduction_count_;
  } else {
    // This latency is not that of a queue, and a window that aimed below it would shrink to nothing.
    target_latency_ = latency * kMaxTargetPercent / 100;
    reduction_count_ = 0;
  }
}

}  // namespace quorate::node
