#include "tests/simulation/outage_run.h"

#include <algorithm>

#include "consensus/survivors.h"
#include "consensus/timing.h"
#include "tests/simulation/cluster.h"

namespace quorate::simulation {
namespace {

using consensus::Core;

constexpr std::array<std::string_view, 5> kLayouts{kSixVoters, kSixVoters, "a1 a2 an1 b1 b2 c1 c2 cn1",
                                                   "a1 a2 b1 b2 c1", "a1 b1 c1"};
constexpr Duration kMaxReplayTime = 10s;
constexpr Duration kResumeTimeout = 40s;
constexpr Duration kOperatorInterval = 200ms;

class OutageRun {
 public:
  OutageRun(Cluster& cluster, bool is_tracing)
      : cluster_(cluster),
        scheduler_(cluster.environment.scheduler),
        nodes_(cluster.get_all_nodes()),
        is_tracing_(is_tracing) {}

  void run_scenario() {
    commit_with_lagging_site();
    const LogPosition expected = cause_outage();
    resume_cluster();
    const LogPosition committed = cluster_.find_master()->get_core().get_committed();
    if (committed.index < expected.index ||
        cluster_.environment.history_checker.have_diverged(expected, committed)) {
      throw PromiseViolation(
          fmt::format("the cluster resumed without index {}, which a started node held", expected.index));
    }
    if (survivor_names_.empty()) return;
    disturb_forced_quorum();
    check_return_of_removed_nodes();
  }

 private:
  bool is_survivor(const Node& node) const {
    return std::ranges::count(survivor_names_, node.get_name()) > 0;
  }
  char draw_site() { return static_cast<char>('a' + scheduler_.draw_index(3)); }
  static bool is_in_site(const Node& node, char site) { return node.get_config().site.front() == site; }

  void trace_step(std::string_view step) {
    if (is_tracing_) fmt::print("{}>>> {}\n", cluster_.describe_nodes(), step);
  }

  void run_load() {
    cluster_.commit_write(5s);
    cluster_.set_write_load(10ms, scheduler_.draw_chance(0.7) ? 8 * kKiB : 16);
    cluster_.run_for(scheduler_.draw_duration(0ms, 500ms));
    cluster_.set_write_load(0ms);
    for (Node* node : nodes_) {
      if (scheduler_.draw_chance(0.2)) node->write_checkpoint();
    }
  }

  void start_after_replay(Node& node, double slow_probability) {
    node.conditions.replay_time =
        scheduler_.draw_chance(slow_probability) ? scheduler_.draw_duration(0s, kMaxReplayTime) : 0s;
    node.start_process();
  }

  void commit_with_lagging_site() {
    for (Node* node : nodes_) node->start_process();
    run_load();
    cluster_.run_for(scheduler_.draw_duration(0ms, 500ms));
    for (const Node* node : nodes_) disk_copies_.push_back(node->copy_disk());
    const char site = draw_site();
    const double probability = scheduler_.draw_chance(0.5) ? 1 : 0.5;
    for (Node* node : nodes_) {
      if (is_in_site(*node, site) && scheduler_.draw_chance(probability)) node->kill_process();
    }
    run_load();
  }

  // Returns the last commit on the disk of a started node.
  LogPosition cause_outage() {
    enum Fate : uint8_t { kRestarted, kAbsent, kPaused, kRolledBack, kWiped };
    std::array<Fate, 3> fates{};
    const char spared_site = draw_site();
    for (Fate& fate : fates) fate = static_cast<Fate>(scheduler_.draw_index(kWiped + 1));
    if (scheduler_.draw_chance(0.4)) fates.fill(fates.front());
    fates.at(spared_site - 'a') = kRestarted;
    // Two sites of old copies can confirm each other.
    if (std::ranges::count(fates, kRolledBack) > 1) *std::ranges::find(fates, kRolledBack) = kRestarted;
    trace_step(fmt::format("outage with the fates {}, {} and {}", +fates[0], +fates[1], +fates[2]));

    std::vector<Node*> started_nodes;
    std::vector<Node*> intact_nodes;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      Node& node = *nodes_[index];
      const Fate fate = fates.at(node.get_config().site.front() - 'a');
      if (fate == kPaused && node.is_running()) {
        node.pause_process();
        cluster_.isolate_nodes(node.get_name());
        continue;
      }
      scheduler_.draw_chance(0.5) ? node.lose_power() : node.kill_process();
      if (fate == kRolledBack) node.roll_back_volume(*disk_copies_[index]);
      if (fate == kWiped) node.wipe_disk();
      if (fate == kRestarted) intact_nodes.push_back(&node);
      if (fate != kAbsent && fate != kPaused) started_nodes.push_back(&node);
    }
    const LogPosition expected = cluster_.environment.history_checker.find_last_commit([&](LogPosition end) {
      return std::ranges::any_of(intact_nodes, [&](const Node* node) { return node->has_flushed(end); });
    });
    cluster_.run_for(
        std::max<Duration>(cluster_.environment.network.get_disorder_end() - cluster_.get_time(), 1s));
    cluster_.environment.network.options.disorder_probability = 0;
    if (scheduler_.draw_chance(0.5)) cluster_.environment.network.options.site_bytes_per_second = 500e3;
    const double slow_probability = scheduler_.draw_chance(0.6) ? 0.5 : 0;
    for (Node* node : started_nodes) start_after_replay(*node, slow_probability);
    return expected;
  }

  bool is_reachable(const Node& node) const { return node.is_running() && !node.is_paused(); }

  consensus::OperatorReply run_action(Node& node, const consensus::OperatorAction& action) {
    consensus::OperatorReply reply;
    node.run_input([&](Core& core) { reply = core.run_operator_action(action); });
    return reply;
  }

