#pragma once

#include <condition_variable>
#include <mutex>

#include "consensus/core.h"
#include "execution/engine.h"
#include "node/status/backlog_timer.h"
#include "node/status/stall_detector.h"
#include "node/status/status.h"

namespace quorate::node {

// Samples the node's state for /status, the metrics, the log output and the health check. get_status is
// thread-safe; the rest runs on the network thread.
class StatusMonitor {
 public:
  StatusMonitor(const NodeConfig& self, execution::Engine& engine);

  // `core` is null during the replay at start-up.
  void sample(const consensus::Core* core, bool has_master, TimePoint now);

  // A node whose network thread has stopped sampling can neither serve nor vote.
  Status get_status() const;
  // False while the state's disk hangs: `disk_wait` is long, or committed entries are not being applied.
  bool is_healthy(TimePoint now, Duration disk_wait) const;

 private:
  void sample_consensus(const consensus::Core& core);
  void sample_refusal(TimePoint now);
  void sample_votes(const consensus::Core& core, TimePoint now);
  void set_gauges(Index cluster_commit_index) const;
  void publish_sample(TimePoint now);

  const NodeId self_id_;
  const execution::Engine& engine_;
  execution::Replica& replica_;
  // Since when no reachable node has executed the entry that this one refuses.
  std::optional<TimePoint> unreproduced_since_;
  bool has_irreproducible_entry_ = false;
  StallDetector apply_stall_{Clock::now()};
  BacklogTimer vote_backlog_;
  Status sample_;  // Overwritten in place and copied to `status_`, so that sampling allocates nothing.

  mutable std::mutex mutex_;
  mutable std::condition_variable sample_published_;
  Status status_;
  TimePoint published_at_;
};

}  // namespace quorate::node
