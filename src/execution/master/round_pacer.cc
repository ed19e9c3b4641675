#include "execution/master/round_pacer.h"

#include <thread>

namespace quorate::execution {
namespace {

constexpr Duration kMinInterval = std::chrono::microseconds(350);
constexpr Duration kIntervalPerEntry = std::chrono::microseconds(14);
constexpr Duration kMaxInterval = std::chrono::microseconds(1200);

}  // namespace

bool RoundPacer::end_round() {
  const std::optional<TimePoint> started_at = sequencer_.get_batch_open_time();
  if (!started_at || is_ending_round_.exchange(true)) return false;
  const Duration interval = kMinInterval + kIntervalPerEntry * sequencer_.seal_batches();
  std::this_thread::sleep_until(*started_at + std::min(interval, kMaxInterval));
  is_ending_round_ = false;
  return true;
}

void RoundPacer::seal_if_overdue(TimePoint now) {
  if (now - sequencer_.get_batch_open_time().value_or(now) >= kMaxInterval) sequencer_.seal_batches();
}

}  // namespace quorate::execution
