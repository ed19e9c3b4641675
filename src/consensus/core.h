// The consensus state machine of one node. It has no I/O, threads or clock: the driver calls the inputs,
// then take_output, and does what that returns. docs/consensus.md describes the protocol.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "consensus/operator_action.h"
#include "consensus/options.h"
#include "consensus/output.h"
#include "consensus/witness.h"

namespace quorate::consensus {

// kLearner also covers non-voters and removed nodes.
enum class Role : uint8_t { kRecovering, kLearner, kFollower, kCandidate, kMaster };

std::string_view get_role_name(Role role);

// Not thread-safe.
class Core {
 public:
  // Throws ConfigError if the nodes of `options` cannot form a cluster, or `state` is another node's.
  Core(Options options, const InitialState& state, TimePoint now);
  ~Core();

  // Sets the time of the inputs that follow. Call it before each group of inputs, and at get_wake_time.
  void tick(TimePoint now);
  // Runs the timers and returns what the inputs since the last call require. Calling it once after
  // several inputs merges their messages.
  Output take_output();
  // When to call tick and take_output next, if no input comes first. At most 5 ms after the last tick.
  TimePoint get_wake_time() const;

  // `message` comes from decode_message.
  void step(NodeId from, Message message);
  // Earlier messages to `peer`, on either channel, may have been lost.
  void on_peer_connected(NodeId peer);
  // `peer` is receiving a large message on the replication channel.
  void on_transfer_progress(NodeId peer);

  // Appends a kCommands batch that this master has executed, and sets its commit_index. Returns false,
  // and does nothing, if the mastership of `batch.term` has ended: StopSequencer is or was in an Output.
  bool append(Batch batch);
  // Whether this is a master that should start no command now: a batch has waited kMaxCommitDelay for its
  // commit, or VoterPacer pauses. A follower that the next quorum needs must execute all earlier commands
  // before any new write commits.
  bool should_defer_commands() const;
  double get_paused_share() const;  // Of the time, for which VoterPacer now pauses.
  // Answers the PauseSequencer of `term`.
  void on_sequencer_paused(Term term);

  // Each names the end of a batch, and covers the batches before it. Stale reports are ignored.
  void on_flushed(LogEpoch epoch, LogPosition position);
  void on_executed(LogPosition position);
  // Execution has stopped before the batch of `refusal`. Until a TruncateLog removes that batch, the
  // driver writes later batches but does not execute them.
  void on_execution_refused(const Refusal& refusal);
  // Answers ReadLog. `batches` is empty if the log lacks `first_index` or is corrupt there.
  void on_log_read(Index first_index, std::vector<Batch> batches);
  // Whether the sequencer and the executor respond; a long command is healthy. An unhealthy node hands
  // over its mastership and seeks none. The core detects a hung log by itself.
  void set_healthy(bool is_healthy);
  // Call every few milliseconds, with the age of the oldest unfinished read of a page by an execution.
  void set_page_read_wait(Duration wait);
  // For kSlowDiskHoldPeriod, any voter with a fast disk is better placed.
  void report_slow_disk();
  // The share of this node's CPU time that its hypervisor withholds. A high one makes it a worse master.
  void set_stolen_cpu_share(double share);

  // Returns an ID, greater than all earlier ones, that a later ReadIndexReady covers. The core retries
  // across masters without limit, so the caller applies its own timeout.
  ReadId request_read_index();

  // These start an operation on the master, or return why they cannot. A change of master can abort it:
  // get_master and get_committed_membership show the outcome.
  std::optional<std::string> transfer_mastership(std::optional<NodeId> successor);
  std::optional<std::string> change_membership(const MembershipChange& change);
  // Whether this is a master whose membership may yet change by a request that its log lacks: one that waits
  // for the sequencer's pause, or one of an earlier master, until this term's first commit.
  bool has_unlogged_membership_change() const;
  OperatorReply run_operator_action(const OperatorAction& action);
  // Hands over any mastership and seeks no other. Keep running until get_master names another node,
  // or for a second at most: the successor may need this node's vote.
  void prepare_shutdown();
  // Follows prepare_shutdown. The log takes no more batches once no commit needs this node's vote.
  void leave_quorum();
  // Whether the log has then stopped growing, and is committed.
  bool is_log_final() const;

  // Call just after take_output. Store the result once that Output's durable_state is durable, and before its
  // actions and messages.
  Witness get_witness() const;
  // For the InitialState of the restart that installs a snapshot. The core may run on in between.
  RestartState get_restart_state() const;

  Role get_role() const;
  Term get_term() const;
  std::optional<NodeId> get_master() const;  // Of get_term, while it is heard from.
  // The latest time that the wall clocks of a quorum have reported, or 0.
  uint64_t get_quorum_time_ms() const;
  Index get_commit_index() const;
  // A write is acknowledged only up to here. See LocalLog::get_reproduced_index.
  Index get_reproduced_index() const;
  LogPosition get_committed() const;
  Index get_cluster_commit_index() const;  // The highest that any node has reported.
  Index get_flushed_index() const;
  ClusterId get_cluster_id() const;
  // Whether this node is a member that has caught up since its start, and needs no snapshot.
  bool can_serve_reads() const;
  // Whether this node was removed or has an alarm, so that its clients have nothing to wait for.
  bool is_excluded() const;
  // Why recovery cannot proceed, if that depends on other nodes.
  std::optional<std::string> get_wait_reason() const;
  // Set while this node holds commits that the cluster lacks. Only an operator can end that.
  std::optional<std::string> get_alarm() const;
  const Membership& get_membership() const;  // The latest, committed or not.
  const Membership& get_committed_membership() const;
  std::optional<Duration> get_round_trip(NodeId peer) const;  // nullopt while unreachable.
  // Under load, what is sent to the master just after a vote shares its wake-up.
  bool has_just_voted() const;  // In the last Output.
  bool expects_batch()
      const;  // Whether this is a master under load, whose own vote can wait for its next batch.
  // Lengthens that wait while the master's batches are far apart although it is busy.
  void set_batch_interval(Duration interval);
  Duration get_piggyback_delay() const;  // How long a message may wait to share a wake-up with another.
  std::optional<Index> get_voted_index(NodeId member) const;  // As last heard.
  // The nearest reachable node with intact state of the cluster's history that has applied `min_index`. A
  // near tie spares the master while that can commit. Returns `preferred` instead if it is such a node.
  std::optional<NodeId> get_snapshot_source(Index min_index, NodeId preferred = {}) const;

  // Optional snapshots, which the driver may fetch while the replay goes on. There is no proposal unless the
  // other voters commit without this node, nor between one snapshot and the end of the catch-up.
  std::optional<SnapshotProposal> propose_snapshot() const;
  bool is_far_behind() const;  // Once false, an optional transfer is not worth finishing.
  // Whether to restart on the optional snapshot at `index` as for FetchSnapshot, or else discard it. If so,
  // the driver must not trim the log any further.
  bool accept_snapshot(Index index);

  // Call just before any snapshot is installed, with the last kMembership batch that it covers. Returns
  // nullopt if it must be discarded, because it is of another history. Otherwise the log takes no more
  // batches.
  std::optional<SnapshotAdmission> admit_snapshot(LogPosition position,
                                                  const std::optional<Batch>& membership_batch);

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace quorate::consensus
