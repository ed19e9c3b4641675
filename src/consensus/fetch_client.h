#pragma once

#include <optional>

#include "consensus/context.h"
#include "consensus/peer_monitor.h"
#include "consensus/recovery.h"

namespace quorate::consensus {

// Pulls the log when no master pushes it, one request at a time. A non-voter pulls committed batches,
// from its own site if it can, and so does a voter that is cut off from the master. A recovering voter
// pulls the most recent log, committed or not.
class FetchClient {
 public:
  FetchClient(Context& context, PeerMonitor& peers, const Recovery& recovery)
      : context_(context), peers_(peers), recovery_(recovery) {}

  void on_reply(NodeId from, Term term, FetchReply reply);
  void run_timers();
  // Returns the node that it pulls from, if that is a voter of this site.
  std::optional<NodeId> find_local_voter_source() const;

 private:
  struct Source {
    NodeId id;
    bool includes_uncommitted = false;

    bool operator==(const Source&) const = default;
  };

  struct CommitSample {
    TimePoint time;
    Index own_index;
    Index cluster_index;
  };

  std::optional<Source> choose_source() const;
  std::optional<NodeId> choose_committed_source() const;
  std::optional<NodeId> find_most_recent_peer() const;

  Context& context_;
  PeerMonitor& peers_;
  const Recovery& recovery_;
  std::optional<Source> source_;
  TimePoint choice_time_;
  CommitSample latest_sample_;
  CommitSample previous_sample_;
  uint64_t request_id_ = 0;
  std::optional<TimePoint> request_time_;  // Set while a request is unanswered.
};

}  // namespace quorate::consensus
