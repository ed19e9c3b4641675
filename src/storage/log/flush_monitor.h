// Tells background writers how the log's flushes fare, since commits wait for those on the same disk. Has no
// threads, clock or I/O. See journal/burst-tail.md.
#pragma once

#include <atomic>

#include "base/types.h"

namespace quorate::storage {

// One thread at a time calls record_flush. Any thread may call the other methods.
class FlushMonitor {
 public:
  void record_flush(size_t byte_count, Duration duration, TimePoint now);

  // Whether the log has lately grown by megabytes a second. Optional writes should then wait.
  bool is_log_busy(TimePoint now) const { return now < busy_until_.load(); }
  // Whether a flush of a busy log has lately been far slower than usual. All background writes that can wait
  // should then do so.
  bool is_disk_congested(TimePoint now) const { return now < congested_until_.load(); }

 private:
  void update_byte_rate(size_t byte_count, TimePoint now);

  std::chrono::duration<double> usual_duration_{};  // Tracks the lower quartile.
  TimePoint window_started_at_;
  size_t window_bytes_ = 0;
  std::atomic<TimePoint> busy_until_{};
  std::atomic<TimePoint> congested_until_{};
};

// That of the process's log.
FlushMonitor& get_flush_monitor();

}  // namespace quorate::storage
