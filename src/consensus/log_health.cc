#include "consensus/log_health.h"

#include <algorithm>
#include <utility>

#include "consensus/timing.h"

namespace quorate::consensus {

void LogHealth::update(const LocalLog& log, TimePoint now) {
  update_time_ = now;
  const Duration duration = now - flush_start_time_;
  const bool is_slow_flush =
      flush_bytes_ > 0 && duration > kSlowFlushTime + get_transfer_allowance(flush_bytes_);
  const ByteWindow& unflushed = log.get_unflushed_window();
  if (std::exchange(flushed_index_, log.get_flushed_index()) != flushed_index_ || flush_bytes_ == 0 ||
      unflushed.get_byte_count() == 0) {
    // One stall alone does not make a disk slow.
    slow_time_ += is_slow_flush ? std::min(duration, kSlowDiskPeriod / 3) : -duration;
    slow_time_ = std::clamp(slow_time_, Duration(), kSlowDiskPeriod);
    if (is_slow_flush && slow_time_ == kSlowDiskPeriod) slow_end_ = now + kSlowDiskHoldPeriod;
    flush_start_time_ = now;
  }
  // A flush of one large batch takes long. A queue of small ones is no excuse.
  flush_bytes_ = unflushed.get_byte_count() == 0 ? 0 : unflushed.find_oldest_range()->byte_count;
  is_hung_ = now - flush_start_time_ > kFlushTimeout + get_transfer_allowance(flush_bytes_);
}

bool LogHealth::may_be_slow() const {
  return is_slow() || slow_time_ >= kSlowDiskPeriod / 2;
}

}  // namespace quorate::consensus
