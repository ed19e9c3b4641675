#pragma once

#include <map>
#include <optional>
#include <random>
#include <vector>

#include "consensus/local_log.h"
#include "consensus/log_health.h"
#include "consensus/piggyback_timer.h"
#include "consensus/timing.h"

namespace quorate::consensus {

// The state that the parts of one core share.
struct Context {
  Context(Options options, const InitialState& state);

  const Quorum& get_quorum() const { return log.get_memberships().get_quorum(); }
  // Whether this node is a member that the master sends batches to: a voter or a learner.
  bool is_fed_by_master() const;
  // Whether this node's vote for a new batch would count, and would not wait for a hang or a snapshot.
  bool can_vote() const;
  // Whether this node has belonged to a cluster, has lost data of it, and has not recovered since.
  bool has_lost_commits() const { return had_lost_commits && durable.is_disk_suspect; }
  bool is_trusted_by_operator() const { return now < operator_trust_end; }  // See TrustDisk.
  // Whether this node may seek or keep the mastership.
  bool can_be_master() const;
  // Whether a log that is committed up to `position` provably has another history than this node's.
  bool contradicts_commit(LogPosition position) const;
  bool contradicts_history(const History& history) const;

  void send_message(NodeId to, MessageBody body);
  void request_wakeup(TimePoint time) { wake_time = std::min(wake_time, time); }
  Duration get_random_duration(Duration max);
  uint64_t draw_term_skip() { return (1 + random() % kMaxTrustTermGapCount) * kTrustTermGap; }

  void enter_term(Term term);
  // Records a message from, or relayed from, the master of the current term.
  void note_master_contact(NodeId id);
  bool has_heard_master_within(Duration period) const { return now - master_contact_time < period; }

  // Returns 0 if none is known.
  Incarnation get_incarnation(NodeId node) const;
  void merge_incarnation(const NodeIncarnation& entry);
  void merge_incarnations(const std::vector<NodeIncarnation>& entries);
  // Takes an incarnation greater than all known ones of this node.
  void start_incarnation();

  const Options options;
  const NodeId self;
  std::mt19937_64 random;
  // Advances with the driver's clock, but by at most kMaxTickStep a tick. TimePoint() is long ago.
  TimePoint now = TimePoint() + std::chrono::hours(1);
  TimePoint wake_time;

  Output output;
  std::vector<Message> messages_to_self;
  const bool had_lost_commits;   // At the start.
  const bool has_member_marker;  // See InitialState.
  const bool may_predate_growth;
  const ClusterId marker_cluster_id;
  const LogPosition missing_position;
  DurableState durable;
  LocalLog log;
  LogHealth log_health;

  Incarnation incarnation;
  uint64_t incarnation_list_version = 0;  // Counts the changes to `durable.incarnations`.
  bool is_recovered = false;              // Until then this node counts toward no quorum.
  // The disk has all that this node has promised, unless the node has run on another machine since. Recovery
  // or a Witness has shown that.
  bool is_witnessed;
  // Recovery has ended by trusting the disks, and no read index has arrived since. This node's own disk then
  // makes its votes safe, but a reply may have come from an old copy, so its log may lack earlier commits.
  bool needs_read_index = false;
  TimePoint operator_trust_end;
  bool is_healthy = true;
  TimePoint abstention_end;  // See kDeliveryTimeout.
  bool is_shutting_down = false;
  bool is_leaving = false;                        // See Core::leave_quorum.
  std::optional<Index> missing_index;             // An index that no peer's log could supply.
  bool is_fetching_snapshot = false;              // It needs one, and a peer can supply it.
  std::map<NodeId, ClusterId> other_cluster_ids;  // Of the peers whose last message had another ID.
  TimePoint other_cluster_contact_time;           // Of the last message that had another, final ID.
  bool has_heard_other_master = false;            // Such a message was a heartbeat.

  // A commit of this node that the cluster lacks. The node then only answers pings and recovery requests, and
  // changes no data.
  std::optional<LogPosition> conflicting_commit;

  std::optional<NodeId> master;
  bool has_master_resigned = false;  // In the current term.
  TimePoint master_contact_time;     // Of any term.
  PiggybackTimer vote_timer;         // Of the acknowledgements that carry a new vote.
};

}  // namespace quorate::consensus
