#include "tests/simulation/node.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "base/error.h"
#include "consensus/byte_window.h"
#include "consensus/log_shape.h"
#include "consensus/timing.h"

namespace quorate::simulation {
namespace {

using consensus::Core;
using consensus::get_end;

constexpr Duration kSequencerDelay = 50us;

}  // namespace

struct Node::Process {
  explicit Process(FileSystem& disk) : storage(disk) {}

  // Returns the first batch that ends after `index`.
  auto find_batch_after(Index index) const {
    return std::ranges::upper_bound(batches, index, {}, &Batch::last_index);
  }

  NodeStorage storage;
  std::optional<Core> core;
  std::vector<Callback<Core&>> paused_inputs;
  TimePoint tick_time = TimePoint::max();

  std::vector<Batch> batches;  // After the checkpoint, flushed or not.
  std::vector<LogOperation> log_operations;
  bool is_flush_scheduled = false;
  bool is_execution_scheduled = false;
  bool has_optional_transfer = false;
  bool has_accepted_snapshot = false;
  bool has_served_reads = false;
  Index executed_index;
  LogPosition committed;
  std::optional<consensus::Refusal> refusal;

  std::optional<consensus::StartSequencer> sequencer;  // Its last_index follows the submitted batches.
  Index sequencer_start_index;
  std::deque<std::pair<consensus::ReadId, Index>> reads;  // With the cluster's commit index at their start.
};

Node::Node(Environment& environment, NodeConfig config)
    : environment_(environment),
      scheduler_(environment.scheduler),
      config_(std::move(config)),
      id_(make_node_id(config_)),
      disk_(std::make_unique<SimulatedFileSystem>(scheduler_.draw_bits())) {
  environment.nodes[id_] = this;
  environment.checker.add_node(*this);
  environment.network.add_node(
      id_, config_.site,
      [this](NodeId from, EncodedMessage message) {
        run_input([from, message = std::move(message)](Core& core) {
          core.step(from, consensus::decode_message(message.bytes, message.attachments));
        });
      },
      [this](NodeId to) { run_input([to](Core& core) { core.on_transfer_progress(to); }); });
}

Node::~Node() = default;

std::vector<NodeConfig> Node::make_cluster_file() const {
  std::vector<NodeConfig> nodes = listed_nodes.empty() ? environment_.options.nodes : listed_nodes;
  if (const auto& membership = environment_.checker.get_membership();
      membership && environment_.updates_cluster_files) {
    nodes.clear();
    for (const consensus::Member& member : membership->members) nodes.push_back(member.config);
  }
  std::erase_if(nodes, [&](const NodeConfig& node) { return node.name == config_.name; });
  nodes.push_back(config_);
  return nodes;
}

void Node::start_process() {
  if (is_running() ||
      (is_replaying() && scheduler_.get_time() < *replay_start_time_ + conditions.replay_time))
    return;
  auto process = std::make_unique<Process>(*disk_);
  consensus::InitialState state = process->storage.recover_state(process->batches);
  if (!is_replaying() && conditions.replay_time > 0s && !restart_state_ &&
      !state.membership_batches.empty()) {
    replay_start_time_ = scheduler_.get_time();
    return announce_replay(consensus::make_replay_notice(state.log.end, state.membership_batches.back()));
  }
  replay_start_time_.reset();

  state.has_lost_data |= std::exchange(is_copy_detected_, false);
  state.has_lost_commits = has_lost_commits_;
  if (witness_) consensus::apply_witness(*witness_, id_, state);
  if (state.has_lost_data && !has_bad_disk_)
    throw PromiseViolation(get_name() + ": its intact disk counts as old or damaged");
  has_lost_commits_ = state.has_lost_commits;
  state.has_installed_snapshot = restart_state_.has_value();
  state.restart_state = std::exchange(restart_state_, std::nullopt);
  state.connection_ages = std::exchange(conditions.connection_ages, {});
  consensus::Options options = environment_.options;
  options.nodes = make_cluster_file();
  options.node_name = config_.name;
  options.get_wall_time_ms = [this] {
    return std::max<int64_t>((scheduler_.get_time() + conditions.clock_offset).time_since_epoch() / 1ms, 0);
  };
  options.random_seed = scheduler_.draw_bits();
  process->core.emplace(std::move(options), state, scheduler_.get_time() + conditions.clock_offset);

  process_ = std::move(process);
  process_->committed = process_->storage.get_checkpoint().position;
  process_->executed_index = process_->committed.index;
  max_start_index_ = std::max(max_start_index_, process_->executed_index);
  if (!state.has_installed_snapshot) commit_index_at_start_ = environment_.checker.get_commit_index();
  record_disk_contents();
  for (const Batch& batch : process_->batches) {
    if (!process_->refusal) execute_batch(batch);
  }
  run_action(consensus::Commit{state.commit_index});
  environment_.checker.on_started(*this);
  process_output();
  for (const auto& [id, peer] : environment_.nodes) {
    if (peer == this || state.connection_ages.contains(id)) continue;
    peer->schedule_input(1ms, [this](Core& core) { core.on_peer_connected(id_); });
  }
}

void Node::announce_replay(const consensus::Message& notice) {
  for (const auto& [id, peer] : environment_.nodes) {
    if (peer != this) environment_.network.send_message(id_, id, notice);
  }
  scheduler_.schedule_after(consensus::kRequestInterval, [this, notice, process_count = process_count_] {
    if (process_count != process_count_) return;
    if (!is_paused_) start_process();
    if (is_replaying()) announce_replay(notice);
  });
}

void Node::kill_process() {
  process_.reset();
  replay_start_time_.reset();
  ++process_count_;
  is_paused_ = has_recovered_ = is_recovering_again_ = false;
}

void Node::lose_power() {
  if (is_running()) {
    disk_->fail_after(scheduler_.draw_index(4));
    try {
      process_->storage.apply_operations(process_->log_operations);
    } catch (const StorageError&) {  // NOLINT(bugprone-empty-catch): this is the moment of the power loss.
    }
  }
  kill_process();
  disk_->lose_power();
  witness_.reset();
}

void Node::resume_process() {
  is_paused_ = false;
  if (!is_running()) return;
  const uint64_t process_count = process_count_;
  for (auto& input : std::exchange(process_->paused_inputs, {})) {
    if (process_count == process_count_) run_input(std::move(input));
  }
}

void Node::wipe_disk() {
  restore_disk(SimulatedFileSystem(scheduler_.draw_bits()), /*is_detectable=*/true);
}

void Node::restore_disk(const SimulatedFileSystem& copy, bool is_detectable) {
  QUORATE_CHECK(!is_running());
  disk_ = copy.clone();
  is_copy_detected_ = is_detectable;
  has_bad_disk_ = has_restored_disk_ = true;
  has_undetectable_rollback_ = !is_detectable;
  has_lost_commits_ = false;
  witness_.reset();
}

void Node::roll_back_volume(const SimulatedFileSystem& copy) {
  const std::optional<consensus::Witness> witness = witness_;
  restore_disk(copy, /*is_detectable=*/false);
  witness_ = witness;
}

void Node::run_input(Callback<Core&> input) {
  if (!is_running()) return;
  if (is_paused_) {
    process_->paused_inputs.push_back(std::move(input));
    return;
  }
  const uint64_t process_count = process_count_;
  Core& core = *process_->core;
  core.tick(scheduler_.get_time() + conditions.clock_offset);
  core.set_healthy(conditions.is_healthy);
  input(core);
  if (process_count == process_count_) process_output();
}

void Node::schedule_input(Duration delay, Callback<Core&> event) {
  scheduler_.schedule_after(delay,
                            [this, process_count = process_count_, event = std::move(event)]() mutable {
                              if (process_count == process_count_) run_input(std::move(event));
                            });
}

void Node::process_output() {
  Core& core = *process_->core;
  const consensus::Output output = core.take_output();
  if (output.durable_state) process_->storage.store_durable_state(*output.durable_state);
  witness_ = core.get_witness();
  has_lost_commits_ &= !core.can_serve_reads();
  for (const consensus::Action& action : output.actions) {
    std::visit([this](const auto& alternative) { run_action(alternative); }, action);
  }
  if (is_checked) environment_.checker.on_reproduced(*this, core.get_reproduced_index());
  for (const auto& [to, message] : output.messages) {
    if (environment_.nodes.contains(to)) environment_.network.send_message(id_, to, message);
  }

  had_alarm_ |= core.get_alarm().has_value();
  // A peer that knew a start before the rollback may reveal it late. The node then recovers again.
  if (has_restored_disk_ && !core.get_alarm() && !core.get_restart_state().is_recovered)
    is_recovering_again_ |= std::exchange(has_recovered_, false);
  if (!has_recovered_ && core.get_role() != consensus::Role::kRecovering) {
    has_recovered_ = has_ever_recovered_ = true;
    has_bad_disk_ = has_undetectable_rollback_ = is_recovering_again_ = false;
    if (is_checked) environment_.checker.on_recovered(*this, commit_index_at_start_);
  }
  if (is_checked && !process_->has_served_reads && core.can_serve_reads()) {
    process_->has_served_reads = true;
    environment_.checker.on_serving_reads(*this, commit_index_at_start_);
  }
  consider_optional_snapshot();
  schedule_flush();
  schedule_execution();
  schedule_tick();
}

void Node::schedule_tick() {
  const TimePoint now = scheduler_.get_time();
  const TimePoint time = std::max(process_->core->get_wake_time() - conditions.clock_offset,
                                  now + environment_.min_tick_interval);
  if (time >= process_->tick_time) return;
  process_->tick_time = time;
  schedule_input(time - now, [this, time](Core&) {
    if (process_->tick_time == time) process_->tick_time = TimePoint::max();
  });
}

void Node::schedule_flush() {
  if (process_->log_operations.empty() || conditions.is_disk_hung ||
      std::exchange(process_->is_flush_scheduled, true)) {
    return;
  }
  schedule_input(conditions.min_flush_time + scheduler_.draw_duration(0us, conditions.max_flush_time),
                 [this](Core&) {
                   const std::vector<LogOperation> operations = std::exchange(process_->log_operations, {});
                   process_->storage.apply_operations(operations);
                   record_disk_contents();
                   const auto& last = std::get<consensus::WriteBatch>(operations.back());
                   schedule_input(scheduler_.draw_duration(0us, conditions.max_flush_time / 4),
                                  [this, epoch = last.epoch, end = get_end(last.batch)](Core& core) {
                                    process_->is_flush_scheduled = false;
                                    core.on_flushed(epoch, end);
                                  });
                 });
}

void Node::schedule_execution() {
  if (process_->refusal || conditions.is_executor_stopped || process_->is_execution_scheduled) return;
  const auto next = process_->find_batch_after(process_->executed_index);
  if (next == process_->batches.end()) return;
  process_->is_execution_scheduled = true;
  const bool is_replay = next->last_index < process_->committed.index;
  schedule_input((is_replay ? environment_.replay_delay : 0ms) +
                     scheduler_.draw_duration(0us, conditions.max_execution_time),
                 [this](Core&) {
                   process_->is_execution_scheduled = false;
                   const auto batch = process_->find_batch_after(process_->executed_index);
                   if (batch != process_->batches.end()) execute_batch(*batch);
                 });
}

void Node::execute_batch(const Batch& batch) {
  if (batch.kind == BatchKind::kCommands && environment_.should_refuse &&
      environment_.should_refuse(*this, batch)) {
    process_->refusal = {get_end(batch), batch.first_index};
    process_->core->on_execution_refused(*process_->refusal);
    return;
  }
  process_->executed_index = batch.last_index;
  executed_ends_.emplace(batch.term, batch.last_index);
  process_->core->on_executed(get_end(batch));
}

std::optional<LogPosition> Node::submit_write(size_t payload_bytes) {
  if (!is_running() || is_paused_ || !conditions.is_healthy || get_core().should_defer_commands())
    return std::nullopt;
  auto& sequencer = process_->sequencer;
  if (!sequencer || process_->executed_index < process_->sequencer_start_index) return std::nullopt;
  std::string payload = encode(scheduler_.draw_bits());
  payload.resize(std::max(payload.size(), payload_bytes));
  Batch batch{.term = sequencer->term,
              .first_index = sequencer->last_index + 1,
              .last_index = sequencer->last_index + 1 + scheduler_.draw_index(3),
              .payload = std::make_shared<const std::string>(std::move(payload))};
  sequencer->last_index = batch.last_index;
  schedule_input(kSequencerDelay, [batch](Core& core) { core.append(batch); });
  return get_end(batch);
}

void Node::submit_read() {
  run_input([this, index = environment_.checker.get_commit_index()](Core& core) {
    process_->reads.emplace_back(core.request_read_index(), index);
  });
}

Checkpoint Node::make_checkpoint(Index index) const {
  Checkpoint checkpoint = process_->storage.get_checkpoint();
  for (const Batch& batch :
       std::ranges::subrange(process_->batches.cbegin(), process_->find_batch_after(index))) {
    checkpoint.position = get_end(batch);
    if (batch.kind == BatchKind::kMembership) checkpoint.membership_batch = batch;
  }
  return checkpoint;
}

void Node::write_checkpoint() {
  if (!is_running() || is_paused_ || conditions.is_disk_hung || process_->has_accepted_snapshot) return;
  const Index index = std::min(process_->committed.index, *get_core().get_voted_index(id_));
  process_->storage.store_checkpoint(make_checkpoint(index));
  process_->storage.trim_log();
  process_->batches.erase(process_->batches.begin(), process_->find_batch_after(index));
  record_disk_contents();
}

void Node::record_disk_contents() {
  flushed_shape_ = process_->storage.get_log_shape();
  checkpoint_index_ = process_->storage.get_checkpoint().position.index;
}

void Node::run_action(const consensus::TruncateLog& action) {
  if (action.index < process_->committed.index)
    throw PromiseViolation(get_name() + ": truncated committed batches");
  if (!action.must_keep_copy) {
    environment_.history_checker.on_discard(
        get_name(), {process_->find_batch_after(action.index), process_->batches.cend()}, LogPosition());
  }
  process_->batches.erase(process_->find_batch_after(action.index), process_->batches.end());
  process_->executed_index = std::min(process_->executed_index, action.index);
  if (process_->refusal && process_->refusal->batch_first_index > action.index) process_->refusal.reset();
  process_->log_operations.emplace_back(action);
}

void Node::run_action(const consensus::WriteBatch& action) {
  process_->batches.push_back(action.batch);
  process_->log_operations.emplace_back(action);
  if (action.needs_execution) return;
  process_->executed_index = action.batch.last_index;
  executed_ends_.emplace(action.batch.term, action.batch.last_index);
}

void Node::run_action(const consensus::ReadLog& action) {
  std::vector<Batch> batches = process_->storage.get_log().read_batches(action.first_index, action.max_bytes);
  schedule_input(
      scheduler_.draw_duration(0us, conditions.max_flush_time),
      [action, batches = std::move(batches)](Core& core) { core.on_log_read(action.first_index, batches); });
}

void Node::run_action(const consensus::Commit& action) {
  while (process_->committed.index < action.index) {
    const Batch& batch = *process_->find_batch_after(process_->committed.index);
    QUORATE_CHECK(batch.last_index <= action.index);
    if (is_checked) environment_.checker.on_commit(*this, batch);
    environment_.history_checker.on_commit(get_name(), process_->committed, batch, get_core().get_term());
    process_->committed = get_end(batch);
  }
}

void Node::run_action(const consensus::StartSequencer& action) {
  if (is_checked) environment_.checker.on_mastership(*this, action.term);
  process_->sequencer = action;
  process_->sequencer_start_index = action.last_index;
}

void Node::run_action(const consensus::PauseSequencer& /*action*/) {
  const Term term = process_->sequencer->term;
  process_->sequencer.reset();
  schedule_input(kSequencerDelay + conditions.pause_time,
                 [term](Core& core) { core.on_sequencer_paused(term); });
}

void Node::run_action(const consensus::StopSequencer& /*action*/) {
  process_->sequencer.reset();
}

void Node::run_action(const consensus::ReadIndexReady& action) {
  for (auto& reads = process_->reads; !reads.empty() && reads.front().first <= action.id; reads.pop_front()) {
    environment_.checker.on_read_index(*this, action.index, reads.front().second);
  }
}

// The simulated network connects all nodes.
void Node::run_action(const consensus::SetPeers& /*action*/) {}

void Node::run_action(const consensus::FetchSnapshot& action) {
  schedule_input(scheduler_.draw_duration(20ms, 300ms), [this, action](Core& core) {
    const std::optional<NodeId> source = core.get_snapshot_source(action.min_index);
    auto checkpoint = source ? copy_checkpoint(*source, action.min_index) : std::nullopt;
    if (!checkpoint) return run_action(action);
    schedule_input(scheduler_.draw_duration(0ms, 100ms), [this, checkpoint, action](Core&) {
      if (!try_install_snapshot(*checkpoint)) run_action(action);
    });
  });
}

// The node goes on receiving and voting during the transfer, and between the decision and the restart.
void Node::consider_optional_snapshot() {
  if (process_->has_optional_transfer) return;
  const auto proposal = process_->core->propose_snapshot();
  if (!proposal || environment_.snapshot_bytes > proposal->max_bytes) return;
  const auto checkpoint = copy_checkpoint(proposal->source, proposal->min_index);
  if (!checkpoint) return;
  process_->has_optional_transfer = true;
  schedule_input(scheduler_.draw_duration(20ms, 300ms), [this, checkpoint](Core& core) {
    process_->has_optional_transfer = core.accept_snapshot(checkpoint->position.index);
    if (!process_->has_optional_transfer) return;
    process_->has_accepted_snapshot = true;
    ++environment_.optional_snapshot_count;
    schedule_input(scheduler_.draw_duration(0ms, 50ms),
                   [this, checkpoint](Core&) { try_install_snapshot(*checkpoint); });
  });
}

std::optional<Checkpoint> Node::copy_checkpoint(NodeId source, Index min_index) const {
  const Node& node = *environment_.nodes.at(source);
  if (node.get_applied_index() < min_index || environment_.network.is_cut(source, id_)) return std::nullopt;
  return node.make_checkpoint(node.get_applied_index());
}

bool Node::try_install_snapshot(Checkpoint checkpoint) {
  const auto admission = process_->core->admit_snapshot(checkpoint.position, checkpoint.membership_batch);
  if (!admission) return false;
  const HistoryChecker& checker = environment_.history_checker;
  checker.on_snapshot(get_name(), process_->committed, checkpoint.position);
  if (!admission->kept_tail_index) checker.on_discard(get_name(), process_->batches, checkpoint.position);
  if (checkpoint.position.index > checkpoint_index_)
    process_->storage.store_checkpoint(std::move(checkpoint));
  ++snapshot_count_;
  restart_state_ = get_core().get_restart_state();
  const bool has_recovered = has_recovered_;
  kill_process();
  has_recovered_ = has_recovered;
  start_process();
  return true;
}

void Node::run_action(const consensus::CommandDropped& action) {
  environment_.checker.on_command_dropped(*this, action.command);
}

void Node::run_action(const consensus::Alarm& action) {
  environment_.checker.on_alarm(*this, action);
  if (action.is_fatal) schedule_input(0ms, [this](Core&) { kill_process(); });
}

const Core& Node::get_core() const {
  return *process_->core;
}

Index Node::get_applied_index() const {
  return is_running() ? std::min(process_->committed.index, process_->executed_index) : Index();
}

size_t Node::get_unexecuted_bytes() const {
  return consensus::get_byte_count(
      {process_->find_batch_after(process_->executed_index), process_->batches.cend()});
}

size_t Node::get_pending_read_count() const {
  return process_->reads.size();
}

std::optional<LogPosition> Node::get_refused_command() const {
  return is_running() && process_->refusal ? std::optional(process_->refusal->command) : std::nullopt;
}

bool Node::has_received(LogPosition end) const {
  const auto batch = process_->find_batch_after(end.index - 1);
  return end.index <= checkpoint_index_ || (batch != process_->batches.end() && get_end(*batch) == end);
}

bool Node::has_flushed(LogPosition end) const {
  return end.index <= checkpoint_index_ || consensus::contains_position(flushed_shape_, end);
}

}  // namespace quorate::simulation
