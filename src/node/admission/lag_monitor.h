#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "consensus/quorum.h"
#include "node/admission/drifting_minimum.h"

namespace quorate::node {

// Measures the queues behind the master, which sends each voter probes. A voter's lag runs from the time at
// which a probe would have arrived over an empty link until it has installed the probe's index. So it covers
// the wait for a link and for replay, but neither a round trip nor a flush. Not thread-safe.
class LagMonitor {
 public:
  struct Probe {
    Index installed_index;  // Of the master.
    uint64_t quorum_lag_us = 0;
    int64_t send_time_us = 0;  // By the master's Clock, so only its changes have a meaning.
  };

  // On a follower.
  void record_probe(const Probe& probe, TimePoint now);
  // Returns the lag if a probe has come since the last call.
  std::optional<Duration> update_own_lag(Index installed_index, TimePoint now);

  // On the master.
  void record_follower_lag(NodeId follower, Duration lag) { follower_lags_[follower] = lag; }
  Probe make_probe(Index installed_index, const consensus::Quorum& quorum,
                   consensus::NodePredicate reachable_nodes, TimePoint now);

  // Call when the master changes.
  void reset_lags() { *this = {}; }

  // Returns the round trip to the master over empty links.
  Duration record_round_trip(Duration round_trip, TimePoint now) {
    return round_trip_.add_sample(round_trip, now);
  }

  Duration get_own_lag() const { return own_lag_; }
  // The lowest lag that all voters of some quorum have.
  Duration get_quorum_lag(TimePoint now) const;

 private:
  static constexpr int kDriftDivisor = 1000;  // Faster than any two clocks drift apart.

  DriftingMinimum probe_delay_{kDriftDivisor};  // With the offset between the clocks.
  DriftingMinimum round_trip_{kDriftDivisor};
  std::deque<std::pair<Index, TimePoint>> pending_probes_;
  Duration last_probe_wait_{};
  bool has_new_probe_ = false;
  Duration own_lag_{};
  absl::flat_hash_map<NodeId, Duration> follower_lags_;
  Duration quorum_lag_{};
  TimePoint quorum_lag_time_;
};

}  // namespace quorate::node
