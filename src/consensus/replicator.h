#pragma once

#include <optional>
#include <vector>

#include "consensus/context.h"
#include "consensus/peer_monitor.h"
#include "consensus/progress.h"
#include "consensus/vote_tally.h"

namespace quorate::consensus {

// Streams a master's log to the voters and learners. Followers of a remote site that need the same
// batches get one copy, which the first of them relays.
class Replicator {
 public:
  Replicator(Context& context, const PeerMonitor& peers);

  void on_acknowledgement(NodeId from, Acknowledgement acknowledgement);
  void on_probe_reply(NodeId from, const ProbeReply& reply);
  void on_peer_connected(NodeId peer);
  void on_transfer_progress(NodeId peer);

  // Follows the membership, and forgets the votes of followers that have restarted.
  void update_followers();
  // Sends batches, probes, votes and the commit index as they are due.
  void run_timers();

  // Under load the reply travels with the next batch.
  void send_read_reply(NodeId requester, const ReadIndexReply& reply);
  bool expects_batch() const { return context_.now < batch_timer_.get_deadline(); }

  const std::vector<Progress>& get_followers() const { return followers_; }
  // Returns nullptr if `id` is not a follower.
  const Progress* find_follower(NodeId id) const;
  // These take a follower or the master itself.
  Index get_vote(NodeId id) const;
  Index get_unforced_vote(NodeId id) const;
  bool has_never_voted_for(NodeId id, LogPosition position) const;
  // Returns an index beyond which no node has committed, unless a later term has had a master.
  Index get_commit_bound() const;

 private:
  Progress* find_mutable_follower(NodeId id);
  Progress make_progress(const Member& member);
  void start_probe(Progress& follower);
  static void rewind_follower(Progress& follower);
  Duration get_round_trip(const Progress& follower) const;
  Duration get_receipt_delay(const Progress& follower) const;
  void detect_loss(Progress& follower);
  bool can_relay(const Progress& follower) const;
  bool can_send(const Progress& follower) const;
  bool is_in_same_remote_site(const Progress& follower, const Progress& other) const;
  bool can_share_copy(const Progress& follower, const Progress& other) const;
  bool should_wait_for_site(const Progress& follower) const;
  bool completes_quorum(const Progress& follower) const;
  void send_batches(Progress& follower);
  void send_append(Progress& follower, std::vector<Batch> batches);
  SharedVotes get_uncommitted_votes() const;
  Index get_site_commit_index(const Progress& follower) const;
  bool needs_announcement(const Progress& follower) const;
  void send_announcement(Progress& follower, bool has_new_batch);

  Context& context_;
  const PeerMonitor& peers_;
  std::vector<Progress> followers_;
  uint64_t membership_version_ = 0;
  uint64_t incarnation_list_version_ = 0;
  uint64_t probe_count_ = 0;
  Index end_index_;
  VoteTally sent_votes_;  // The highest of each voter, under any list of incarnations.
  PiggybackTimer batch_timer_;
};

}  // namespace quorate::consensus
