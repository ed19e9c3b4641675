#include "consensus/log_health.h"

#include <algorithm>
#include <utility>

namespace quorate::consensus {

void LogHealth::update(const LocalLog& log, TimePoint now) {
  update_page_reads(now);
  update_backlog(log, now);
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
    if (is_slow_flush && slow_time_ == kSlowDiskPeriod) mark_slow(now);
    flush_start_time_ = now;
  }
  // A flush of one large batch takes long. A queue of small ones is no excuse.
  flush_bytes_ = unflushed.get_byte_count() == 0 ? 0 : unflushed.find_oldest_range()->byte_count;
  is_hung_ = now - flush_start_time_ > kFlushTimeout + get_transfer_allowance(flush_bytes_);
}

void LogHealth::update_page_reads(TimePoint now) {
  const Duration step = std::min(now - update_time_, kMaxTickStep);
  slow_read_time_ += page_read_wait_ > kSlowPageReadTime ? step : -step;
  slow_read_time_ = std::clamp(slow_read_time_, Duration(), kSlowDiskPeriod);
  if (slow_read_time_ == kSlowDiskPeriod) mark_slow(now);
}

void LogHealth::update_backlog(const LocalLog& log, TimePoint now) {
  const bool is_late = now - commit_sample_time_ > kMaxVoteLag;
  if (log.get_voted_index() < sampled_commit_index_) {
    has_backlog_ |= is_late;
    return;
  }
  sampled_commit_index_ = log.get_commit_index();
  commit_sample_time_ = now;
  has_backlog_ = is_late && log.get_voted_index() < sampled_commit_index_;
}

bool LogHealth::may_be_slow() const {
  return is_slow() || std::max(slow_time_, slow_read_time_) >= kSlowDiskPeriod / 2;
}

}  // namespace quorate::consensus
