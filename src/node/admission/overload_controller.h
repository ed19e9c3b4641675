#pragma once

#include <array>
#include <optional>

#include "base/priority.h"
#include "node/admission/drifting_minimum.h"

namespace quorate::node {

// Limits the outstanding writes of one priority at one node, by the time that they spend in queues. Other
// latency, such as that of a far quorum, a slow flush or a stall, limits nothing.
//
// While a queue stands, the limit allows a long one, and only pauses pipelines: no work is lost, and the
// order of arrival stays. That fails if clients time out, or if there are too many connections to pause. The
// limit then allows only a short queue, and writes past it are refused. Not thread-safe.
class OverloadController {
 public:
  struct Completion {
    TimePoint submitted_at;
    TimePoint completed_at;
    Duration queue_delay{};  // The part of its latency.
    Index index;             // Of its log entry.
  };

  struct Load {
    size_t outstanding_count = 0;
    size_t connection_count = 0;  // Of those with an outstanding write.
    uint64_t refusal_count = 0;   // Since the node started.
    bool is_contended = false;    // Otherwise pausing suffices, since the node has very few clients.
    bool is_any_node_refusing = false;
    size_t origin_count = 1;  // The nodes that are each due an equal share of the log.
  };

  struct Limit {
    size_t write_count = 0;
    bool refuses = false;
  };

  explicit OverloadController(Priority priority) : priority_(priority) {}

  void record_completion(const Completion& completion);
  // A client has resent a write that was outstanding or committed.
  void record_retry() { ++retry_count_; }
  // Call about every 10 ms while there is a master.
  void update_limit(const Load& load, TimePoint now);

  std::optional<Limit> get_limit() const { return limit_; }
  // About how long the writes that have been refused would take to complete.
  Duration get_retry_delay() const { return retry_delay_; }

 private:
  struct Round {
    TimePoint start;
    TimePoint end;
    uint64_t first_refusal_count = 0;
    int64_t completion_count = 0;
    Index last_index;
    size_t outstanding_count = 0;   // At its end.
    bool has_doubled_load = false;  // Its arrivals were over twice its completions.
    // A round ends kSampleDuration after this completion. While writes are refused, it is the first of a
    // write that the present limit has admitted. Those that complete first are the fastest, so the means
    // cover all.
    std::optional<TimePoint> first_sample_at;
    Duration total_latency{};
    Duration total_queue_delay{};

    Duration get_latency() const {
      return completion_count == 0 ? Duration() : total_latency / completion_count;
    }
    Duration get_queue_delay() const {
      return completion_count == 0 ? Duration() : total_queue_delay / completion_count;
    }
  };

  // The start of a backlog that pausing cannot bound.
  struct Overfull {
    TimePoint since;
    size_t outstanding_count = 0;
  };

  bool is_refusing() const { return limit_ && limit_->refuses; }
  bool has_standing_queue() const;
  bool has_flood() const;
  bool detect_storm(const Load& load, TimePoint now);
  double get_completion_rate() const;
  // The outstanding writes with which the last round would have had `queue_delay`.
  double estimate_write_count(Duration queue_delay) const;
  void set_pausing_limit(const Load& load, TimePoint now);
  void start_refusals(TimePoint now);
  void adjust_refusing_limit(uint64_t refusal_count, size_t origin_count);
  void set_limit(double write_count, bool refuses);

  const Priority priority_;
  Round round_;
  std::array<Round, 4> recent_rounds_;  // Oldest first. A stall raises the queue delay of at most two.
  std::optional<Limit> limit_;
  double completion_rate_ = 0;                             // Writes a second.
  DriftingMinimum min_path_delay_{/*drift_divisor=*/100};  // The latency outside the queues.
  size_t retry_count_ = 0;
  TimePoint retry_period_start_;
  std::optional<Overfull> overfull_;
  TimePoint last_refusal_at_;
  uint64_t last_refusal_count_ = 0;
  Duration retry_delay_{};
};

}  // namespace quorate::node