  // Whether a reachable master has committed in its own term.
  bool has_resumed() {
    const Node* master = cluster_.find_master();
    return master != nullptr && is_reachable(*master) &&
           master->get_core().get_committed().term == master->get_core().get_term();
  }

  void resume_cluster() {
    const TimePoint deadline = cluster_.get_time() + kResumeTimeout;
    for (Duration timeout = scheduler_.draw_duration(1s, 12s);
         !cluster_.run_until([&] { return has_resumed(); }, timeout); timeout = kOperatorInterval) {
      if (cluster_.get_time() > deadline)
        throw PromiseViolation("no progress after trust-disk and force-quorum");
      if (!permit_ && survivor_names_.empty()) start_command();
      for (Node* node : nodes_) {
        if (permit_ && is_reachable(*node)) run_action(*node, *permit_);
      }
    }
  }

  void start_command() {
    consensus::OperatorReplies replies;
    for (Node* node : nodes_) {
      if (is_reachable(*node)) replies[node->get_name()] = run_action(*node, consensus::InspectNode{});
    }
    if (std::ranges::all_of(replies,
                            [](const auto& entry) { return entry.second.state.log.end == LogPosition(); }))
      return;
    const consensus::Survivors survivors(replies);
    if (!survivors.form_quorum()) {
      trace_step("force-quorum on " + survivors.best_name);
      if (!run_action(cluster_.get_node(survivors.best_name), consensus::ForceQuorum{survivors.names})
               .refusal)
        survivor_names_ = survivors.names;
      return;
    }
    trace_step("trust-disk with the log of " + survivors.best_name);
    permit_ = consensus::TrustDisk{survivors.best->log};
    // A node that is cut off before it has answered counts as absent.
    if (std::ranges::none_of(nodes_, &Node::is_replaying)) schedule_cut(draw_site());
  }

  void schedule_cut(char site) {
    const Duration delay = scheduler_.draw_duration(0ms, 600ms);
    const Duration duration = scheduler_.draw_duration(0s, 5s);
    Network& network = cluster_.environment.network;
    for (const Node* node : nodes_) {
      for (const Node* other : nodes_) {
        const NodeId from = node->get_id();
        const NodeId to = other->get_id();
        if (is_in_site(*node, site) == is_in_site(*other, site) || network.is_cut(from, to)) continue;
        scheduler_.schedule_after(delay, [=, &network] { network.cut_link(from, to); });
        scheduler_.schedule_after(delay + duration, [=, &network] { network.heal_link(from, to); });
      }
    }
  }

  // May add a node and make it the master, and may restart the survivors.
  void disturb_forced_quorum() {
    cluster_.run_until([&] { return cluster_.has_converged(Index()); }, 10s);
    if (scheduler_.draw_chance(0.7)) {
      trace_step("add d1");
      Node& addition = cluster_.add_machine("d1");
      addition.is_checked = false;
      addition.start_process();
      cluster_.run_until(
          [&] {
            if (Node* master = cluster_.find_master(); master != nullptr && is_reachable(*master)) {
              master->run_input([&](Core& core) {
                if (core.get_membership().find_member(addition.get_id()) == nullptr) {
                  core.change_membership(consensus::AddNode{addition.get_config()});
                } else {
                  core.transfer_mastership(addition.get_id());
                }
              });
            }
            return addition.has_role(consensus::Role::kMaster);
          },
          scheduler_.draw_duration(0s, 5s));
    }
    if (scheduler_.draw_chance(0.6)) return;
    trace_step("restart the survivors");
    cluster_.run_for(500ms);
    for (Node* node : nodes_) {
      if (!is_survivor(*node)) continue;
      node->kill_process();
      start_after_replay(*node, /*slow_probability=*/0.8);
    }
  }

  void check_return_of_removed_nodes() {
    trace_step("the removed nodes return");
    cluster_.environment.network.heal_all_links();
    for (Node* node : nodes_) {
      if (is_survivor(*node)) continue;
      node->resume_process();
      node->conditions.replay_time = 0s;
      node->start_process();
    }
    cluster_.run_for(2 * consensus::kRemoteNonVoterPingInterval);
    const auto find_serving_node = [&] {
      return std::ranges::find_if(nodes_, [&](const Node* node) {
        return !is_survivor(*node) && node->is_running() && node->get_core().can_serve_reads();
      });
    };
    if (cluster_.run_until([&] { return find_serving_node() != nodes_.end(); }, 2s))
      throw PromiseViolation((*find_serving_node())->get_name() +
                             ": serves, although it reaches the survivors");
  }

  Cluster& cluster_;
  Scheduler& scheduler_;
  const std::vector<Node*> nodes_;  // Of the first cluster file.
  const bool is_tracing_;
  std::vector<std::unique_ptr<SimulatedFileSystem>> disk_copies_;  // Of `nodes_`.
  std::optional<consensus::TrustDisk> permit_;
  std::vector<std::string> survivor_names_;  // Empty unless a quorum was forced.
};

}  // namespace

RunResult run_outage_simulation(uint64_t seed, const RunOptions& options) {
  Cluster cluster(seed, kLayouts.at(seed % kLayouts.size()));
  draw_options(cluster);
  for (Node* node : cluster.get_all_nodes()) node->is_checked = false;
  RunResult result;
  try {
    OutageRun(cluster, options.is_tracing).run_scenario();
  } catch (const PromiseViolation& violation) {
    result.violation = fmt::format("{}\n{}", violation.what(), cluster.describe_nodes());
  }
  add_totals(cluster, result);
  return result;
}

}  // namespace quorate::simulation
