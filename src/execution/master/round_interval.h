#pragma once

#include <algorithm>

#include "base/types.h"

namespace quorate::execution {

// The time between the master's rounds, by the rate of the log. A round costs every node a flush and several
// wake-ups, and a command waits for about two intervals. So rounds are short while there is CPU time to
// spare, and grow towards the peak, or when work queues up at any rate. See journal/cpu-assignment.md. Not
// thread-safe.
class RoundInterval {
 public:
  static constexpr Duration kMinInterval = std::chrono::microseconds(400);
  static constexpr Duration kMaxInterval = std::chrono::microseconds(2400);

  // Short rounds save nothing beside a longer wait than kMinQueueDelay, and may be its cause.
  void record_queue_delay(Duration delay, TimePoint now) {
    if (delay <= kMinQueueDelay) return;
    queued_interval_ = std::min(delay / kQueueDelayPerInterval, kMaxInterval);
    queued_until_ = now + kQueueMemory;
  }

  // `index` is the end of the log at `now`. Returns the interval.
  Duration update(Index index, TimePoint now) {
    const Duration elapsed = now - sampled_at_;
    if (elapsed < kSampleDuration) return interval_;
    const auto entry_count = static_cast<double>(index - std::min(sampled_index_, index));
    const double rate =
        sampled_at_ == TimePoint() ? 0 : entry_count / std::chrono::duration<double>(elapsed).count();
    const double load =
        std::clamp((rate - kMaxShortRoundRate) / (kMinLongRoundRate - kMaxShortRoundRate), 0.0, 1.0);
    sampled_at_ = now;
    sampled_index_ = index;
    interval_ = kMinInterval + std::chrono::duration_cast<Duration>((kMaxInterval - kMinInterval) * load);
    if (now < queued_until_) interval_ = std::max(interval_, queued_interval_);
    if (rate >= kMinPollingRate && rate <= kMaxShortRoundRate && now >= queued_until_)
      polls_until_ = now + kPollingMemory;
    return interval_;
  }

  // See CpuPlan.
  bool benefits_from_polling(TimePoint now) const { return now < polls_until_; }

 private:
  static constexpr Duration kSampleDuration = std::chrono::milliseconds(20);
  static constexpr Duration kMinQueueDelay = std::chrono::milliseconds(8);
  static constexpr Duration kQueueMemory = std::chrono::milliseconds(50);
  static constexpr int kQueueDelayPerInterval = 6;
  static constexpr Duration kPollingMemory = std::chrono::milliseconds(100);
  // Entries a second.
  static constexpr double kMinPollingRate = 20'000;
  static constexpr double kMaxShortRoundRate = 50'000;
  static constexpr double kMinLongRoundRate = 130'000;

  TimePoint sampled_at_;
  TimePoint queued_until_;
  Duration queued_interval_{};
  TimePoint polls_until_;
  Index sampled_index_;
  Duration interval_ = kMinInterval;
};

}  // namespace quorate::execution
