#include "tests/simulation/random_run.h"

#include <algorithm>

#include "tests/simulation/fault_injector.h"

namespace quorate::simulation {
namespace {

constexpr std::array<std::string_view, 16> kLayouts{
    kSixVoters,          kSixVoters,       kSixVoters,    kSixVoters, kSixVoters, "a1 a2 an1 b1 b2 c1 c2 cn1",
    "a1 a2 a3 a4 b1 c1", "a1 a2 b1 b2 c1", "a1 a2 b1 b2", "a1 b1 c1", "a1 a2 b1", "a1 b1 c1 dn1 dn2",
    "a1 a2 a3 a4 a5",    "a1 a2 a3",       "a1 b1",       "a1 an1"};
constexpr Duration kFaultPeriod = 8s;
constexpr Duration kLivenessTimeout = 10s;

template <typename T>
T draw_one(Scheduler& scheduler, std::initializer_list<T> values) {
  return values.begin()[scheduler.draw_index(values.size())];
}

void draw_options(Cluster& cluster) {
  Environment& environment = cluster.environment;
  Scheduler& scheduler = environment.scheduler;
  environment.min_tick_interval = 20ms;
  environment.network.options.stall_probability = draw_one(scheduler, {0.0, 0.01, 0.05});
  environment.network.options.disorder_probability = draw_one(scheduler, {0.0, 0.0, 0.01, 0.1});

  consensus::Options& options = environment.options;
  options.sends_to_each_voter = scheduler.draw_chance(0.2);
  options.max_unvoted_bytes = draw_one(scheduler, {kKiB, 4 * kKiB, kMiB});
  options.max_append_bytes = draw_one<size_t>(scheduler, {1, 256, kMiB});
  options.log_tail_bytes = draw_one<size_t>(scheduler, {0, kKiB, kMiB});
  options.snapshot_overhead = draw_one<Duration>(scheduler, {0ms, 100ms, 5s});
  options.min_replay_sample_count = 1;
  environment.replay_delay = draw_one<Duration>(scheduler, {0ms, 15ms});
  if (scheduler.draw_chance(0.2)) options.preferred_master_site = options.nodes.back().site;
}

void run_with_faults(Cluster& cluster, FaultInjector& injector) {
  Scheduler& scheduler = cluster.environment.scheduler;
  const std::vector<Node*> nodes = cluster.get_all_nodes();
  const auto mean_fault_gap = draw_one<Duration>(scheduler, {100ms, 250ms, 600ms});
  cluster.set_write_load(draw_one<Duration>(scheduler, {30ms, 60ms, 300ms}));
  if (scheduler.draw_chance(0.8)) cluster.commit_write(2s);

  const TimePoint end = cluster.get_time() + kFaultPeriod;
  for (TimePoint fault_time = cluster.get_time(); cluster.get_time() < end;) {
    cluster.run_for(std::min(scheduler.draw_duration(0ms, 60ms), fault_time - cluster.get_time()));
    nodes[scheduler.draw_index(nodes.size())]->submit_read();
    if (cluster.get_time() < fault_time) continue;
    injector.inject_fault();
    // Faults come in bursts, so that one strikes while the cluster reacts to another.
    fault_time += scheduler.draw_duration(0ms, scheduler.draw_chance(0.4) ? 50ms : 3 * mean_fault_gap);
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

}  // namespace

RunResult run_random_simulation(uint64_t seed, bool is_tracing) {
  const std::string_view layout = kLayouts.at(seed % kLayouts.size());
  Cluster cluster(seed, layout);
  draw_options(cluster);
  if (!cluster.environment.options.allow_single_site && cluster.environment.scheduler.draw_chance(0.3)) {
    for (const char* name : {"b9", "d1", "bn9"}) cluster.add_machine(name);
  }
  FaultInjector injector(cluster, is_tracing);

  RunResult result;
  try {
    cluster.start_processes(layout);
    run_with_faults(cluster, injector);
    check_liveness(cluster, injector);
  } catch (const PromiseViolation& violation) {
    result.violation = fmt::format("{}\n{}", violation.what(), cluster.describe_nodes());
  } catch (const FaultModelExceeded&) {
    result.has_exceeded_fault_model = true;
  }
  const Checker& checker = cluster.environment.checker;
  result.event_count = cluster.environment.scheduler.get_event_count();
  result.commit_count = checker.get_commit_index().value;
  result.mastership_count = checker.get_mastership_count();
  result.dropped_command_count = checker.get_dropped_commands().size();
  result.has_forced_votes = checker.has_forced_votes();
  for (const Node* node : cluster.get_all_nodes()) result.snapshot_count += node->get_snapshot_count();
  result.optional_snapshot_count = cluster.environment.optional_snapshot_count;
  return result;
}

}  // namespace quorate::simulation
