#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "tests/simulation/cluster.h"

namespace quorate::simulation {

// Applies random faults and operations to a cluster, within the fault model: the disks that are bad at
// one time are those of one site, or a minority of a single-site cluster. Each run draws its own mix of
// faults, which reaches rare combinations more often than one fixed mix does.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, bool is_tracing);

  void inject_fault();
  // Replaces all faults by one of the links, one of the processes and one of a node's health, each optional.
  // They last until the next call, and most strike whole sites.
  void start_phase();
  // Makes at most one site unreachable, and may restart the others, one of them on old or empty disks. A
  // sequence of these phases leaves the fault model.
  void start_fork_phase();
  // Wipes disks of any site, also while others catch up, but never all. Writes may then stop for good.
  void wipe_many_disks();
  // Ends all faults, and starts every node.
  void repair_all();
  // Restarts the nodes that refuse a batch which no running member has executed. Nothing else helps.
  void restart_stuck_nodes();

 private:
  using Fault = void (FaultInjector::*)();

  void partition_nodes();
  void cut_one_way();
  void heal_links();
  void crash_nodes();
  void start_nodes();
  void pause_node();
  void copy_disks();
  void damage_disks();
  void degrade_node();
  void slow_down_replays();
  void jump_clock();
  void write_checkpoints();
  void transfer_mastership();
  void shut_down_master();
  void change_membership();
  void toggle_vote();
  void trust_disk();
  void replace_disk();
  void inject_divergence();
  void cut_site_links();
  void restart_nodes();
  void replace_site_disks(const std::vector<Node*>& site, bool is_rollback);

  // Returns one node (often the master), a site, a random subset or all nodes.
  std::vector<Node*> draw_nodes();
  std::vector<Node*> draw_site();
  Node& draw_node();
  void damage_disk(Node& node);
  // Starts `node`, and kills it once it has flushed a random part of the log.
  void interrupt_catch_up(Node& node);
  bool can_damage_disk(const Node& node);
  // Runs `repair` after a short or a long while.
  void schedule_repair(Callback<> repair);
  void trace_fault(std::string_view fault, const std::vector<Node*>& nodes = {});

  Cluster& cluster_;
  Scheduler& scheduler_;
  Network& network_;
  const bool is_tracing_;
  std::vector<Fault> faults_;  // A fault's weight is its count here.
  std::map<NodeId, std::unique_ptr<SimulatedFileSystem>> disk_copies_;
  std::vector<Node*> absent_site_;  // Of the last start_fork_phase.
  TimePoint trust_end_;             // No disk is damaged until then, since an operator has vouched for them.
};

}  // namespace quorate::simulation
