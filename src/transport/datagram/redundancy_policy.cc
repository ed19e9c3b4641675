#include "transport/datagram/redundancy_policy.h"

#include <algorithm>

namespace quorate::transport {
namespace {

// A loss is confirmed late, so one this soon after congestion may be due to it.
constexpr Duration kCongestionMemory = std::chrono::milliseconds(500);
// Congestion after copies have run this long has another cause.
constexpr Duration kSuccessfulAttemptDuration = std::chrono::seconds(1);
constexpr int kBackoffFactor = 4;
// A higher loss rate is taken for congestion at a hop without a queue, such as a policer.
constexpr int64_t kMaxLossPercent = 10;
constexpr int64_t kMinWindowSegmentCount = 200;

}  // namespace

void RedundancyPolicy::add_sample(const TcpSample& sample, TimePoint now) {
  if (detect_heavy_loss(sample) || sample.has_queue()) congestion_time_ = now;
  if (detect_loss(sample, now) && now - congestion_time_ > kCongestionMemory)
    redundancy_end_ = now + kLossMemory;

  if (attempt_start_ && congestion_time_ == now) {
    if (now - *attempt_start_ >= kSuccessfulAttemptDuration) backoff_ = kMinBackoff;
    backoff_end_ = now + backoff_;
    backoff_ = std::min(kBackoffFactor * backoff_, kMaxBackoff);
  }
  const bool should_copy = now >= backoff_end_ && now < redundancy_end_ && congestion_time_ != now &&
                           sample.unsent_bytes < kMaxBytesPerSample;
  attempt_start_ = should_copy ? std::optional(attempt_start_.value_or(now)) : std::nullopt;
  available_bytes_ = should_copy ? kMaxBytesPerSample : 0;
}

bool RedundancyPolicy::admit_bytes(size_t byte_count) {
  if (byte_count > available_bytes_) return false;
  available_bytes_ -= byte_count;
  return true;
}

bool RedundancyPolicy::detect_loss(const TcpSample& sample, TimePoint now) {
  if (now < confirmation_time_) return false;
  const uint32_t loss_count = unconfirmed_retransmission_count_ - sample.duplicate_count;
  // Duplicates of retransmissions that are not confirmed yet make the count dip.
  const bool has_loss = static_cast<int32_t>(loss_count - loss_count_) > 0;
  if (has_loss) loss_count_ = loss_count;
  unconfirmed_retransmission_count_ = sample.retransmission_count;
  confirmation_time_ = now + 2 * sample.round_trip;
  return has_loss;
}

bool RedundancyPolicy::detect_heavy_loss(const TcpSample& sample) {
  const int64_t sent_count = sample.sent_segment_count - window_start_.sent_segment_count;
  if (sent_count < kMinWindowSegmentCount) return false;
  const int64_t lost_count = int64_t{sample.retransmission_count - window_start_.retransmission_count} -
                             (sample.duplicate_count - window_start_.duplicate_count);
  window_start_ = sample;
  return lost_count * 100 > sent_count * kMaxLossPercent;
}

}  // namespace quorate::transport
