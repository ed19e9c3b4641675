#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <string>

#include "consensus/core.h"
#include "testing/simulated_file_system.h"
#include "tests/simulation/checker.h"
#include "tests/simulation/history_checker.h"
#include "tests/simulation/network.h"
#include "tests/simulation/node_storage.h"

namespace quorate::simulation {

// What the nodes of one simulated cluster share.
struct Environment {
  explicit Environment(uint64_t seed) : scheduler(seed) {}

  Scheduler scheduler;
  Network network{scheduler};
  Checker checker;
  HistoryChecker history_checker;
  std::map<NodeId, Node*> nodes;
  consensus::Options options;          // Without the name and the seed.
  bool updates_cluster_files = false;  // Whether a node starts with a file of the committed membership.
  // Whether a node fails to reproduce a batch. Optional.
  std::function<bool(const Node&, const Batch&)> should_refuse;
  Duration replay_delay{};  // Added to the execution of a batch once a later one has committed.
  uint64_t snapshot_bytes = 0;
  uint64_t optional_snapshot_count = 0;  // That nodes have accepted.
  Duration min_tick_interval = 0ms;      // A longer one makes runs cheaper.
};

struct NodeConditions {
  Duration max_flush_time = 1ms;
  Duration max_execution_time = 200us;  // Of one batch.
  Duration min_flush_time{};
  bool is_disk_hung = false;
  bool is_executor_stopped = false;
  bool is_healthy = true;
  Duration clock_offset{};
  Duration pause_time{};                       // For the sequencer's running commands to end.
  Duration replay_time{};                      // From start_process to the start of the core.
  std::map<NodeId, Duration> connection_ages;  // For the next start. See consensus::InitialState.
};

// A machine with a disk, and the process that drives the production core on it. The process follows the
// contracts of consensus/output.h, with a delay wherever the real one has a thread.
class Node {
 public:
  Node(Environment& environment, NodeConfig config);
  ~Node();

  void start_process();
  void kill_process();
  // Kills the process in the middle of its pending writes, and drops the witness and what it has not flushed.
  void lose_power();
  void pause_process() { is_paused_ = true; }
  void resume_process();

  // These need the process to be down. The disk counts as bad until the node has recovered.
  void wipe_disk();
  void restore_disk(const SimulatedFileSystem& copy, bool is_detectable);  // Also reboots the machine.
  // Restores `copy` without a reboot. Only the witness can show that.
  void roll_back_volume(const SimulatedFileSystem& copy);
  std::unique_ptr<SimulatedFileSystem> copy_disk() const { return disk_->clone(); }

  // Runs `input` on the core and carries out the output: now, after a pause, or never if the node is down.
  void run_input(Callback<consensus::Core&> input);
  // Returns the end of the new batch, or nullopt unless this node is a master that may sequence.
  std::optional<LogPosition> submit_write(size_t payload_bytes);
  void submit_read();
  // Checkpoints the applied state, and trims the log up to it.
  void write_checkpoint();

  NodeId get_id() const { return id_; }
  const NodeConfig& get_config() const { return config_; }
  std::string get_name() const { return config_.name + config_.peer_address.host; }  // Of the machine.
  bool is_running() const { return process_ != nullptr; }
  bool is_replaying() const { return replay_start_time_.has_value(); }  // It does not count as running.
  bool is_paused() const { return is_paused_; }
  bool has_role(consensus::Role role) const { return is_running() && get_core().get_role() == role; }
  const consensus::Core& get_core() const;
  Index get_applied_index() const;
  size_t get_unexecuted_bytes() const;
  size_t get_pending_read_count() const;
  size_t get_snapshot_count() const { return snapshot_count_; }
  std::optional<LogPosition> get_refused_command() const;
  // Since the last fault that ended its process. The restart that installs a snapshot is no fault.
  bool has_recovered() const { return has_recovered_; }
  // It had recovered in this run, and then learned that its disk is an old copy.
  bool is_recovering_again() const { return is_recovering_again_; }
  bool has_ever_recovered() const { return has_ever_recovered_; }
  bool had_alarm() const { return had_alarm_; }  // About conflicting commits, ever.
  bool has_bad_disk() const { return has_bad_disk_; }
  bool has_undetectable_rollback() const { return has_undetectable_rollback_; }

  // Each takes the end of a batch. A checkpoint counts for the batches that it covers.
  bool has_received(LogPosition end) const;
  bool has_flushed(LogPosition end) const;
  bool has_executed(LogPosition end) const {
    return executed_ends_.contains({end.term, end.index});
  }  // Ever.
  // Of the checkpoints and snapshots from which it has ever started.
  Index get_max_start_index() const { return max_start_index_; }

  NodeConditions conditions;
  bool is_checked = true;  // False for a node that a scenario has given another history on purpose.
  // The nodes of this machine's cluster file, as of the next start. If empty: the founders and this node.
  std::vector<NodeConfig> listed_nodes;

 private:
  struct Process;

  // Runs `event` as run_input does, after `delay`, unless the process has ended by then.
  void schedule_input(Duration delay, Callback<consensus::Core&> event);
  std::vector<NodeConfig> make_cluster_file() const;
  // Sends `notice` to all nodes, and repeats that until the replay ends.
  void announce_replay(const consensus::Message& notice);
  void process_output();
  void schedule_tick();
  void schedule_flush();
  void schedule_execution();
  void execute_batch(const Batch& batch);
  void consider_optional_snapshot();
  // Returns the checkpoint that `source` would send, unless it is cut off or behind `min_index`.
  std::optional<Checkpoint> copy_checkpoint(NodeId source, Index min_index) const;
  // Restarts the process on `checkpoint`, unless the core refuses it.
  bool try_install_snapshot(Checkpoint checkpoint);
  void record_disk_contents();
  Checkpoint make_checkpoint(Index index) const;

  void run_action(const consensus::TruncateLog& action);
  void run_action(const consensus::WriteBatch& action);
  void run_action(const consensus::ReadLog& action);
  void run_action(const consensus::Commit& action);
  void run_action(const consensus::StartSequencer& action);
  void run_action(const consensus::PauseSequencer& action);
  void run_action(const consensus::StopSequencer& action);
  void run_action(const consensus::ReadIndexReady& action);
  void run_action(const consensus::SetPeers& action);
  void run_action(const consensus::FetchSnapshot& action);
  void run_action(const consensus::CommandDropped& action);
  void run_action(const consensus::Alarm& action);

  Environment& environment_;
  Scheduler& scheduler_;
  const NodeConfig config_;
  const NodeId id_;
  std::unique_ptr<SimulatedFileSystem> disk_;
  std::unique_ptr<Process> process_;
  uint64_t process_count_ = 0;
  std::optional<TimePoint> replay_start_time_;
  bool is_paused_ = false;
  bool is_copy_detected_ = false;
  bool has_lost_commits_ = false;                         // The data directory's marker.
  std::optional<consensus::Witness> witness_;             // Until a reboot.
  std::optional<consensus::RestartState> restart_state_;  // From a snapshot's installation to the start.
  size_t snapshot_count_ = 0;

  // For the checker.
  Index commit_index_at_start_;  // The cluster's.
  bool has_recovered_ = false;
  bool is_recovering_again_ = false;
  bool has_ever_recovered_ = false;
  bool had_alarm_ = false;
  bool has_bad_disk_ = true;
  bool has_restored_disk_ = false;  // Ever.
  bool has_undetectable_rollback_ = false;
  consensus::LogShape flushed_shape_;
  Index checkpoint_index_;
  std::set<std::pair<Term, Index>> executed_ends_;
  Index max_start_index_;
};

}  // namespace quorate::simulation
