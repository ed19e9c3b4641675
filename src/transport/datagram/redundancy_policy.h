#pragma once

#include <optional>

#include "transport/tcp_tuning.h"

namespace quorate::transport {

// Decides when a connection's bytes are also sent as datagrams: while its path loses packets although it
// is not congested. Datagrams have no congestion control of their own, so they stop at the first sign of
// congestion, for a period that grows while each attempt soon ends that way.
class RedundancyPolicy {
 public:
  static constexpr Duration kLossMemory = std::chrono::seconds(10);
  static constexpr Duration kMinBackoff = std::chrono::milliseconds(100);
  static constexpr Duration kMaxBackoff = std::chrono::seconds(64);
  // Between two samples. More is a bulk transfer, which gains nothing from a copy.
  static constexpr size_t kMaxBytesPerSample = 2 * kMiB;

  // Call about every 50 ms while the connection sends.
  void add_sample(const TcpSample& sample, TimePoint now);
  // Returns whether to copy the next `byte_count` bytes.
  bool admit_bytes(size_t byte_count);

 private:
  bool detect_loss(const TcpSample& sample, TimePoint now);
  bool detect_heavy_loss(const TcpSample& sample);

  // A retransmission counts as a loss once the receiver has had time to report it as a duplicate.
  uint32_t unconfirmed_retransmission_count_ = 0;
  TimePoint confirmation_time_;
  uint32_t loss_count_ = 0;

  TcpSample window_start_;  // Of the window over which the loss rate is taken.
  TimePoint congestion_time_;

  TimePoint redundancy_end_;
  TimePoint backoff_end_;
  std::optional<TimePoint> attempt_start_;  // Set while bytes are copied.
  Duration backoff_ = kMinBackoff;
  size_t available_bytes_ = 0;
};

}  // namespace quorate::transport
