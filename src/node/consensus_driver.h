#pragma once

#include <future>
#include <set>

#include "base/mailbox.h"
#include "consensus/core.h"
#include "node/batch_timer.h"
#include "node/data_directory.h"
#include "node/log_writer.h"
#include "node/read/read_barrier.h"
#include "node/snapshot/lag_detector.h"
#include "node/turn_scheduler.h"
#include "node/vote_gate.h"
#include "node/witness_file.h"
#include "node/write/write_router.h"

namespace quorate::node {

// Feeds the consensus core, and carries out its actions on the log, the engine, the peers and this
// node's waiting clients. It runs on the network thread, and waits for no disk and no worker. While another
// thread stores a term or a vote, or workers finish before a discard, it holds the rest of the core's output
// and the peers' messages.
class ConsensusDriver {
 public:
  struct Parts {
    const ClusterConfig& config;
    const NodeConfig& self;
    boost::asio::io_context& network;
    boost::asio::io_context& disk;  // Reads the log for followers.
    DataDirectory& directory;
    WitnessFile& witness_file;
    storage::Log& log;
    execution::Engine& engine;
    transport::Transport& transport;
    WriteRouter& writes;
    ReadBarrier& reads;
    const LagDetector& lag;
    VoteGate& vote_gate;
    TurnScheduler& turns;  // Each turn calls process_output_if_due.
    std::function<void(const consensus::FetchSnapshot&)> fetch_snapshot;  // Called on another thread.
    std::function<void(bool)> set_can_serve_reads;
  };

  // Requires that the engine has replayed the log of `state`, or stopped at a refusal.
  ConsensusDriver(Parts parts, const consensus::InitialState& state);

  // Returns the core for inputs, and schedules the processing of its output.
  consensus::Core& use_core();
  void receive_message(NodeId peer, std::string_view message, Attachments attachments);
  void report_connected(NodeId peer);
  void report_transfer_progress(NodeId peer);
  const consensus::Core& get_core() const { return core_; }
  // False as soon as the log holds the removal of `id`, committed or not.
  bool is_member(NodeId id) const { return core_.get_membership().find_member(id) != nullptr; }

  // Whether this node is a voter or a learner. The membership overrides the cluster file.
  bool is_voter() const { return is_voter_; }

  void process_engine_events(std::vector<execution::Engine::Event> events);
  execution::Master* find_master(Term term);
  // See Core::propose_snapshot. There is none while the node serves clients, whom a restart would disconnect.
  std::optional<consensus::SnapshotProposal> propose_snapshot() const;
  // See Core::accept_snapshot.
  bool accept_snapshot(Index index);
  // See Core::admit_snapshot. The result is ready once any batches that the snapshot would destroy are
  // copied.
  std::future<bool> admit_snapshot(const storage::CheckpointMetadata& snapshot);
  // Lets the run that installs a snapshot continue this run's recovery.
  void prepare_restart();
  // Call in every turn of the network thread. Returns the time by which it needs the next.
  TimePoint process_output_if_due(TimePoint now);
  // Call every few milliseconds.
  // Whether the core has a master and no uncommitted entry, and has asked for no turn before its next tick.
  bool is_quiescent() const;
  void trim_log();

 private:
  void process_output();
  void store_durable_state();
  bool release_held_output();
  bool is_output_overdue() const;
  bool perform_output(consensus::Output& output);
  void finish_pause_if_idle();
  void send_message(NodeId peer, const consensus::Message& message);
  void update_vote_gate();
  void update_clients();
  void resume_master_if_ready();

  void handle_event(execution::Engine::Sealed& sealed);
  void handle_event(execution::Engine::Replayed& replayed);
  void handle_event(const execution::Replayer::Refusal& refusal);
  void handle_event(execution::Engine::Prepared) {}  // WriteRouter reports it.

  void perform_action(const consensus::TruncateLog& action);
  void perform_action(const consensus::WriteBatch& action);
  void perform_action(const consensus::ReadLog& action);
  void perform_action(const consensus::Commit& action);
  void perform_action(const consensus::StartSequencer& action);
  void perform_action(const consensus::PauseSequencer& action);
  void perform_action(const consensus::StopSequencer& action);
  void perform_action(const consensus::ReadIndexReady& action);
  void perform_action(const consensus::SetPeers& action);
  void perform_action(const consensus::FetchSnapshot& action);
  void perform_action(const consensus::CommandDropped& action);
  void perform_action(const consensus::Alarm& action);
  void discard_executed_after(Index index);

  const Parts parts_;
  const NodeId self_id_;
  consensus::Core core_;
  Mailbox<std::pair<consensus::LogEpoch, LogPosition>> flushes_;
  LogWriter log_writer_;
  BatchTimer vote_timer_{"batch_to_vote"};
  BatchTimer commit_timer_{"batch_to_commit"};
  bool has_input_ = false;
  bool is_voter_ = parts_.self.is_voter;

  LogPosition executed_;               // Its term is 0 from a truncation until the next batch has executed.
  Term master_term_;                   // Of the engine's Master, if it has one.
  std::optional<Index> resume_index_;  // The Master resumes once this index has executed.
  bool is_pausing_ = false;            // The core awaits on_sequencer_paused.
  Term term_after_drop_;               // The last term that opened by dropping a refused command.
  Index trimmed_index_;
  // The master drops a removed node's writes, and this node may learn of that only with its return.
  bool must_resend_writes_ = false;
  bool needs_snapshot_ = false;  // The node is about to restart, so no write would get its outcome.

  std::optional<consensus::Output> held_output_;  // The part that has not been performed.
  consensus::Witness held_witness_;
  TimePoint held_at_;
  std::vector<std::pair<NodeId, consensus::Message>> held_messages_;
  std::set<NodeId> reconnected_peers_;  // Meanwhile. Also those whose messages were dropped.
  std::atomic<bool> is_state_stored_ = true;
  std::jthread state_thread_;
};

}  // namespace quorate::node
