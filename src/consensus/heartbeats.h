#pragma once

#include <deque>
#include <vector>

#include "consensus/replicator.h"

namespace quorate::consensus {

// Sends a master's heartbeats, and answers read index requests from their acknowledgements.
//
// A follower may commit a batch before the master does, so a read index is Replicator::get_commit_bound
// at the request's arrival. It is valid if no later term had a master when the read began, which nodes that
// intersect every election can confirm: the master, the requester, and those that acknowledge a heartbeat or
// a batch sent after the arrival.
class Heartbeats {
 public:
  Heartbeats(Context& context, const PeerMonitor& peers, Replicator& replicator)
      : context_(context), peers_(peers), replicator_(replicator) {}

  void on_read_request(NodeId from, Incarnation incarnation, const ReadIndexRequest& request);
  // See Heartbeat::forced_index.
  void set_forced_index(Index index) { forced_index_ = index; }
  // See Heartbeat::released_followers.
  void set_released_followers(std::vector<NodeId> ids) { released_followers_ = std::move(ids); }
  Index get_forced_index() const { return forced_index_; }
  void run_timers();

 private:
  struct Read {
    NodeId requester;
    Incarnation incarnation;
    uint64_t id = 0;
    Index index;
    Index end_index;     // Of the log at its arrival.
    uint64_t round = 0;  // The first one sent after its arrival.
  };

  bool needs_round() const;
  bool try_answer(const Read& read);
  void lower_read_indexes();
  std::vector<NodeId> choose_confirmers() const;
  void send_round(const std::vector<NodeId>& receivers, std::optional<IncarnationList> incarnations);

  Context& context_;
  const PeerMonitor& peers_;
  Replicator& replicator_;
  Index forced_index_;
  std::vector<NodeId> released_followers_;
  uint64_t round_ = 0;
  TimePoint round_time_;
  TimePoint broadcast_time_;
  std::vector<Read> reads_;
  std::deque<Read> answered_reads_;  // With an index that has not committed, oldest first.
};

}  // namespace quorate::consensus
