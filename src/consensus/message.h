// The messages between consensus cores. Any of them may be lost, delayed or duplicated.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/codec.h"
#include "consensus/durable_state.h"

namespace quorate::consensus {

// The terms of a log after `start`. It determines the position of every index from `start` to `end`.
struct LogShape {
  LogPosition start;
  std::vector<LogPosition> term_starts;  // The first position of each term after `start`, in order.
  LogPosition end;
};

// A command whose re-execution did not reproduce the master's effects.
struct Refusal {
  LogPosition command;
  Index batch_first_index;
};

// ---- Between any two nodes.

struct PeerStatus {
  LogPosition committed;
  Index voted_index;
  bool is_state_intact = false;  // It can be the source of a snapshot.
  bool is_following = false;     // It has recovered, and has heard from a master within a second.
  bool is_recovered = false;
  bool can_vote = false;               // See Context::can_vote.
  uint32_t reachable_voter_count = 0;  // Of those that can vote, itself included.
  // Lower is a better master; nullopt if it cannot be master now.
  std::optional<uint64_t> placement_cost_us;
  LogPosition log_end;
  uint64_t wall_time_ms = 0;            // See Options::get_wall_time_ms.
  std::vector<Resumption> resumptions;  // See History.
  bool has_conflicting_commit = false;  // See Context.

  NodeId master;            // 0 if unknown.
  uint64_t voter_hash = 0;  // See Quorum::hash_voters.

  History get_history() const { return {committed, resumptions}; }
};

struct Ping {
  bool is_reply = false;
  uint64_t send_time_us = 0;  // On the clock of the node that sent the request.
  PeerStatus status;
};

// Answers any message from an incarnation older than `latest`.
struct StaleIncarnation {
  Incarnation latest;
};

// Answers a ping: the sender's committed history contradicts `committed`.
struct CommitConflict {
  LogPosition committed;
  // The sender's log has a quorum that an operator has forced since. The receiver must stop, even if it has a
  // quorum of its own.
  bool is_expulsion = false;
  std::vector<Resumption> resumptions;  // Of an expulsion: all in the sender's log.
};

// ---- Recovery at start.

struct RecoveryRequest {};

struct RecoveryReply {
  Incarnation requester;
  bool is_recovered = false;
  bool is_disk_suspect = false;
  bool has_lost_commits = false;  // See Context::has_lost_commits.
  // The requester's incarnation when the sender completed its own recovery, or 0 if it had no reply from it.
  Incarnation trusted_requester;
  LogShape log;                         // From the commit index on.
  std::vector<Resumption> resumptions;  // See History.
  std::vector<Membership> memberships;  // Those in effect: the committed one, then any pending one.
  bool has_conflicting_commit = false;  // See Context.
  std::vector<NodeIncarnation> incarnations;
  bool is_log_partial = false;     // See DurableState.
  bool has_skipped_terms = false;  // In its last recovery.
  ClusterId formation_id;          // See DurableState.
  // Either prevents a formation.
  bool is_discovering = false;        // See kDiscoveryPeriod.
  bool has_heard_of_cluster = false;  // See the method of Recovery.
  bool permits_formation = false;     // The deadline has not passed, or an operator has overridden it.

  History get_history() const { return {log.start, resumptions}; }
};

// A node sends this while it replays its log at its start, so that its peers do not count it as lost. It has
// no core yet, so the header has only a cluster ID. The notice can delay or stop its receiver, but confirms
// nothing.
struct ReplayNotice {
  LogPosition log_end;
  // Of a membership batch in the log's last term. That batch need not be the last, nor have committed.
  LogPosition membership_position;
  std::vector<Resumption> resumptions;
  std::vector<NodeId> member_ids;

