#pragma once

#include <map>
#include <optional>
#include <vector>

#include "consensus/context.h"
#include "consensus/peer_monitor.h"
#include "consensus/vote_tally.h"

namespace quorate::consensus {

// Takes the batches of one term's master, and acknowledges them.
//
// It also counts votes, and so learns of a commit without waiting for the master to. The master passes on the
// votes that it holds, and the voters of a remote site send theirs to each other.
class Follower {
 public:
  Follower(Context& context, const PeerMonitor& peers)
      : context_(context), peers_(peers), term_(context.durable.term) {}

  Term get_term() const { return term_; }

  void on_heartbeat(NodeId from, Heartbeat heartbeat);
  void on_probe(NodeId from, const Probe& probe);
  void on_append(Append append);
  void on_votes(const SharedVotes& votes) { tally_.add_votes(votes); }
  // Sends an acknowledgement and a vote if they are due, and commits what a quorum has voted for.
  void run_timers();

 private:
  void relay_append(Append& append);
  void merge_append(const Append& append);
  Index get_matched_index() const;
  Acknowledgement make_acknowledgement();
  std::vector<NodeIncarnation> find_unlisted_incarnations() const;
  void send_acknowledgement(Acknowledgement acknowledgement);
  void share_vote(Index index);
  bool needs_vote(NodeId voter) const;

  Context& context_;
  const PeerMonitor& peers_;
  Term term_;
  LogPosition matched_;  // The last position received from this master.
  uint64_t round_ = 0;   // Of the latest heartbeat.
  Index forced_index_;
  IncarnationList incarnations_;  // The master's latest.

  // Appends that overtook earlier ones, as they do when the master starts or stops using a relay.
  std::map<Index, Append> early_appends_;
  size_t early_bytes_ = 0;

  Acknowledgement acknowledged_;
  std::optional<TimePoint> acknowledgement_deadline_;
  std::pair<uint64_t, Index> shared_vote_;  // The list version and index of the last one.
  VoteTally tally_;
};

}  // namespace quorate::consensus
