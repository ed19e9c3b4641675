#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "consensus/context.h"
#include "consensus/peer_monitor.h"
#include "consensus/recovery_decision.h"

namespace quorate::consensus {

// A node cannot tell a restart from a restore, so at every start it relearns from its peers whatever it
// may have promised: it hears from a set that intersects every quorum it can have been part of, and
// catches up with the most recent log in that set. The same exchange forms a new cluster. This class
// collects the evidence, and carries out what decide_recovery returns for it.
class Recovery {
 public:
  // Sets the context's incarnation, and continues from `state.restart_state` if that is valid.
  Recovery(Context& context, const PeerMonitor& peers, const InitialState& state);

  void on_connected(NodeId peer) { connection_times_[peer] = context_.now; }
  void on_ping(NodeId from, const PeerStatus& status);
  void on_request(NodeId from, Incarnation incarnation);
  void on_reply(NodeId from, Incarnation incarnation, RecoveryReply reply);
  void on_replay_notice(NodeId from, ReplayNotice notice);
  // Begins again under a new incarnation.
  void restart();
  // Sets Context::is_recovered when recovery completes.
  void run_timers();
  // See the operator's actions of the same names.
  void permit_formation() { formation_permit_end_ = context_.now + kOperatorPermitTimeout; }
  void trust_disk(const LogShape& accepted_log);
  // Completes recovery with this node's own log, and skips terms.
  void force_completion();
  RecoveryReply make_reply() const;

  // The memberships of the most recent log known, this node's included.
  const std::vector<Membership>& get_memberships() const;
  // Returns the peer with the most recent log, if this node should fetch that log.
  std::optional<NodeId> get_log_source() const;
  // Returns a peer that is replaying a log which may have commits that `reply` lacks.
  std::optional<NodeId> find_replaying_peer(const RecoveryReply& reply) const;
  // Whether this node must not copy `history`. Adds the recovery replies to PeerMonitor::is_abandoned.
  bool is_abandoned(const History& history) const;
  // Tells an operator why the replies do not suffice. nullopt once they do.
  std::optional<std::string> get_wait_reason() const;
  // The greatest commit index that the peers reported.
  Index get_peer_commit_index() const { return peer_commit_index_; }
  // `index` was requested after this node's start.
  void on_read_index(Index index);
  RestartState get_restart_state() const;

 private:
  struct Receipt {
    Incarnation incarnation;  // Of the sender.
    TimePoint time;
  };

  struct Replay {
    ReplayNotice notice;
    TimePoint time;
  };

  std::optional<LogShape> get_accepted_log() const;
  bool is_usable(const RecoveryReply& reply) const;
  RecoveryEvidence collect_evidence() const;
  void apply_decision(RecoveryDecision decision);
  bool has_waited_for_missing_voters() const;
  std::optional<NodeId> find_most_recent_peer() const;
  LogPosition get_most_recent_end() const;
  bool has_lost_voters() const;
  bool is_from_later_voter(NodeId from, const RecoveryReply& reply) const;
  bool has_heard_of_cluster() const;
  bool permits_formation() const;
  bool is_in_same_outage(const RecoveryReply& reply) const;
  void adopt_formation_id();
  void complete();

  Context& context_;
  const PeerMonitor& peers_;
  std::map<NodeId, RecoveryReply> replies_;
  std::map<NodeId, Receipt> receipts_;  // Of `replies_`.
  std::map<NodeId, Replay> replays_;
  LogShape accepted_log_;                   // Of the last TrustDisk.
  std::optional<std::string> wait_reason_;  // Of the last decision.
  // When each peer's link last came up, also before this core's start.
  std::map<NodeId, TimePoint> connection_times_;
  TimePoint start_time_ = context_.now;
  TimePoint request_time_;
  TimePoint new_peer_time_;  // When a peer that was not in `replies_` last replied.
  TimePoint formation_permit_end_;
  TimePoint report_time_ = context_.now + 2 * kDiskTrustDelay;
  std::optional<TimePoint> trust_start_time_;
  std::optional<LogPosition> target_;  // Set once the replies suffice.
  bool is_target_trusted_ = false;     // They suffice only if the disks are trusted.
  bool must_skip_terms_ = false;       // See kTrustTermGap.
  bool has_skipped_terms_ = false;
  Index peer_commit_index_;
  Incarnation first_incarnation_;  // See RestartState.
  // The peers whose last reply, however old, showed that they ran on or recovered since this node's start.
  std::set<NodeId> recovered_peers_;
  std::map<NodeId, Incarnation> trusted_peers_;  // Those that had replied when recovery completed.
};

}  // namespace quorate::consensus
