#pragma once

#include <array>
#include <optional>

#include "base/types.h"

namespace quorate::node {

// Computes the latency that a WriteWindow adds to its target, so that the bottleneck has work while commits
// stall.
//
// Gaps between commits do not prove that it lacks work: a saturated link has them too, and there they grow
// with the window. So the allowance rises only if the log's rate has fallen under the window, and stays only
// if that rate then recovers. Not thread-safe.
class StallAllowance {
 public:
  // Call every few milliseconds.
  void record_sample(Index commit_index, size_t outstanding_count, bool has_window, TimePoint now);

  // `retry_count` counts the outstanding writes that clients have resent.
  void record_outcomes(size_t completion_count, size_t retry_count);

  Duration get_latency() const { return latency_; }

 private:
  struct Period {
    TimePoint start;
    Index start_index;
    Duration longest_gap{};
    size_t completion_count = 0;
    size_t retry_count = 0;
  };

  // Returns the latency that covers the gaps of the recent periods.
  Duration record_gap(Duration longest_gap);
  void adjust_latency(Duration sufficient_latency, double period_rate, bool has_window);

  Index commit_index_;
  TimePoint gap_start_;
  std::optional<Period> period_;
  std::array<Duration, 4> longest_gaps_{};  // Of the last periods, newest first.

  // Rates are entries a second, of all origins.
  double previous_rate_ = 0;
  double attainable_rate_ = 0;
  double rate_before_raise_ = 0;

  Duration latency_{};
  int period_count_since_raise_ = 0;
};

}  // namespace quorate::node
