#pragma once

#include <optional>

#include "base/types.h"

namespace quorate::node {

// Computes how many writes of one priority a node may have outstanding.
//
// There is no window until the latency has kept rising, which only a growing queue causes: a stall, a slow
// disk or a node that catches up gives a latency that is high, but steady or falling. The window then holds
// the latency at a target, wherever the queue is (the master's workers, a link, a follower). So it follows
// the cost of commands and the state of the quorum, and there is no rate to configure. Not thread-safe.
class WriteWindow {
 public:
  struct Completion {
    TimePoint submitted_at;
    TimePoint completed_at;
    Duration latency_floor{};    // An upper estimate of the latency with all queues empty.
    double fair_share = 1;       // The fraction of the log's entries that is due to this origin and priority.
    uint64_t refusal_count = 0;  // Since the node started.
    size_t outstanding_count = 0;
    Index index;  // Of its log entry.
  };

  // Returns whether the results of the getters may have changed.
  bool record_completion(const Completion& completion);
  // Call when a client has resent a write that is still outstanding. Returns whether it has started the
  // window.
  bool record_retry(size_t outstanding_count, TimePoint now);
  // Starts the window in a flood that leaves too few completions to measure a latency, and removes it on an
  // idle node. Call every few milliseconds while there is a master. Returns whether it has done either.
  bool check_backlog(size_t outstanding_count, TimePoint now);
  // Ignores the latency of earlier writes, which a change of master makes meaningless.
  void restart_measurement(TimePoint now);

  std::optional<size_t> get_size() const;
  // About how long the writes that have been refused would take to complete.
  Duration get_retry_delay() const { return retry_delay_; }

 private:
  struct Round {
    TimePoint start;
    Index start_index;
    uint64_t first_refusal_count = 0;
    int64_t completion_count = 0;
    // With a window, only writes that it has admitted at its present size are samples.
    TimePoint first_sample_at;
    int64_t sample_count = 0;
    Duration total_latency{};
  };

  // Of one round.
  struct Measurement {
    Duration latency{};
    uint64_t refusal_count = 0;
    double log_rate = 0;        // Entries a second, of all origins.
    double relative_share = 0;  // Of those entries; 1 is the fair share.
  };

  // A period in which the latency has been above the target without a window.
  struct Congestion {
    Duration min_latency{};
    TimePoint rising_since;
    int64_t completion_count = 0;  // Since `rising_since`.
  };

  struct BacklogPeriod {
    TimePoint start;
    size_t first_outstanding_count = 0;
    size_t completion_count = 0;
    size_t retry_count = 0;
  };

  void start_window(double completion_rate, TimePoint now);
  // Each returns the completions a second if the queue is growing.
  std::optional<double> detect_rising_latency(Duration latency, TimePoint now);
  std::optional<double> detect_flood(size_t outstanding_count, TimePoint now);
  void detect_overload(Duration latency, size_t outstanding_count, TimePoint now);
  void adjust_size(const Measurement& measurement, TimePoint now);

  Round round_;
  Duration previous_latency_{};
  int rising_round_count_ = 0;
  size_t previous_outstanding_count_ = 0;
  int growing_round_count_ = 0;
  BacklogPeriod period_;
  int excessive_period_count_ = 0;  // Consecutive.
  double peak_rate_ = 0;            // Completions a second in the best recent period.
  std::optional<Congestion> congestion_;
  std::optional<double> size_;
  Duration target_latency_{};
  int reduction_count_ = 0;  // Consecutive.
  double log_rate_before_reductions_ = 0;
  double size_before_reductions_ = 0;
  TimePoint last_refusal_at_;
  TimePoint last_write_at_;
  Duration retry_delay_{};
};

}  // namespace quorate::node
