#include "tests/simulation/fault_injector.h"

#include <algorithm>

#include "consensus/timing.h"

namespace quorate::simulation {

using consensus::Core;

FaultInjector::FaultInjector(Cluster& cluster, bool is_tracing)
    : cluster_(cluster),
      scheduler_(cluster.environment.scheduler),
      network_(cluster.environment.network),
      is_tracing_(is_tracing),
      faults_{&FaultInjector::heal_links, &FaultInjector::start_nodes, &FaultInjector::copy_disks} {
  for (const Fault fault :
       {&FaultInjector::partition_nodes, &FaultInjector::cut_one_way, &FaultInjector::heal_links,
        &FaultInjector::crash_nodes, &FaultInjector::start_nodes, &FaultInjector::pause_node,
        &FaultInjector::damage_disks, &FaultInjector::degrade_node, &FaultInjector::jump_clock,
        &FaultInjector::write_checkpoints, &FaultInjector::transfer_mastership,
        &FaultInjector::shut_down_master, &FaultInjector::change_membership, &FaultInjector::replace_disk,
        &FaultInjector::inject_divergence, &FaultInjector::slow_down_replays}) {
    if (scheduler_.draw_chance(0.6)) faults_.insert(faults_.end(), 1 + scheduler_.draw_index(4), fault);
  }
  if (scheduler_.draw_chance(0.3)) faults_.insert(faults_.end(), 3, &FaultInjector::toggle_vote);
  if (scheduler_.draw_chance(0.15)) faults_.insert(faults_.end(), 3, &FaultInjector::trust_disk);
  // Without that, few runs would outgrow their site.
  if (cluster.environment.options.allow_single_site && cluster.environment.updates_cluster_files)
    faults_.insert(faults_.end(), faults_.size() / 2, &FaultInjector::change_membership);
}

void FaultInjector::inject_fault() {
  (this->*faults_[scheduler_.draw_index(faults_.size())])();
}

void FaultInjector::start_phase() {
  repair_all();
  const bool copies_disks = scheduler_.draw_chance(0.5);
  for (Node* node : cluster_.get_all_nodes()) {
    node->write_checkpoint();
    if (copies_disks) disk_copies_[node->get_id()] = node->copy_disk();
  }
  if (scheduler_.draw_chance(0.8)) cut_site_links();
  if (scheduler_.draw_chance(0.6)) restart_nodes();
  if (scheduler_.draw_chance(0.2)) {
    Node& node = draw_node();
    const bool is_disk_hung = scheduler_.draw_chance(0.5);
    trace_fault(is_disk_hung ? "hung disk" : "hung executor", {&node});
    node.conditions.is_disk_hung = node.conditions.is_healthy = is_disk_hung;
    node.conditions.is_executor_stopped = !is_disk_hung;
  }
}

void FaultInjector::start_fork_phase() {
  const std::vector<Node*> returning_site = absent_site_;
  if (absent_site_.empty() || scheduler_.draw_chance(0.7))
    absent_site_ = scheduler_.draw_chance(0.9) ? draw_site() : std::vector<Node*>();
  std::vector<Node*> present_nodes = cluster_.get_all_nodes();
  std::erase_if(present_nodes, [&](const Node* node) { return std::ranges::count(absent_site_, node) > 0; });
  for (Node* node : cluster_.get_all_nodes()) node->write_checkpoint();
  if (disk_copies_.empty() || scheduler_.draw_chance(0.15)) {
    trace_fault("copy disks");
    for (const Node* node : cluster_.get_all_nodes()) disk_copies_[node->get_id()] = node->copy_disk();
  }

  network_.heal_all_links();
  const bool is_partition = scheduler_.draw_chance(0.3);
  trace_fault(is_partition ? "isolate" : "power off", absent_site_);
  for (Node* node : absent_site_) {
    if (!is_partition) node->lose_power();
    for (const Node* other : present_nodes) cluster_.cut_links(node->get_name(), other->get_name());
  }
  // When one site returns and another leaves, the third alone links the two quorums.
  std::vector<Node*> linking_site = present_nodes;
  std::erase_if(linking_site, [&](const Node* node) { return std::ranges::count(returning_site, node) > 0; });
  const bool is_swap = !returning_site.empty() && !absent_site_.empty() && returning_site != absent_site_;
  const std::vector<Node*> restarted_nodes =
      scheduler_.draw_chance(is_swap ? 0.9 : 0.5) ? present_nodes : draw_nodes();
  trace_fault("power loss", restarted_nodes);
  for (Node* node : restarted_nodes) node->lose_power();
  if (scheduler_.draw_chance(is_swap ? 0.9 : 0.4))
    replace_site_disks(is_swap ? linking_site : draw_site(), scheduler_.draw_chance(is_swap ? 0.8 : 0.3));
  cluster_.run_for(scheduler_.draw_duration(0ms, 100ms));
  for (Node* node : present_nodes) {
    if (scheduler_.draw_chance(0.95)) node->start_process();
  }
  if (!scheduler_.draw_chance(0.15)) return;
  trace_fault("trust disk", present_nodes);
  for (Node* node : present_nodes)
    node->run_input([](Core& core) { core.run_operator_action(consensus::TrustDisk{}); });
}

void FaultInjector::replace_site_disks(const std::vector<Node*>& site, bool is_rollback) {
  for (Node* node : site) {
    if (!can_damage_disk(*node)) continue;
    trace_fault(is_rollback ? "rollback" : "wipe", {node});
    node->kill_process();
    is_rollback ? node->restore_disk(*disk_copies_.at(node->get_id()), /*is_detectable=*/false)
                : node->wipe_disk();
  }
}

// Cuts a site from all other nodes, from another site, or from one node.
void FaultInjector::cut_site_links() {
  const std::vector<Node*> site = draw_site();
  std::vector<Node*> others = cluster_.get_all_nodes();
  if (scheduler_.draw_chance(0.4))
    others = scheduler_.draw_chance(0.5) ? draw_site() : std::vector{&draw_node()};
  std::erase_if(others, [&](const Node* node) { return std::ranges::count(site, node) > 0; });
  trace_fault("cut", site);
  trace_fault("from", others);
  for (const Node* node : site) {
    for (const Node* other : others) cluster_.cut_links(node->get_name(), other->get_name());
  }
}

void FaultInjector::restart_nodes() {
  const bool damages_disks = scheduler_.draw_chance(0.5);
  const std::vector<Node*> nodes = damages_disks ? draw_site() : draw_nodes();
  trace_fault("restart", nodes);
  for (Node* node : nodes) {
    node->lose_power();
    if (damages_disks && can_damage_disk(*node)) damage_disk(*node);
  }
  for (Node* node : nodes) node->start_process();
}

void FaultInjector::repair_all() {
  trace_fault("repair all");
  network_.options = {};
  network_.heal_all_links();
  cluster_.environment.should_refuse = nullptr;
  for (Node* node : cluster_.get_all_nodes()) {
    node->conditions = {.clock_offset = node->conditions.clock_offset};
    node->resume_process();
    node->start_process();
  }
}

void FaultInjector::restart_stuck_nodes() {
  const std::vector<Node*> nodes = cluster_.get_all_nodes();
  for (Node* node : nodes) {
    const auto command = node->get_refused_command();
    if (!command) continue;
    const auto has_executed = [&](const Node* other) {
      return other->is_running() && node->get_core().get_membership().has_voter(other->get_id()) &&
             other->has_received(*command) &&
             other->get_core().get_voted_index(other->get_id()) >= command->index;
    };
    if (std::ranges::any_of(nodes, has_executed)) continue;
    trace_fault("restart", {node});
    node->kill_process();
    node->start_process();
  }
}

void FaultInjector::partition_nodes() {
  const std::vector<Node*> side = draw_nodes();
  const bool holds_messages = scheduler_.draw_chance(0.5);
  const double cut_probability = scheduler_.draw_chance(0.7) ? 1 : 0.6;
  trace_fault(cut_probability == 1 ? "partition" : "partial partition", side);
  for (const Node* other : cluster_.get_all_nodes()) {
    for (const Node* node : side) {
      if (std::ranges::count(side, other) > 0 || !scheduler_.draw_chance(cut_probability)) continue;
      network_.cut_link(node->get_id(), other->get_id(), holds_messages);
      network_.cut_link(other->get_id(), node->get_id(), holds_messages);
    }
  }
  schedule_repair([this] { heal_links(); });
}

void FaultInjector::cut_one_way() {
  const std::vector<Node*> senders = draw_nodes();
  const std::vector<Node*> receivers = draw_nodes();
  const bool holds_messages = scheduler_.draw_chance(0.5);
  trace_fault("cut from", senders);
  trace_fault("cut to", receivers);
  for (const Node* sender : senders) {
    for (const Node* receiver : receivers) {
      const NodeId from = sender->get_id();
      const NodeId to = receiver->get_id();
      network_.cut_link(from, to, holds_messages);
      schedule_repair([this, from, to] { network_.heal_link(from, to); });
    }
  }
}

void FaultInjector::heal_links() {
  trace_fault("heal");
  network_.heal_all_links();
}

void FaultInjector::crash_nodes() {
  const std::vector<Node*> nodes = draw_nodes();
  const bool loses_power = scheduler_.draw_chance(0.6);
  trace_fault(loses_power ? "power loss" : "kill", nodes);
  for (Node* node : nodes) {
    loses_power ? node->lose_power() : node->kill_process();
    schedule_repair([node] { node->start_process(); });
  }
}

void FaultInjector::start_nodes() {
  const std::vector<Node*> nodes = draw_nodes();
  trace_fault("start", nodes);
  for (Node* node : nodes) node->start_process();
}

void FaultInjector::pause_node() {
  Node& node = draw_node();
  trace_fault("pause", {&node});
  node.pause_process();
  schedule_repair([&node] { node.resume_process(); });
}

void FaultInjector::copy_disks() {
  const std::vector<Node*> nodes = draw_nodes();
  trace_fault("copy disk", nodes);
  for (const Node* node : nodes) disk_copies_[node->get_id()] = node->copy_disk();
}

void FaultInjector::damage_disks() {
  for (Node* node : draw_nodes()) {
    if (!can_damage_disk(*node)) continue;
    damage_disk(*node);
    schedule_repair([node] { node->start_process(); });
  }
}

void FaultInjector::damage_disk(Node& node) {
  node.kill_process();
  const auto& copy = disk_copies_[node.get_id()];
  if (copy != nullptr && scheduler_.draw_chance(0.7)) {
    if (scheduler_.draw_chance(0.4)) {
      trace_fault("rollback without a reboot", {&node});
      return node.roll_back_volume(*copy);
    }
    const bool is_detectable = scheduler_.draw_chance(0.2);
    trace_fault(is_detectable ? "detectable rollback" : "rollback", {&node});
    node.restore_disk(*copy, is_detectable);
  } else {
    trace_fault("wipe", {&node});
    node.wipe_disk();
  }
}

bool FaultInjector::can_damage_disk(const Node& node) {
  if (cluster_.get_time() < trust_end_) return false;
  const Environment& environment = cluster_.environment;
  const consensus::Membership founders = consensus::make_membership(environment.options.nodes);
  const consensus::Membership membership = environment.checker.get_membership().value_or(founders);
  size_t bad_disk_count = 1;
  for (const Node* other : cluster_.get_all_nodes()) {
    if (other == &node || !other->has_bad_disk() || !other->get_config().is_voter) continue;
    if (founders.find_member(other->get_id()) == nullptr && !other->has_ever_recovered()) continue;
    if (other->get_config().site != node.get_config().site) return false;
    ++bad_disk_count;
  }
  const size_t voter_count = std::ranges::count_if(membership.members, &consensus::Member::is_voter);
  return membership.spans_two_sites() || 2 * bad_disk_count < voter_count;
}

// Restarts a node while it catches up on a new disk.
void FaultInjector::replace_disk() {
  Node& node = draw_node();
  if (!can_damage_disk(node)) return;
  trace_fault("interrupted replacement", {&node});
  node.kill_process();
  node.wipe_disk();
  interrupt_catch_up(node);
}

void FaultInjector::interrupt_catch_up(Node& node) {
  node.start_process();
  const Index index{1 + scheduler_.draw_index(cluster_.get_commit_index().value + 1)};
  cluster_.run_until([&] { return !node.is_running() || node.get_core().get_flushed_index() >= index; },
                     500ms);
  node.kill_process();
  schedule_repair([&node] { node.start_process(); });
}

void FaultInjector::wipe_many_disks() {
  const std::vector<Node*> spared_site = draw_site();
  const consensus::Membership membership = *cluster_.environment.checker.get_membership();
  if (std::ranges::none_of(spared_site,
                           [&](const Node* node) { return membership.has_voter(node->get_id()); }))
    return;
  std::vector<Node*> victims = cluster_.get_all_nodes();
  std::erase_if(victims, [&](const Node* node) { return std::ranges::count(spared_site, node) > 0; });
  trace_fault("wipe most of", victims);
  for (const Node* node : victims) {
    for (const Node* other : spared_site) cluster_.cut_links(node->get_name(), other->get_name());
  }
  cluster_.commit_write(2s);
  for (Node* node : victims) {
    if (scheduler_.draw_chance(0.1)) continue;
    node->kill_process();
    node->wipe_disk();
    if (scheduler_.draw_chance(0.5)) interrupt_catch_up(*node);
  }
}

void FaultInjector::degrade_node() {
  Node& node = draw_node();
  const size_t kind = scheduler_.draw_index(5);
  trace_fault(std::array{"slow disk", "slow executor", "hung disk", "stopped executor", "unhealthy"}.at(kind),
              {&node});
  NodeConditions& conditions = node.conditions;
  if (kind == 0) conditions.max_flush_time = 300ms;
  if (kind == 1) conditions.max_execution_time = 100ms;
  if (kind == 2) conditions.is_disk_hung = true;
  if (kind == 3) conditions.is_executor_stopped = true;
  if (kind == 4) conditions.is_healthy = false;
  schedule_repair([&conditions] { conditions = {.clock_offset = conditions.clock_offset}; });
}

void FaultInjector::slow_down_replays() {
  const std::vector<Node*> nodes = draw_nodes();
  trace_fault("slow replay", nodes);
  for (Node* node : nodes) node->conditions.replay_time = scheduler_.draw_duration(0s, 5s);
}

void FaultInjector::jump_clock() {
  Node& node = draw_node();
  trace_fault("clock jump", {&node});
  node.conditions.clock_offset += scheduler_.draw_duration(-1h, 1h);
}

void FaultInjector::write_checkpoints() {
  const std::vector<Node*> nodes = draw_nodes();
  trace_fault("checkpoint", nodes);
  for (Node* node : nodes) node->write_checkpoint();
}

void FaultInjector::transfer_mastership() {
  Node* master = cluster_.find_master();
  if (master == nullptr) return;
  Node& successor = draw_node();
  trace_fault("transfer to", {&successor});
  master->run_input([id = successor.get_id()](Core& core) { core.transfer_mastership(id); });
}

void FaultInjector::shut_down_master() {
  Node* master = cluster_.find_master();
  if (master == nullptr) return;
  trace_fault("shut down", {master});
  master->run_input([](Core& core) { core.prepare_shutdown(); });
  scheduler_.schedule_after(scheduler_.draw_duration(0ms, 300ms), [this, master] {
    master->kill_process();
    schedule_repair([master] { master->start_process(); });
  });
}

void FaultInjector::change_membership() {
  Node* master = cluster_.find_master();
  const Environment& environment = cluster_.environment;
  // A node whose disk and cluster file both predate the growth beyond one site cannot know of it.
  if (master == nullptr || (environment.options.allow_single_site && !environment.updates_cluster_files))
    return;
  Node& node = draw_node();
  const consensus::Membership& membership = master->get_core().get_membership();
  const bool is_member = membership.find_member(node.get_id()) != nullptr;
  const consensus::RemoveNode removal{node.get_config().name};
  // The bad disks of one site must not become a majority of a single-site cluster.
  if (is_member && environment.options.allow_single_site &&
      !apply_change(membership, removal).spans_two_sites())
    return;
  trace_fault(is_member ? "remove" : "add", {&node});
  consensus::MembershipChange change = consensus::AddNode{node.get_config()};
  if (is_member) change = removal;
  node.start_process();
  master->run_input([change](Core& core) { core.change_membership(change); });
}

void FaultInjector::toggle_vote() {
  Node* master = cluster_.find_master();
  if (master == nullptr) return;
  Node& node = draw_node();
  const consensus::Membership& membership = master->get_core().get_membership();
  const consensus::Member* member = membership.find_member(node.get_id());
  // can_damage_disk ignores the disks of machines that were not meant to vote.
  if (member == nullptr || !node.get_config().is_voter) return;
  consensus::SetNode change{member->config};
  change.config.is_voter = !change.config.is_voter;
  if (!apply_change(membership, change).spans_two_sites()) return;
  trace_fault(change.config.is_voter ? "promote" : "demote", {&node});
  master->run_input([change](Core& core) { core.change_membership(change); });
}

// If the operator is right that no disk is bad, all promises hold.
void FaultInjector::trust_disk() {
  if (std::ranges::any_of(cluster_.get_all_nodes(), &Node::has_bad_disk)) return;
  const std::vector<Node*> nodes = draw_nodes();
  trace_fault("trust disk", nodes);
  trust_end_ = cluster_.get_time() + 2 * consensus::kOperatorPermitTimeout;
  for (Node* node : nodes)
    node->run_input([](Core& core) { core.run_operator_action(consensus::TrustDisk{}); });
}

// Some nodes refuse one of the next batches: either always, or only at times, also after a restart.
void FaultInjector::inject_divergence() {
  const std::vector<Node*> nodes = draw_nodes();
  const Index index = cluster_.get_commit_index() + 1 + scheduler_.draw_index(8);
  const double probability = scheduler_.draw_chance(0.5) ? 1 : 0.6;
  trace_fault(fmt::format("refuse index {}", index), nodes);
  cluster_.environment.should_refuse = [=, this, term = std::optional<Term>()](const Node& node,
                                                                               const Batch& batch) mutable {
    if (index < batch.first_index || index > batch.last_index) return false;
    if (!term) term = batch.term;
    return term == batch.term && std::ranges::count(nodes, &node) > 0 && scheduler_.draw_chance(probability);
  };
}

Node& FaultInjector::draw_node() {
  Node* master = cluster_.find_master();
  if (master != nullptr && scheduler_.draw_chance(0.3)) return *master;
  const std::vector<Node*> nodes = cluster_.get_all_nodes();
  return *nodes[scheduler_.draw_index(nodes.size())];
}

std::vector<Node*> FaultInjector::draw_site() {
  std::vector<Node*> nodes = cluster_.get_all_nodes();
  const std::string& site = nodes[scheduler_.draw_index(nodes.size())]->get_config().site;
  std::erase_if(nodes, [&](const Node* node) { return node->get_config().site != site; });
  return nodes;
}

std::vector<Node*> FaultInjector::draw_nodes() {
  Node& chosen = draw_node();
  const size_t kind = scheduler_.draw_index(10);
  std::vector<Node*> nodes = cluster_.get_all_nodes();
  std::erase_if(nodes, [&](const Node* node) {
    if (node == &chosen || kind == 9) return false;
    if (kind < 4) return true;
    return kind < 7 ? node->get_config().site != chosen.get_config().site : scheduler_.draw_chance(0.5);
  });
  return nodes;
}

void FaultInjector::schedule_repair(Callback<> repair) {
  const Duration max_delay = std::array<Duration, 4>{20ms, 500ms, 2s, 5s}.at(scheduler_.draw_index(4));
  scheduler_.schedule_after(scheduler_.draw_duration(0ms, max_delay), std::move(repair));
}

void FaultInjector::trace_fault(std::string_view fault, const std::vector<Node*>& nodes) {
  if (!is_tracing_) return;
  fmt::print("{}>>> {}", cluster_.describe_nodes(), fault);
  for (const Node* node : nodes) fmt::print(" {}", node->get_name());
  fmt::print("\n");
}

}  // namespace quorate::simulation
