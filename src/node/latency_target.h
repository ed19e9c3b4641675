#pragma once

#include <optional>

#include "base/types.h"

namespace quorate::node {

// Searches for the lowest latency at which a WriteWindow costs no throughput.
//
// If the latency is not that of a queue, as with stolen CPU time or a slow disk, a window that aims below it
// shrinks to nothing. One origin cannot tell that from its own rate, because others may have taken its share.
// But all origins see the log's rate. So the target falls while that rate holds, and rises while that pays.
// Not thread-safe.
class LatencyTarget {
 public:
  struct Round {
    Duration duration{};
    Duration latency{};
    uint64_t entry_count = 0;     // Of all origins.
    bool is_unreachable = false;  // Even the smallest window was above the target.
  };

  explicit LatencyTarget(Duration initial_target) : target_(initial_target) {}

  Duration get_target(Duration min_target) const;
  void record_round(const Round& round, Duration min_target);
  // Forgets the log's rate, which a change of master makes meaningless.
  void restart_measurement();

 private:
  // Long enough to average out stalls.
  struct Period {
    Duration duration{};
    Duration total_latency{};
    uint64_t entry_count = 0;
    int round_count = 0;
    bool is_unreachable = true;
  };

  Duration target_;
  Period period_;
  double previous_log_rate_ = 0;
  std::optional<Duration> target_before_raise_;  // Set during the period after a raise.
  int reduction_count_ = 0;                      // Consecutive.
};

}  // namespace quorate::node
