#include "tests/simulation/fork_run.h"

#include <algorithm>

#include "consensus/timing.h"
#include "tests/simulation/fault_injector.h"

namespace quorate::simulation {
namespace {

// In each, two sites can resume without the third.
constexpr std::array<std::string_view, 6> kLayouts{kSixVoters,       kSixVoters, "a1 a2 an1 b1 b2 c1 c2 cn1",
                                                   "a1 a2 b1 b2 c1", "a1 b1 c1", "a1 b1 c1 dn1"};
constexpr Duration kResumeTimeout = consensus::kDiskTrustDelay + 2s;

// Commits a few small batches, or enough large ones to let a checkpoint trim the log.
void run_load(Cluster& cluster) {
  Scheduler& scheduler = cluster.environment.scheduler;
  if (scheduler.draw_chance(0.15)) {
    // Ends the phase at any step of a recovery, an election or a first commit.
    cluster.run_until([&] { return cluster.find_master() != nullptr; },
                      scheduler.draw_duration(0ms, kResumeTimeout));
    return cluster.run_for(scheduler.draw_duration(0ms, 60ms));
  }
  if (!cluster.commit_write(kResumeTimeout)) return;
  cluster.set_write_load(10ms, scheduler.draw_chance(0.6) ? 8 * kKiB : 16);
  cluster.run_for(scheduler.draw_duration(0ms, 500ms));
  cluster.set_write_load(0ms);
  if (scheduler.draw_chance(0.5)) cluster.run_for(200ms);
}

std::vector<Node*> list_diverged_nodes(Cluster& cluster, LogPosition committed) {
  std::vector<Node*> nodes = cluster.get_all_nodes();
  std::erase_if(nodes, [&](const Node* node) {
    return !cluster.environment.history_checker.have_diverged(node->get_core().get_committed(), committed);
  });
  return nodes;
}

size_t count_trusted_recoveries(const Cluster& cluster) {
  return std::ranges::count_if(cluster.environment.checker.get_alarms(), [](const consensus::Alarm& alarm) {
    return alarm.text.find("can confirm this node's disk") != std::string::npos;
  });
}

// Does what the manual prescribes for a cluster without a quorum, mildest step first. Returns whether
// the cluster then commits.
bool resume_as_operator(Cluster& cluster) {
  // An empty non-voter has neither history, and so no alarm.
  if (std::ranges::all_of(cluster.get_all_nodes(), [](const Node* node) {
        return !node->get_config().is_voter || node->get_core().get_alarm().has_value();
      })) {
    const std::vector<Node*> abandoned_nodes =
        list_diverged_nodes(cluster, cluster.environment.history_checker.get_latest_commit());
    for (Node* node : cluster.get_all_nodes()) node->kill_process();
    cluster.run_for(kResumeTimeout);
    for (Node* node : abandoned_nodes) node->wipe_disk();
    for (Node* node : cluster.get_all_nodes()) node->start_process();
    if (cluster.commit_write(kResumeTimeout)) return true;
  }
  for (Node* node : cluster.get_all_nodes())
    node->run_input([](consensus::Core& core) { core.run_operator_action(consensus::TrustDisk{}); });
  if (cluster.commit_write(kResumeTimeout)) return true;
  const bool is_forced = std::ranges::any_of(cluster.get_all_nodes(), [](Node* node) {
    bool is_accepted = false;
    node->run_input([&](consensus::Core& core) {
      is_accepted = !core.run_operator_action(consensus::ForceQuorum{{node->get_name()}}).refusal;
    });
    return is_accepted;
  });
  return is_forced && cluster.commit_write(kResumeTimeout);
}

// Starts all nodes, and checks which of them serve and which have an alarm.
void check_outcome(Cluster& cluster, FaultInjector& injector, RunResult& result) {
  const HistoryChecker& checker = cluster.environment.history_checker;
  // A node that sees only one history may join it, so let it finish.
  if (checker.get_fork_count() > 0) cluster.run_for(2s);
  injector.repair_all();
  const LogPosition latest_commit = checker.get_latest_commit();
  const std::vector<Node*> outdated_nodes = list_diverged_nodes(cluster, latest_commit);
  const auto is_current = [&](NodeId id) {
    return std::ranges::count(outdated_nodes, id, &Node::get_id) == 0;
  };
  // The latest history must prevail if a node that knows it is left, and the other histories block no quorum.
  bool must_prevail =
      is_quorum(consensus::make_membership(cluster.environment.options.nodes), is_current) &&
      std::ranges::none_of(cluster.get_all_nodes(), [](const Node* node) { return node->had_alarm(); }) &&
      std::ranges::any_of(cluster.get_all_nodes(), [&](const Node* node) {
        const LogPosition committed = node->get_core().get_committed();
        return node->get_config().is_voter && committed.term == latest_commit.term;
      });
  const size_t fork_count = checker.get_fork_count();
  const size_t trust_count = count_trusted_recoveries(cluster);
  cluster.commit_write(kResumeTimeout);
  if (checker.get_fork_count() > 0) cluster.run_for(2 * consensus::kRemoteNonVoterPingInterval);
  const bool has_committed = cluster.commit_write(kResumeTimeout);
  const LogPosition committed = checker.get_latest_commit();
  // A resumption may have been under way, or nodes may have chosen one of two histories by trust.
  must_prevail &= checker.get_fork_count() == fork_count &&
                  (fork_count == 0 || count_trusted_recoveries(cluster) == trust_count);
  if (must_prevail && checker.have_diverged(latest_commit, committed))
    throw PromiseViolation("the cluster has returned to an abandoned history");
  for (const Node* node : cluster.get_all_nodes()) {
    const consensus::Core& core = node->get_core();
    const bool has_diverged = checker.have_diverged(core.get_committed(), committed);
    result.alarm_count += core.get_alarm() ? 1 : 0;
    if (has_committed && has_diverged && (!core.get_alarm() || core.can_serve_reads()))
      throw PromiseViolation(node->get_name() + ": holds commits that the cluster lacks, without an alarm");
    if (core.get_alarm() && !has_diverged && (must_prevail || checker.get_fork_count() == 0))
      throw PromiseViolation(node->get_name() + ": has an alarm, although it has the cluster's history");
  }
  if (must_prevail && !has_committed) throw PromiseViolation("no progress after the faults ended");
  if (!has_committed && !resume_as_operator(cluster))
    throw PromiseViolation("no progress after trust-disk and force-quorum");
}

// Cuts one site off, and forces a quorum on one of its nodes, whatever its log. The others may go on
// meanwhile.
void check_forced_quorum(Cluster& cluster, FaultInjector& injector) {
  Scheduler& scheduler = cluster.environment.scheduler;
  const std::vector<Node*> nodes = cluster.get_all_nodes();
  Node& survivor = *nodes[scheduler.draw_index(nodes.size())];
  injector.repair_all();
  consensus::ForceQuorum action;
  for (const Node* node : nodes) {
    if (node->get_config().site == survivor.get_config().site)
      action.survivor_names.push_back(node->get_name());
  }
  const std::string survivor_names = fmt::to_string(fmt::join(action.survivor_names, " "));
  for (const Node* node : nodes) {
    if (node->get_config().site != survivor.get_config().site)
      cluster.cut_links(node->get_name(), survivor_names);
  }
  if (scheduler.draw_chance(0.5)) cluster.set_write_load(50ms);
  cluster.run_for(2 * consensus::kMasterSilenceTimeout);
  bool is_refused = false;
  survivor.run_input(
      [&](consensus::Core& core) { is_refused = core.run_operator_action(action).refusal.has_value(); });
  if (is_refused) return;

  cluster.run_for(scheduler.draw_duration(0ms, scheduler.draw_chance(0.5) ? 2ms : 2s));
  cluster.environment.network.heal_all_links();
  cluster.set_write_load(50ms);
  cluster.run_for(4 * consensus::kRemoteNonVoterPingInterval);
  const LogPosition committed = survivor.get_core().get_committed();
  cluster.run_for(1s);
  if (survivor.get_core().get_committed() == committed)
    throw PromiseViolation("the forced quorum does not commit");
  for (const Node* node : nodes) {
    const consensus::Core& core = node->get_core();
    const bool is_survivor = std::ranges::count(action.survivor_names, node->get_name()) > 0;
    const bool has_diverged =
        cluster.environment.history_checker.have_diverged(core.get_committed(), committed);
    if (is_survivor && !has_diverged ? !core.can_serve_reads() && !core.get_alarm() : core.can_serve_reads())
      throw PromiseViolation(node->get_name() +
                             (is_survivor && !has_diverged ? ": has not rejoined" : ": still serves"));
    if (has_diverged && !core.get_alarm())
      throw PromiseViolation(node->get_name() +
                             ": holds commits that the forced quorum lacks, without an alarm");
  }
}

}  // namespace

RunResult run_fork_simulation(uint64_t seed, const RunOptions& options) {
  const std::string_view layout = kLayouts.at(seed % kLayouts.size());
  Cluster cluster(seed, layout);
  draw_options(cluster);
  cluster.environment.options.trusts_disks_after_outage = true;
  for (Node* node : cluster.get_all_nodes()) node->is_checked = false;
  FaultInjector injector(cluster, options.is_tracing);

  RunResult result;
  try {
    cluster.start_processes(layout);
    cluster.commit_write(kResumeTimeout);
    for (size_t count = 1 + cluster.environment.scheduler.draw_index(options.phase_count); count > 0;
         --count) {
      injector.start_fork_phase();
      run_load(cluster);
    }
    if (cluster.environment.scheduler.draw_chance(0.15)) {
      check_forced_quorum(cluster, injector);
    } else {
      check_outcome(cluster, injector, result);
    }
  } catch (const PromiseViolation& violation) {
    result.violation = fmt::format("{}\n{}", violation.what(), cluster.describe_nodes());
  }
  add_totals(cluster, result);
  return result;
}

}  // namespace quorate::simulation
