#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "consensus/context.h"
#include "consensus/peer_monitor.h"

namespace quorate::consensus {

// A node cannot tell a restart from a restore, so at every start it relearns from its peers whatever it
// may have promised: it hears from a set that intersects every quorum it can have been part of, and
// catches up with the most recent log in that set. The same exchange forms a new cluster.
class Recovery {
 public:
  // Sets the context's incarnation, and continues from `state.restart_state` if that is valid.
  Recovery(Context& context, const PeerMonitor& peers, const InitialState& state);

  void on_ping(NodeId from, const PeerStatus& status);
  void on_request(NodeId from, Incarnation incarnation);
  void on_reply(NodeId from, Incarnation incarnation, RecoveryReply reply);
  // Begins again under a new incarnation.
  void restart();
  // Sets Context::is_recovered when recovery completes.
  void run_timers();

  // The memberships of the most recent log known, this node's included.
  const std::vector<Membership>& get_memberships() const;
  // Returns the peer with the most recent log, if this node should fetch that log.
  std::optional<NodeId> get_log_source() const;
  // Tells an operator why the replies do not suffice. nullopt once they do.
  std::optional<std::string> get_wait_reason() const;
  // The greatest commit index that the peers reported.
  Index get_peer_commit_index() const { return peer_commit_index_; }
  // Whether recovery has ended by trusting the disks, and no read index has arrived since. This node's own
  // disk then makes its votes safe, but a reply may have come from an old copy, so its log may lack earlier
  // commits.
  bool needs_read_index() const { return needs_read_index_; }
  // `index` was requested after this node's start.
  void on_read_index(Index index);
  RestartState get_restart_state() const;

 private:
  // In order of trust. kUnconfirmed has restarted, so its disk may be an undetectable old copy.
  enum class DiskState { kUnknown, kSuspect, kUnconfirmed, kIntact };

  struct Response {
    Incarnation incarnation;
    TimePoint time;
    RecoveryReply reply;
  };

  const RecoveryReply* find_reply(NodeId id) const;
  std::optional<NodeId> find_most_recent_peer() const;
  LogPosition get_most_recent_end() const;
  bool has_lost_commits(NodeId id) const;
  bool has_lost_voters() const;
  bool is_from_later_voter(NodeId from, const RecoveryReply& reply) const;
  bool has_heard_of_cluster() const;
  bool is_cluster_new() const;
  bool has_recovered_voter() const;
  bool has_heard_of_later_commit() const;
  bool is_discovering() const { return context_.now - start_time_ < kDiscoveryPeriod; }
  bool may_have_grown() const;
  std::vector<std::string> list_silent_witnesses() const;
  bool may_fork_history() const;
  bool is_undisputed_member() const;
  DiskState get_disk_state(NodeId id) const;
  bool can_restore_own_state(const Membership& membership) const;
  bool covers_any_bad_site(const Membership& membership) const;
  bool is_confirmed_by_peers() const;
  bool is_in_same_outage(const RecoveryReply& reply) const;
  bool has_all_lost_power() const;
  bool has_all_replies() const;
  bool has_enough_replies() const;
  bool has_plausible_quorum() const;
  bool may_faults_hide_growth() const;
  bool lacks_only_witnesses() const;
  bool may_trust_disks();
  void update_target();
  void adopt_formation_id();
  void complete();
  void record_resumption();
  void adopt_resumptions(const PeerStatus& status);
  void add_resumption(LogPosition start);

  Context& context_;
  const PeerMonitor& peers_;
  std::map<NodeId, Response> responses_;
  TimePoint start_time_ = context_.now;
  TimePoint request_time_;
  TimePoint report_time_ = context_.now + 2 * kDiskTrustDelay;
  std::optional<TimePoint> trust_start_time_;
  std::optional<LogPosition> target_;  // Set once the replies suffice.
  bool is_target_trusted_ = false;     // They suffice only if the disks are trusted.
  bool must_skip_terms_ = false;       // See kTrustTermGap.
  bool has_skipped_terms_ = false;
  bool needs_read_index_ = false;
  Index peer_commit_index_;
  Term committed_term_;            // As of the last call of record_resumption.
  Incarnation first_incarnation_;  // See RestartState.
  // The peers whose last reply, however old, showed that they ran on or recovered since this node's start.
  std::set<NodeId> recovered_peers_;
  std::map<NodeId, Incarnation> trusted_peers_;  // Those that had replied when recovery completed.
};

}  // namespace quorate::consensus
