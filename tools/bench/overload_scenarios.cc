#include <algorithm>

#include "tools/bench/scenario.h"

namespace quorate::bench {
namespace {

using enum Scenario::Requirement;

constexpr double kOverloadFactor = 3;

// These scenarios cost the generator several times as much as a burst.
void reserve_client_cpus(RunOptions& options) {
  constexpr int kClientCpuPercent = 25;
  std::optional<int>& percent = options.deployment.local.client_cpu_percent;
  percent = percent.value_or(kClientCpuPercent);
}

void configure_connections(RunOptions& options) {
  reserve_client_cpus(options);
  options.deployment.local.use_tls = true;
  options.load.write_connection_count = options.load.write_connection_count.value_or(10'000);
  options.load.max_write_depth = 1;
  // Each command has its own TLS record and system calls.
  options.load.threads_per_site = options.load.threads_per_site.value_or(2);
}

void play_connections(Run& run) {
  const Phase& burst = run.hold_phase("burst", run.get_rate(), run.get_seconds(60));
  const Phase& reconnect = run.begin_phase("reconnect", run.get_rate());
  run.get_load().reopen_connections();
  run.get_load().wait_until_connected(std::chrono::minutes(5));
  run.finish();
  expect_burst_targets(run, burst);
  run.expect_at_most("reconnect: time until all are connected", reconnect.get_window().get_seconds(), 10,
                     "s");
  run.expect_at_most("reconnect: commit p99 on established connections",
                     reconnect.statistics.sites.at(reconnect.master_site).commit_from_send.p99_ms, 50, "ms");
}

// Clients give up when a command can no longer count as goodput. Without a bound on attempts, those that
// ignore retry_after_ms would measure only how fast the generator can spin.
void configure_retry_storm(RunOptions& options) {
  reserve_client_cpus(options);
  LoadOptions& load = options.load;
  load.max_rate = kOverloadFactor * options.rate;
  load.write_connection_count = load.write_connection_count.value_or(5000);
  load.threads_per_site = load.threads_per_site.value_or(2);  // Each command is sent several times.
  load.attempt_timeout = 100 * kMillisecond;
  load.ignore_retry_after_fraction = 0.5;
  load.deadline = kSecond;
  load.max_attempt_count = 10;
}

void play_retry_storm(Run& run) {
  const double normal_rate = run.get_rate() / 3;
  const double half_seconds = run.get_seconds(20) / 2;
  const Phase& before = run.hold_phase("before", normal_rate, half_seconds);
  const Phase& early = run.hold_phase("early storm", kOverloadFactor * run.get_rate(), half_seconds);
  const Phase& late = run.hold_phase("late storm", kOverloadFactor * run.get_rate(), half_seconds);
  run.hold_transition("recovery", normal_rate, 2);
  const Phase& after = run.hold_phase("after", normal_rate, 3);
  run.finish();
  for (const Phase* storm : {&early, &late}) {
    run.expect_at_least(storm->name + ": goodput", storm->get_goodput(), 0.9 * run.get_rate(), "/s");
    expect_no_election(run, *storm);
  }
  double growth_bytes = 0;
  for (const auto& [node, usage] : late.end.nodes) {
    growth_bytes = std::max(growth_bytes, static_cast<double>(usage.resident_bytes) -
                                              static_cast<double>(late.begin.nodes.at(node).resident_bytes));
  }
  if (!late.end.nodes.empty()) {
    run.expect_at_most("late storm: growth of RSS, of the memory limit",
                       100 * growth_bytes / static_cast<double>(run.get_report().memory_limit_bytes), 10,
                       "%");
  }
  expect_headline_p99(run, after, before.get_headline_latency().p99_ms + 5);
}

// The master is killed in the middle of the storm, and stays down until the load has dropped.
void play_storm_failover(Run& run) {
  const double storm_rate = kOverloadFactor * run.get_rate();
  const double normal_rate = run.get_rate() / 3;
  const double half_seconds = run.get_seconds(20) / 2;
  run.hold_phase("storm", storm_rate, half_seconds);
  const std::string master = run.wait_for_master().name;
  run.begin_phase("kill " + master, storm_rate);
  run.get_cluster().kill_nodes(master);
  sleep_for_seconds(3);
  const Phase& storm = run.hold_phase("storm without " + master, storm_rate, half_seconds);
  run.hold_transition("recovery", normal_rate, 2);
  const Phase& after = run.hold_phase("after", normal_rate, 3);
  run.hold_transition("restart " + master, 0, 0);
  run.get_cluster().start_nodes(master);
  run.finish();
  run.expect_at_least(storm.name + ": goodput", storm.get_goodput(), 0.9 * run.get_rate(), "/s");
  expect_no_election(run, storm);
  expect_full_goodput(run, after);
}

// Clients do not retry, so the attempts are the offered load, and a refused command's latency is that of its
// refusal.
void configure_load_sweep(RunOptions& options) {
  reserve_client_cpus(options);
  options.load.max_rate = kOverloadFactor * options.rate;
  options.load.max_attempt_count = 1;
  // A few pipelines would be paused, and the excess would wait in the generator.
  options.load.write_connection_count = options.load.write_connection_count.value_or(5000);
}

void play_load_sweep(Run& run) {
  std::vector<const Phase*> overloaded;
  for (const double multiple : {0.25, 0.5, 0.75, 1.0, 1.25, 1.5, 2.0, kOverloadFactor}) {
    const double rate = multiple * run.get_rate();
    run.hold_transition("settle", rate, run.get_seconds(10) / 4);
    const Phase& step = run.hold_phase(fmt::format("{}x", multiple), rate, run.get_seconds(10));
    if (multiple > 1) overloaded.push_back(&step);
  }
  run.finish();
  for (const Phase* step : overloaded) {
    run.expect_at_least(step->name + ": goodput", step->get_goodput(), 0.9 * run.get_rate(), "/s");
    expect_no_election(run, *step);
  }
}

// As in load-sweep, clients do not retry. Like a connection pool, they give up a block that finds no free
// connection in time. The default connections fit a limit of 20,000 descriptors at 40,000 blocks a second.
void configure_block_overload(RunOptions& options) {
  constexpr double kConnectionSeconds = 0.25;
  LoadOptions& load = options.load;
  reserve_client_cpus(options);
  options.schema.writes_in_blocks = true;
  load.max_rate = kOverloadFactor * options.rate;
  load.max_attempt_count = 1;
  load.deadline = 250 * kMillisecond;
  load.write_connection_count =
      load.write_connection_count.value_or(static_cast<size_t>(options.rate * kConnectionSeconds));
  load.threads_per_site = load.threads_per_site.value_or(2);
}

void play_block_overload(Run& run) {
  run.hold_phase("1x", run.get_rate(), run.get_seconds(10));
  run.hold_transition("settle", kOverloadFactor * run.get_rate(), run.get_seconds(10) / 4);
  const Phase& overload = run.hold_phase("3x", kOverloadFactor * run.get_rate(), run.get_seconds(10));
  run.finish();
  run.expect_at_least("3x: goodput", overload.get_goodput(), 0.85 * run.get_rate(), "/s");
  expect_no_election(run, overload);
}

}  // namespace

std::vector<Scenario> get_overload_scenarios() {
  return {
      {"connections", "burst on 10,000 TLS connections, which then all reconnect", kQuorate, play_connections,
       configure_connections},
      {"retry-storm", "3 times --rate, which should be the measured peak, with 100 ms client timeouts",
       kQuorate, play_retry_storm, configure_retry_storm},
      {"storm-failover", "retry-storm, with SIGKILL of the master", kLocalQuorate, play_storm_failover,
       configure_retry_storm},
      {"load-sweep", "Steps from a quarter to 3 times --rate, which should be the measured peak", kQuorate,
       play_load_sweep, configure_load_sweep},
      {"block-overload", "blocks at --rate, which should be their measured peak, and at 3 times that",
       kQuorate, play_block_overload, configure_block_overload},
  };
}

}  // namespace quorate::bench
