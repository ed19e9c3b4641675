#pragma once

#include "consensus/local_log.h"
#include "consensus/timing.h"

namespace quorate::consensus {

// Judges this node's disk by the duration of the log's flushes and of page reads, and by the lag of its
// votes.
class LogHealth {
 public:
  // Call after each group of inputs.
  void update(const LocalLog& log, TimePoint now);
  void set_page_read_wait(Duration wait) { page_read_wait_ = wait; }
  void mark_slow(TimePoint now) { slow_end_ = now + kSlowDiskHoldPeriod; }

  // One flush or page read has taken longer than kFlushTimeout.
  bool is_hung() const { return is_hung_ || page_read_wait_ > kFlushTimeout; }
  // Flushes or page reads have been slow for long enough to move the mastership away, within
  // kSlowDiskHoldPeriod.
  bool is_slow() const { return update_time_ < slow_end_; }
  // Also true early in such a period. Nodes that share a disk then do not hand over to each other.
  bool may_be_slow() const;
  // Votes follow commits by more than kMaxVoteLag. As master, the node would first have to execute its
  // backlog.
  bool has_backlog() const { return has_backlog_; }

 private:
  void update_page_reads(TimePoint now);
  void update_backlog(const LocalLog& log, TimePoint now);

  Index flushed_index_;
  TimePoint update_time_;
  TimePoint flush_start_time_;
  size_t flush_bytes_ = 0;  // Of the oldest unflushed batch, or 0.
  // The time in slow flushes less all other time, from 0 to kSlowDiskPeriod.
  Duration slow_time_{};
  TimePoint slow_end_;
  bool is_hung_ = false;
  Duration page_read_wait_{};
  Duration slow_read_time_{};   // Like `slow_time_`.
  Index sampled_commit_index_;  // Sampled again once this node has voted for it.
  TimePoint commit_sample_time_;
  bool has_backlog_ = false;
};

}  // namespace quorate::consensus
