#include "storage/log/flush_monitor.h"

#include <algorithm>

namespace quorate::storage {
namespace {

using Seconds = std::chrono::duration<double>;

// The log is busy for kBusyDuration after kBusyWindowBytes within one window.
constexpr Duration kWindowDuration = std::chrono::milliseconds(250);
constexpr size_t kBusyWindowBytes = 512 * kKiB;
constexpr Duration kBusyDuration = std::chrono::seconds(1);

// Each flush moves the usual duration by a step up, or by three steps down. A disk that stays slower becomes
// usual after some thousand flushes.
constexpr double kQuartileStep = 0.0005;
// A flush is slow past this many usual durations, plus the margin and the transfer of its bytes.
constexpr double kSlowFactor = 3;
constexpr Duration kSlowMargin = std::chrono::milliseconds(2);
constexpr double kTransferBytesPerSecond = 200.0 * kMiB;
// The pause is this many times the delay, so that background writes delay about 1% of the commits at most.
constexpr double kPauseFactor = 100;
constexpr Duration kMaxPause = std::chrono::seconds(1);

}  // namespace

void FlushMonitor::record_flush(size_t byte_count, Duration duration, TimePoint now) {
  update_byte_rate(byte_count, now);
  if (usual_duration_ == Seconds()) usual_duration_ = duration;
  usual_duration_ *= duration > usual_duration_ ? 1 + kQuartileStep : 1 - 3 * kQuartileStep;
  const Seconds delay = duration - kSlowFactor * usual_duration_ - kSlowMargin -
                        Seconds(static_cast<double>(byte_count) / kTransferBytesPerSecond);
  if (delay <= Seconds() || !is_log_busy(now)) return;
  const auto pause = std::chrono::duration_cast<Duration>(kPauseFactor * delay);
  congested_until_ = std::min(std::max(congested_until_.load(), now) + pause, now + kMaxPause);
}

void FlushMonitor::update_byte_rate(size_t byte_count, TimePoint now) {
  if (now - window_started_at_ > kWindowDuration) {
    window_started_at_ = now;
    window_bytes_ = 0;
  }
  window_bytes_ += byte_count;
  if (window_bytes_ >= kBusyWindowBytes) busy_until_ = now + kBusyDuration;
}

FlushMonitor& get_flush_monitor() {
  static FlushMonitor monitor;
  return monitor;
}

}  // namespace quorate::storage