  History get_history() const { return {membership_position, resumptions}; }
};

// ---- Elections. A pre-vote asks about the term after the header's, and changes no durable state.

struct VoteRequest {
  bool is_pre_vote = false;
  LogShape log;  // From the commit index on.
  uint64_t placement_cost_us = 0;
};

// A refusal is not sent.
struct VoteGrant {
  bool is_pre_vote = false;
  Incarnation candidate;
  std::vector<NodeIncarnation> incarnations;
  bool needs_resumption =
      false;  // The sender has Context::needs_read_index, so the next term must follow a skip.
};

// The master has stepped down. `successor`, unless it is 0, starts an election at once.
struct Resignation {
  NodeId successor;
  // A batch that has not committed in any term so far, and that the next term must drop.
  std::optional<Refusal> dropped;
};

// ---- Linearizable reads.

struct ReadIndexRequest {
  uint64_t id = 0;
};

// Every batch that had committed when the request was first sent ends at or before `index`. The batch at
// `index` need not have committed, and may be replaced. A second reply may lower `index`.
struct ReadIndexReply {
  Incarnation requester;
  uint64_t id = 0;
  Index index;
};

struct AddressedReadReply {
  NodeId requester;
  ReadIndexReply reply;
};

// ---- Replication from the master to voters and learners.

// The latest incarnations that a master knows. Within its term, each change gives a higher version.
struct IncarnationList {
  uint64_t version = 0;
  std::vector<NodeIncarnation> entries;
};

struct Vote {
  NodeId voter;
  Index index;
};

// Unforced votes for a follower to count. Each is from the incarnation in the list of `list_version`, and its
// voter knew of no incarnation beyond that list. So no voter among those of one version knew that another had
// restarted.
struct SharedVotes {
  uint64_t list_version = 0;
  std::vector<Vote> votes;
};

struct Heartbeat {
  uint64_t round = 0;
  LogPosition committed;
  // A follower that has refused a batch up to this index votes for it all the same, once it is flushed.
  Index forced_index;
  std::optional<IncarnationList> incarnations;  // Unset in the frequent rounds that only confirm reads.
  std::vector<NodeId> released_followers;  // Those that are leaving, and whose votes no further batch needs.
};

// Follows all earlier appends on the replication channel, so its reply shows which were lost.
struct Probe {
  uint64_t id = 0;
};

struct ProbeReply {
  uint64_t id = 0;
  LogShape log;  // From the commit index on.
};

// Without batches, it only announces `committed` and `votes`.
struct Append {
  NodeId master;
  Term previous_term;  // Of the index before the first batch.
  std::vector<Batch> batches;
  LogPosition committed;
  std::vector<NodeId> relay_to;  // Nodes of the receiver's site that it forwards this message to.
  SharedVotes votes;             // Those beyond `committed` that the master holds, its own included.
  std::vector<AddressedReadReply> read_replies;
};

// The indexes are those of the master's log.
struct Acknowledgement {
  uint64_t round = 0;  // Of the latest heartbeat.
  Index received_index;
  Index flushed_index;
  Index voted_index;  // Flushed and executed.
  bool is_recovered = false;
  std::optional<Refusal> refusal;
  LogPosition vote_bound;                     // See LocalLog::get_vote_bound.
  std::vector<NodeIncarnation> incarnations;  // Those that the master's heartbeats have not listed.
  bool can_vote = true;                       // See Context::can_vote.
  bool is_leaving = false;                    // See Core::leave_quorum.

  // `voted_index` without the batches that it was forced to vote for.
  Index get_unforced_vote() const {
    return refusal ? std::min(voted_index, refusal->batch_first_index - 1) : voted_index;
  }
};

// The sender's log no longer holds `first_index`.
struct LogUnavailable {
  Index first_index;
};

// ---- Replication without the master: for non-voters, and for recovery.

struct FetchRequest {
  uint64_t id = 0;
  LogShape log;  // From the commit index on.
  bool includes_uncommitted = false;
};

struct FetchReply {
  uint64_t id = 0;
  NodeId master;  // 0 if unknown.
  Term previous_term;
  std::vector<Batch> batches;
  LogPosition committed;
  LogPosition log_end;
};

using MessageBody =
    std::variant<Ping, StaleIncarnation, RecoveryRequest, RecoveryReply, VoteRequest, VoteGrant, Resignation,
                 Heartbeat, Probe, ProbeReply, Append, Acknowledgement, LogUnavailable, FetchRequest,
                 FetchReply, ReadIndexRequest, ReadIndexReply, CommitConflict, SharedVotes, ReplayNotice>;

struct Message {
  ClusterId cluster_id;
  Incarnation incarnation;
  Term term;
  MessageBody body;
  // These two identify the sender's history.
  LogPosition committed;
  LogPosition last_resumption;
  Index reproduced_index;  // The sender's. See LocalLog::get_reproduced_index.
};

// Returns a ReplayNotice. `membership_batch` is a kMembership batch of the term of `log_end`.
Message make_replay_notice(LogPosition log_end, const Batch& membership_batch);

// Whether `message` goes on the replication channel. No other may wait behind batches.
bool uses_replication_channel(const Message& message);
// Whether `message` is of a follower's steady traffic to the master, in which each covers the earlier ones.
bool is_upstream(const Message& message);

EncodedMessage encode_message(const Message& message);
// Throws DecodeError if `bytes` are malformed, inconsistent or of another protocol version.
Message decode_message(std::string_view bytes, Attachments attachments = {});

}  // namespace quorate::consensus
