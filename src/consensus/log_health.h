#pragma once

#include "consensus/local_log.h"

namespace quorate::consensus {

// Judges this node's disk by the duration of the log's flushes.
class LogHealth {
 public:
  // Call after each group of inputs.
  void update(const LocalLog& log, TimePoint now);

  // One flush has taken longer than kFlushTimeout.
  bool is_hung() const { return is_hung_; }
  // Flushes have been slow for long enough to move the mastership away, within kSlowDiskHoldPeriod.
  bool is_slow() const { return update_time_ < slow_end_; }
  // Also true early in such a period. Nodes that share a disk then do not hand over to each other.
  bool may_be_slow() const;

 private:
  Index flushed_index_;
  TimePoint update_time_;
  TimePoint flush_start_time_;
  size_t flush_bytes_ = 0;  // Of the oldest unflushed batch, or 0.
  // The time in slow flushes less all other time, from 0 to kSlowDiskPeriod.
  Duration slow_time_{};
  TimePoint slow_end_;
  bool is_hung_ = false;
};

}  // namespace quorate::consensus
