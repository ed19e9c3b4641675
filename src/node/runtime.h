#pragma once

#include <boost/asio/executor_work_guard.hpp>

#include "node/client_gateway.h"
#include "node/consensus_driver.h"
#include "node/idle_commit_file.h"
#include "node/log_replay.h"
#include "node/member_marker.h"
#include "node/memory_guard.h"
#include "node/rpc_endpoint.h"
#include "node/snapshot/page_repairer.h"
#include "node/snapshot/snapshot_fetcher.h"
#include "node/snapshot/snapshot_source.h"
#include "node/status/status_monitor.h"
#include "node/turn_scheduler.h"
#include "node/verification/verifier.h"

namespace quorate::node {

// Assembles a node's parts and runs its network thread, which owns consensus, the peer links and the
// tracking of writes. The public methods are thread-safe; see Node.
class Runtime {
 public:
  Runtime(ClusterConfig config, const std::string& node_name, DataDirectory& directory,
          std::function<void()> restart_process);

  Database& get_database() { return gateway_; }
  Status get_status() const { return monitor_.get_status(); }
  void hand_over();

 private:
  execution::Engine::Options make_engine_options();
  TimePoint run_turn(TimePoint now);
  bool is_idle(TimePoint now) const;
  void poll(TimePoint now);
  void continue_replay();
  void announce_replay(TimePoint now);
  void consult_witness(consensus::InitialState& state);
  void process_engine_events();
  void expire_requests(TimePoint now);
  void sample_status(TimePoint now);
  void set_can_serve_reads(bool can_serve);
  void update_isolation(TimePoint now);
  void update_first_readable_index();
  void record_commits(TimePoint now);
  void remove_recovered_files();
  void run_lock_turn(TimePoint now);
  void request_read_index();
  void update_sole_commit_index();
  std::optional<Index> find_sole_read_index();  // Thread-safe.
  void receive_message(NodeId peer, transport::Channel channel, std::string_view message,
                       Attachments attachments);
  void receive_upstream_message(NodeId peer, std::string_view message, Attachments attachments);
  void report_connected(NodeId peer, transport::Channel channel);
  // Runs `visitor` on the network thread, and waits for it. Requires that consensus has started.
  void visit_driver(const std::function<void(ConsensusDriver&)>& visitor);
  std::vector<NodeConfig> list_peers() const;
  // Both are PeerListers.
  std::vector<NodeId> list_reachable_peers();
  std::vector<NodeId> list_page_donors();
  ActivityService::NodeState read_activity_state(bool lists_locks);
  void close_idle_snapshot_sessions();
  void shorten_replay();
  void write_final_checkpoint();
  void wait_for_checkpoint(Index index, Duration timeout);
  // Waits until `condition`, which runs on the network thread, holds or `timeout` passes.
  void wait_until(std::function<bool()> condition, Duration timeout);

  const ClusterConfig config_;
  const NodeConfig& self_;
  DataDirectory& directory_;
  const std::function<void()> restart_process_;

  boost::asio::io_context network_{1};
  boost::asio::io_context disk_{1};
  boost::asio::io_context snapshots_{1};
  boost::asio::io_context compression_{1};
  TurnScheduler turns_{network_, std::bind_front(&Runtime::run_turn, this)};
  const std::function<void()> request_turn_ = [this] { turns_.request_turn(); };
  boost::asio::steady_timer snapshot_session_timer_{snapshots_};
  boost::asio::steady_timer quarantine_timer_{disk_};
  Pacer read_index_pacer_;
  std::atomic<Index> sole_commit_index_;  // 0 unless this node is the master and the only member.
  ReadBarrier reads_;
  LagDetector lag_;
  VoteGate vote_gate_;
  const MemberMarker member_marker_{config_, self_.name, directory_.get_log_path().parent_path()};
  consensus::Membership marked_membership_;  // The last one that was passed to member_marker_.
  IdleCommitFile idle_commit_file_{directory_.get_file_system(),
                                   directory_.get_log_path().parent_path() / "committed", disk_};

  storage::Log log_;
  execution::Engine engine_;
  MemoryGuard memory_guard_;
  transport::Transport transport_;
  WitnessFile witness_file_{config_, self_, directory_.get_log_path().parent_path()};
  LockRouter locks_;
  WriteRouter writes_;
  ClientGateway gateway_;
  StatusMonitor monitor_;
  SnapshotSource snapshot_source_;
  RpcEndpoint rpc_;
  ActivityService activity_{config_, self_, rpc_, std::bind_front(&Runtime::read_activity_state, this)};

  // Consensus starts when the replay of the log has ended.
  LogReplay replay_;
  std::vector<execution::Engine::Event> replay_refusals_;
  std::map<NodeId, TimePoint> replay_connection_times_;  // See InitialState::connection_ages.
  std::once_flag replay_connection_flag_;
  TimePoint replay_announced_at_;
  std::optional<ConsensusDriver> consensus_;
  std::optional<PageRepairer> page_repairer_;
  std::optional<Verifier> verifier_;
  std::optional<SnapshotFetcher> snapshot_fetcher_;
  bool can_serve_reads_ = false;
  TimePoint master_known_at_;  // Or when consensus started.
  bool is_isolated_ = false;   // It has known no master for isolated_read_timeout.
  std::atomic<bool> is_stopping_ = false;
  std::atomic<TimePoint> first_event_at_;  // Of the engine's events that this thread has not taken.
  TimePoint polled_at_;
  TimePoint overloaded_at_;
  TimePoint next_sample_at_;
  TimePoint worked_at_;  // When a write, a read or a batch last passed this thread.

  std::jthread snapshot_source_thread_;
  std::jthread compression_thread_;
  std::jthread disk_thread_;
  std::jthread network_thread_;
};

}  // namespace quorate::node
