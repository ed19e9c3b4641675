#include "tests/simulation/random_run.h"

#include <algorithm>

#include "consensus/timing.h"
#include "tests/simulation/fault_injector.h"

namespace quorate::simulation {
namespace {

constexpr std::array<std::string_view, 16> kLayouts{
    kSixVoters,          kSixVoters,       kSixVoters,    kSixVoters, kSixVoters, "a1 a2 an1 b1 b2 c1 c2 cn1",
    "a1 a2 a3 a4 b1 c1", "a1 a2 b1 b2 c1", "a1 a2 b1 b2", "a1 b1 c1", "a1 a2 b1", "a1 b1 c1 dn1 dn2",
    "a1 a2 a3 a4 a5",    "a1 a2 a3",       "a1 b1",       "a1 an1"};
constexpr Duration kFaultPeriod = 8s;
constexpr Duration kLivenessTimeout = 10s;
constexpr Duration kResumeTimeout = 2s;
// Without a healthy quorum, a phase still outlasts every timer of the core.
constexpr Duration kStalledPhaseDuration = consensus::kDiskTrustDelay + 1s;
constexpr uint64_t kMaxCurrentLagCount = 10;

template <typename T>
T draw_one(Scheduler& scheduler, std::initializer_list<T> values) {
  return values.begin()[scheduler.draw_index(values.size())];
}

// Adds the machines that changes of membership can bring in.
void draw_machines(Cluster& cluster) {
  Environment& environment = cluster.environment;
  const bool is_single_site = environment.options.allow_single_site;
  if (!environment.scheduler.draw_chance(is_single_site ? 0.6 : 0.3)) return;
  for (const char* name : {"b9", "d1", "bn9"}) cluster.add_machine(name);
  environment.updates_cluster_files = is_single_site || environment.scheduler.draw_chance(0.5);
  if (environment.updates_cluster_files && environment.scheduler.draw_chance(0.5)) {
    for (const NodeConfig& node : environment.options.nodes) {
      if (node.site == environment.options.nodes.back().site) cluster.add_machine(node.name + "*");
    }
  }
}

// Leaves batches, votes and reads in flight for the next fault, and close enough together to share messages.
void run_dense_load(Cluster& cluster) {
  Scheduler& scheduler = cluster.environment.scheduler;
  const std::vector<Node*> nodes = cluster.get_all_nodes();
  cluster.set_write_load(800us);
  for (size_t count = 1 + scheduler.draw_index(8); count > 0; --count) {
    cluster.run_for(2ms);
    nodes[scheduler.draw_index(nodes.size())]->submit_read();
  }
}

void run_with_faults(Cluster& cluster, FaultInjector& injector) {
  Scheduler& scheduler = cluster.environment.scheduler;
  const std::vector<Node*> nodes = cluster.get_all_nodes();
  const auto mean_fault_gap = draw_one<Duration>(scheduler, {100ms, 250ms, 600ms});
  const auto write_interval = draw_one<Duration>(scheduler, {30ms, 60ms, 300ms});
  cluster.set_write_load(write_interval);
  if (scheduler.draw_chance(0.8)) cluster.commit_write(2s);

  const TimePoint end = cluster.get_time() + kFaultPeriod;
  for (TimePoint fault_time = cluster.get_time(); cluster.get_time() < end;) {
    cluster.run_for(std::min(scheduler.draw_duration(0ms, 60ms), fault_time - cluster.get_time()));
    nodes[scheduler.draw_index(nodes.size())]->submit_read();
    if (cluster.get_time() < fault_time) continue;
    if (scheduler.draw_chance(0.2)) {
      run_dense_load(cluster);
      cluster.set_write_load(write_interval);
    }
    injector.inject_fault();
    // Faults come in bursts, so that one strikes while the cluster reacts to another.
    fault_time = cluster.get_time() +
                 scheduler.draw_duration(0ms, scheduler.draw_chance(0.4) ? 50ms : 3 * mean_fault_gap);
  }
  cluster.set_write_load(0ms);
  cluster.run_for(300ms);  // Completes any shutdown.
}

void check_liveness(Cluster& cluster, FaultInjector& injector) {
  injector.repair_all();
  const auto is_live = [&] {
    injector.restart_stuck_nodes();
    return cluster.commit_write(100ms) &&
           cluster.run_until([&, index = cluster.get_commit_index()] { return cluster.has_converged(index); },
                             500ms);
  };
  if (!cluster.run_until(is_live, kLivenessTimeout))
    throw PromiseViolation("no progress after the faults ended");

  std::vector<Node*> members;
  for (const auto& member : cluster.find_master()->get_core().get_membership().members) {
    members.push_back(cluster.environment.nodes.at(member.id));
    members.back()->submit_read();
  }
  const auto has_no_reads = [](const Node* node) { return node->get_pending_read_count() == 0; };
  if (!cluster.run_until([&] { return std::ranges::all_of(members, has_no_reads); }, kLivenessTimeout)) {
    throw PromiseViolation("a read got no answer after the faults ended");
  }
}

// Whether some quorum's voters all reach each other, are healthy and have recovered. With `must_be_current`,
// they must also have no backlog to replay. With `counts_second_recovery`, a node that recovers again counts
// as recovered.
bool has_healthy_quorum(Cluster& cluster, const consensus::Membership& membership, bool must_be_current,
                        bool counts_second_recovery = false) {
  std::vector<NodeId> candidates;
  for (const consensus::Member& member : membership.members) {
    const Node& node = *cluster.environment.nodes.at(member.id);
    const bool is_current = !node.has_role(consensus::Role::kRecovering) &&
                            node.get_applied_index() + kMaxCurrentLagCount >= cluster.get_commit_index();
    const bool has_recovered = node.has_recovered() || (counts_second_recovery && node.is_recovering_again());
    if (member.is_voter() && has_recovered && node.conditions.is_healthy && !node.conditions.is_disk_hung &&
        (is_current || !must_be_current)) {
      candidates.push_back(member.id);
    }
  }
  for (uint32_t mask = (1U << candidates.size()) - 1; mask > 0; --mask) {
    std::set<NodeId> subset;
    for (size_t index = 0; index < candidates.size(); ++index) {
      if ((mask >> index & 1) != 0) subset.insert(candidates[index]);
    }
    const auto reaches_subset = [&](NodeId id) {
      return subset.contains(id) && std::ranges::none_of(subset, [&](NodeId other) {
               return cluster.environment.network.is_cut(id, other);
             });
    };
    if (is_quorum(membership, reaches_subset)) return true;
  }
  return false;
}

// Requires progress while faults last. Sets longest_resume_time and excused_phase_count of `result`.
void run_phases(Cluster& cluster, FaultInjector& injector, size_t phase_count, RunResult& result) {
  Scheduler& scheduler = cluster.environment.scheduler;
  cluster.run_for(std::max(cluster.environment.network.get_disorder_end() - cluster.get_time(), Duration()));
  if (!cluster.commit_write(kLivenessTimeout)) throw PromiseViolation("no commit without any fault");
  const consensus::Membership membership = cluster.find_master()->get_core().get_membership();
  // Returns false if the quorum has lost a node that had to recover again.
  const auto expect_commit = [&](Duration timeout, std::string_view quorum_state) {
    if (cluster.commit_write(timeout)) return true;
    if (!has_healthy_quorum(cluster, membership, /*must_be_current=*/false) &&
        has_healthy_quorum(cluster, membership, /*must_be_current=*/false, /*counts_second_recovery=*/true)) {
      ++result.excused_phase_count;
      return false;
    }
    throw PromiseViolation(fmt::format("no commit although a connected, healthy quorum {}", quorum_state));
  };
  cluster.set_write_load(30ms);
  for (size_t phase = 0; phase < phase_count; ++phase) {
    injector.start_phase();
    if (scheduler.draw_chance(0.7)) {
      const TimePoint start = cluster.get_time();
      if (has_healthy_quorum(cluster, membership, /*must_be_current=*/true)) {
        if (expect_commit(kResumeTimeout, "is current"))
          result.longest_resume_time = std::max(result.longest_resume_time, cluster.get_time() - start);
      } else if (has_healthy_quorum(cluster, membership, /*must_be_current=*/false)) {
        expect_commit(kLivenessTimeout, "could catch up");
      } else {
        cluster.commit_write(kStalledPhaseDuration);
      }
    }
    cluster.run_for(scheduler.draw_duration(0ms, 400ms));
  }
  cluster.set_write_load(0ms);
}

}  // namespace

void draw_options(Cluster& cluster) {
  Environment& environment = cluster.environment;
  Scheduler& scheduler = environment.scheduler;
  environment.min_tick_interval = 20ms;
  environment.network.options.stall_probability = draw_one(scheduler, {0.0, 0.01, 0.05});
  environment.network.options.disorder_probability = draw_one(scheduler, {0.0, 0.0, 0.01, 0.1});

  consensus::Options& options = environment.options;
  options.trusts_disks_after_outage = scheduler.draw_chance(0.5);
  options.sends_to_each_voter = scheduler.draw_chance(0.2);
  options.shares_votes_between_sites = scheduler.draw_chance(0.4);
  options.max_unvoted_bytes = draw_one(scheduler, {kKiB, 4 * kKiB, kMiB});
  options.max_append_bytes = draw_one<size_t>(scheduler, {1, 256, kMiB});
  options.log_tail_bytes = draw_one<size_t>(scheduler, {0, kKiB, kMiB});
  options.snapshot_overhead = draw_one<Duration>(scheduler, {0ms, 100ms, 5s});
  options.min_replay_sample_count = 1;
  environment.replay_delay = draw_one<Duration>(scheduler, {0ms, 15ms});
  if (scheduler.draw_chance(0.2)) options.preferred_master_site = options.nodes.back().site;
}

void add_totals(Cluster& cluster, RunResult& result) {
  const Checker& checker = cluster.environment.checker;
  const HistoryChecker& history_checker = cluster.environment.history_checker;
  result.event_count = cluster.environment.scheduler.get_event_count();
  result.commit_count = history_checker.get_latest_commit().index.value;
  result.mastership_count = checker.get_mastership_count();
  result.dropped_command_count = checker.get_dropped_commands().size();
  result.has_forced_votes = checker.has_forced_votes();
  for (const Node* node : cluster.get_all_nodes()) result.snapshot_count += node->get_snapshot_count();
  result.optional_snapshot_count = cluster.environment.optional_snapshot_count;
  result.fork_count = history_checker.get_fork_count();
}

RunResult run_random_simulation(uint64_t seed, const RunOptions& options) {
  const std::string_view layout = kLayouts.at(seed % kLayouts.size());
  Cluster cluster(seed, layout);
  draw_options(cluster);
  draw_machines(cluster);
  FaultInjector injector(cluster, options.is_tracing);

  const Checker& checker = cluster.environment.checker;
  RunResult result;
  try {
    cluster.start_processes(layout);
    run_with_faults(cluster, injector);
    check_liveness(cluster, injector);
    run_phases(cluster, injector, options.phase_count, result);
    check_liveness(cluster, injector);
    if (cluster.environment.scheduler.draw_chance(0.3)) {
      injector.wipe_many_disks();
      injector.repair_all();
      cluster.commit_write(kStalledPhaseDuration);
    }
  } catch (const PromiseViolation& violation) {
    result.has_exceeded_fault_model =
        cluster.environment.options.trusts_disks_after_outage && checker.has_exceeded_fault_model();
    if (!result.has_exceeded_fault_model)
      result.violation = fmt::format("{}\n{}", violation.what(), cluster.describe_nodes());
  }
  add_totals(cluster, result);
  return result;
}

}  // namespace quorate::simulation
