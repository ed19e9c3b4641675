#include <absl/functional/function_ref.h>

#include <algorithm>

#include "tools/bench/computed/throttled_file.h"
#include "tools/bench/cpu_limit.h"
#include "tools/bench/scenario.h"
#include "tools/bench/slow_disk.h"

namespace quorate::bench {
namespace {

using enum Scenario::Requirement;

constexpr double kSteadySeconds = 5;
constexpr double kOutageSeconds = 20;
constexpr double kSlowDisksSeconds = 20;
constexpr double kSlowDisksBacklogSeconds = 3;
constexpr double kQuietRate = 2000;
constexpr auto kSlowFlushDelay = std::chrono::milliseconds(250);

double get_longest_gap_ms(const Phase& phase, const std::string& excluded_site = "") {
  double longest_ms = 0;
  for (const auto& [site, gap_ms] : phase.longest_gaps_ms) {
    if (site != excluded_site) longest_ms = std::max(longest_ms, gap_ms);
  }
  return longest_ms;
}

struct SiteLoss {
  std::string site;
  const Phase* outage;     // The first 3 seconds.
  const Phase* recovered;  // The rest of the time without the site.
};

using ClusterAction = void (dev::LocalCluster::*)(const std::string&);

SiteLoss lose_master_site(Run& run, ClusterAction fault, double recovered_seconds) {
  const std::string site = run.wait_for_master().site;
  const Phase& outage = run.begin_phase("lose site " + site, run.get_rate());
  (run.get_cluster().*fault)(site);
  sleep_for_seconds(3);
  return {site, &outage, &run.hold_phase("without site " + site, run.get_rate(), recovered_seconds)};
}

// The lost site's clients first have to notice that their nodes are gone, so the targets cover the others.
void expect_site_loss_targets(Run& run, const std::vector<SiteLoss>& trials) {
  double worst_gap_ms = 0;
  double worst_excess_ms = 0;
  for (const SiteLoss& trial : trials) {
    worst_gap_ms = std::max(worst_gap_ms, get_longest_gap_ms(*trial.outage, trial.site));
    const Phase& recovered = *trial.recovered;
    for (const auto& [site, statistics] : recovered.statistics.sites) {
      const double floor_ms = recovered.floors_ms.empty() ? 0 : recovered.floors_ms.at(site);
      if (site != trial.site)
        worst_excess_ms = std::max(worst_excess_ms, statistics.commit.p99_ms - floor_ms);
    }
  }
  run.expect_at_most("site loss: longest gap in the other sites", worst_gap_ms, 1000, "ms");
  run.expect_at_most("site loss: their p99 above the floor after 3 s", worst_excess_ms, 10, "ms");
}

void play_site_loss(Run& run) {
  std::vector<SiteLoss> trials;
  for (size_t trial = 0; trial < run.get_options().trial_count; ++trial) {
    run.hold_transition("steady", run.get_rate(), kSteadySeconds);
    trials.push_back(lose_master_site(run, &dev::LocalCluster::isolate_nodes, run.get_seconds(2)));
    run.hold_transition("heal", run.get_rate(), 0);
    run.get_cluster().heal_links();
    wait_for_catch_up(run, "all");
  }
  run.finish();
  expect_site_loss_targets(run, trials);
}

void play_demo(Run& run) {
  const Phase& burst = run.hold_phase("burst", run.get_rate(), run.get_seconds(20));
  const SiteLoss loss = lose_master_site(run, &dev::LocalCluster::kill_nodes, run.get_seconds(20) / 2);
  run.begin_phase("restart site " + loss.site, run.get_rate());
  run.get_cluster().start_nodes(loss.site);
  sleep_for_seconds(run.get_seconds(20) / 2);
  run.finish();
  expect_burst_targets(run, burst);
  expect_site_loss_targets(run, {loss});
}

void play_node_loss(Run& run) {
  using NodeAction = std::function<void(const std::string&)>;
  dev::LocalCluster& cluster = run.get_cluster();
  std::vector<const Phase*> phases;
  const auto hold_fault = [&](const char* name, const NodeAction& inject, const NodeAction& repair) {
    run.hold_transition("steady", run.get_rate(), kSteadySeconds);
    const std::string node = find_near_follower(run).name;
    phases.push_back(&run.begin_phase(fmt::format("{} {}", name, node), run.get_rate()));
    inject(node);
    sleep_for_seconds(run.get_seconds(15));
    run.hold_transition("restore " + node, run.get_rate(), 0);
    repair(node);
    wait_for_catch_up(run, node);
  };
  hold_fault("kill", std::bind_front(&dev::LocalCluster::kill_nodes, &cluster),
             std::bind_front(&dev::LocalCluster::start_nodes, &cluster));
  hold_fault("pause", std::bind_front(&dev::LocalCluster::pause_nodes, &cluster),
             std::bind_front(&dev::LocalCluster::resume_nodes, &cluster));
  std::optional<SlowDisk> slow_disk;
  hold_fault(
      "slow disk",
      [&](const std::string& node) {
        slow_disk.emplace(cluster.get_process_id(node).value(), kSlowFlushDelay);
      },
      [&](const std::string&) { slow_disk.reset(); });
  run.finish();
  for (const Phase* phase : phases) {
    run.expect_at_most(phase->name + ": longest gap", get_longest_gap_ms(*phase), 100, "ms");
    expect_headline_p99(run, *phase, 50);
  }
}

void play_rolling_restart(Run& run) {
  run.hold_transition("steady", run.get_rate(), kSteadySeconds);
  std::vector<const Phase*> phases;
  for (const NodeConfig& node : run.get_topology().config.nodes) {
    phases.push_back(&run.begin_phase("restart " + node.name, run.get_rate()));
    run.get_cluster().restart_nodes(node.name);
    wait_for_catch_up(run, node.name);
    sleep_for_seconds(run.get_seconds(3));
  }
  run.finish();
  for (const Phase* phase : phases)
    run.expect_at_most(phase->name + ": longest gap", get_longest_gap_ms(*phase), 200, "ms");
}

void play_crash_all(Run& run) {
  run.hold_phase("before", run.get_rate(), run.get_seconds(10));
  run.begin_phase("crash", run.get_rate());
  run.get_cluster().kill_nodes("all");
  run.get_cluster().start_nodes("all");
  wait_for_catch_up(run, "all");
  run.hold_phase("after", run.get_rate(), run.get_seconds(10));
  run.finish();
}

void configure_outage(RunOptions& options) {
  options.seconds = options.seconds.value_or(kOutageSeconds);
  options.further_seconds = *options.seconds + 30;
  options.preload_method = options.preload_method.value_or(PreloadMethod::kComputed);
  options.load.deadline = 60 * kSecond;
}

// Polls the counters until `is_done` accepts their growth in one interval, or the clients' deadline has
// passed.
void wait_for_replies(Run& run, double interval_seconds, absl::FunctionRef<bool(const Counters&)> is_done) {
  const TimePoint deadline = Clock::now() + std::chrono::microseconds(run.get_options().load.deadline);
  for (Counters previous = run.get_load().get_progress().counters; Clock::now() < deadline;) {
    sleep_for_seconds(interval_seconds);
    Counters growth = run.get_load().get_progress().counters;
    growth.accumulate(std::exchange(previous, growth), -1);
    if (is_done(growth)) return;
  }
}

void play_outage(Run& run) {
  const double seconds = run.get_seconds(kOutageSeconds);
  run.hold_phase("before", run.get_rate(), seconds);
  const std::string master_site = run.wait_for_master().site;
  // With fewer than three sites, the others would have no majority.
  const bool loses_site = run.get_options().deployment.local.sites.size() >= 3;
  run.begin_phase("down", run.get_rate());
  run.get_cluster().kill_nodes("all");
  sleep_for_seconds(seconds / 2);

  const Phase& restart = run.begin_phase("restart", run.get_rate());
  for (const NodeConfig& node : run.get_topology().config.nodes) {
    if (!loses_site || node.site != master_site) run.get_cluster().start_nodes(node.name);
  }
  wait_for_replies(run, 0.02, [](const Counters& growth) { return growth.acknowledged_count > 0; });
  const Phase& backlog = run.begin_phase("backlog", run.get_rate());
  wait_for_replies(run, 0.5,
                   [](const Counters& growth) { return 2 * growth.late_count < growth.acknowledged_count; });
  run.hold_phase("after", run.get_rate(), seconds / 4);
  run.hold_transition("site returns", std::min(run.get_rate(), kQuietRate), 0);
  if (loses_site) run.get_cluster().start_nodes(master_site);
  wait_for_catch_up(run, "all");
  run.finish();

  size_t abandoned_count = 0;
  for (const Phase& phase : run.get_report().phases) abandoned_count += phase.statistics.abandoned_count;
  run.expect_at_most("outage: from the start to the first commit", restart.get_window().get_seconds(), 5,
                     "s");
  run.expect_at_least("outage: commits during the backlog",
                      backlog.to_rate(static_cast<double>(backlog.counters.acknowledged_count)),
                      1.8 * run.get_rate(), "/s");
  run.expect_at_most("outage: abandoned commands", static_cast<double>(abandoned_count), 0, "");
}

void configure_slow_disks(RunOptions& options) {
  options.seconds = options.seconds.value_or(kSlowDisksSeconds);
  options.further_seconds = *options.seconds + 20;
  options.preload_method = options.preload_method.value_or(PreloadMethod::kComputed);
  if (options.preload_method != PreloadMethod::kComputed)
    options.deployment.local.serve_arguments.emplace_back("--computed-files");  // For send_disk_limit.
}

void play_slow_disks(Run& run) {
  constexpr int kOperationsPerSecond = 100;
  constexpr auto kMoveTimeout = std::chrono::seconds(20);
  if (run.get_options().deployment.local.sites.size() < 3)
    throw std::runtime_error("scenario slow-disks needs a --layout with three sites or more");
  const double seconds = run.get_seconds(kSlowDisksSeconds);
  run.hold_phase("before", run.get_rate(), seconds / 2);
  const std::string site = run.wait_for_master().site;
  const auto limit_disks = [&](int operations_per_second) {
    for (const std::string& node : run.get_cluster().get_node_names(site))
      send_disk_limit(run.get_cluster().get_process_id(node).value(), operations_per_second);
  };
  const Phase& move = run.begin_phase("slow disks in " + site, run.get_rate());
  limit_disks(kOperationsPerSecond);
  for (const TimePoint deadline = Clock::now() + kMoveTimeout;
       run.wait_for_master().site == site && Clock::now() < deadline;)
    sleep_for_seconds(0.02);
  run.begin_phase("backlog", run.get_rate());
  sleep_for_seconds(kSlowDisksBacklogSeconds);
  const Phase& moved = run.hold_phase("master moved", run.get_rate(), seconds);
  run.hold_transition("restore disks", std::min(run.get_rate(), kQuietRate), 0);
  limit_disks(0);
  wait_for_catch_up(run, "all");
  run.finish();
  run.expect_at_most("slow disks: until the master has left their site", move.get_window().get_seconds(), 3,
                     "s");
  expect_headline_p99(run, moved, 60);
}

// Holds a rate that the nodes sustain, until they no longer answer late.
Phase& drain_backlog(Run& run) {
  Phase& phase = run.begin_phase("backlog", std::min(run.get_rate() / 10, kQuietRate));
  const TimePoint deadline = Clock::now() + std::chrono::microseconds(run.get_options().load.deadline);
  while (static_cast<double>(run.get_load().get_progress().unfinished_count) > phase.rate / 2 &&
         Clock::now() < deadline)
    sleep_for_seconds(0.05);
  return phase;
}

double count_acknowledgements(Run& run) {
  return static_cast<double>(run.get_load().get_progress().counters.acknowledged_count);
}

// Adjusts `limit` until the nodes commit about `expected_rate` under a slight overload. Returns that rate.
double calibrate_cpu_limit(Run& run, CpuLimit& limit, double expected_rate, double step_seconds) {
  constexpr int kMaxStepCount = 5;
  constexpr double kOverloadFactor = 1.2;
  constexpr double kTolerance = 0.08;
  for (int step_count = 1;; ++step_count) {
    run.hold_transition(fmt::format("calibrate {:.2f}", limit.get_cores()), kOverloadFactor * expected_rate,
                        step_seconds / 3);
    const double initial_count = count_acknowledgements(run);
    sleep_for_seconds(step_seconds);
    const double rate = (count_acknowledgements(run) - initial_count) / step_seconds;
    drain_backlog(run).is_printed = false;
    if (std::abs(rate / expected_rate - 1) < kTolerance || step_count == kMaxStepCount) return rate;
    limit.set_cores(limit.get_cores() * std::clamp(expected_rate / rate, 0.7, 1.4));
  }
}

void play_half_cpu(Run& run) {
  const double expected_peak = run.get_rate() * 25 / 40;
  const double seconds = run.get_seconds(20);
  const Phase& unlimited = run.begin_phase("no limit", expected_peak);
  sleep_for_seconds(seconds / 8);
  Phase& pause = drain_backlog(run);
  pause.is_printed = false;
  const double quiet_rate = pause.rate;
  double cores = 0;
  std::vector<pid_t> process_ids;
  for (const auto& [node, usage] : unlimited.end.nodes) {
    cores =
        std::max(cores, unlimited.to_rate(usage.cpu_seconds - unlimited.begin.nodes.at(node).cpu_seconds));
    process_ids.push_back(run.get_cluster().get_process_id(node).value());
  }
  std::optional<CpuLimit> limit(std::in_place, process_ids, cores);
  const double peak = calibrate_cpu_limit(run, *limit, expected_peak, seconds / 8);

  run.hold_transition("settle", quiet_rate, seconds / 10);
  const Phase& before = run.hold_phase("before", quiet_rate, seconds / 10);
  const Phase& overload =
      run.hold_phase(fmt::format("{:.2f} cores", limit->get_cores()), run.get_rate(), seconds);
  const Phase& backlog = drain_backlog(run);
  run.hold_transition("recovery", quiet_rate, 2);
  const Phase& after = run.hold_phase("after", quiet_rate, seconds / 10);
  limit.reset();
  run.finish();

  double lowest_rate = overload.to_rate(static_cast<double>(overload.counters.acknowledged_count));
  for (const Phase& second : run.get_report().timeline) {
    if (second.begin.time >= overload.begin.time && second.end.time <= backlog.end.time)
      lowest_rate =
          std::min(lowest_rate, second.to_rate(static_cast<double>(second.counters.acknowledged_count)));
  }
  run.expect_at_least(fmt::format("half CPU: commits in the worst second (peak {:.0f}/s)", peak), lowest_rate,
                      0.9 * peak, "/s");
  expect_no_election(run, overload);
  expect_headline_p99(run, after, before.get_headline_latency().p99_ms + 5);
}

void play_catch_up(Run& run) {
  struct Return {
    const Phase* phase;
    uint64_t missed_entry_count;
  };
  std::vector<Return> returns;
  const auto restart_target = [&](const std::string& name, const std::string& target, uint64_t last_index) {
    const Phase& phase = run.begin_phase(name, run.get_rate());
    run.get_cluster().start_nodes(target);
    wait_for_catch_up(run, target);
    returns.push_back({&phase, phase.begin.status.max_commit_index - last_index});
  };
  run.hold_transition("steady", run.get_rate(), kSteadySeconds);
  const NodeConfig& follower = find_near_follower(run);
  const Phase& absence = run.begin_phase("without site " + follower.site, run.get_rate());
  run.get_cluster().kill_nodes(follower.site);
  sleep_for_seconds(run.get_seconds(120));
  restart_target("site returns", follower.site, absence.begin.status.max_commit_index);

  run.hold_transition("steady", run.get_rate(), kSteadySeconds);
  const std::string wiped_node = find_near_follower(run).name;
  run.get_cluster().wipe_nodes(wiped_node);
  restart_target("wiped node", wiped_node, 0);
  run.finish();
  for (const auto& [phase, missed_entry_count] : returns) {
    run.expect_at_least(phase->name + ": log entries gained on the load",
                        phase->to_rate(static_cast<double>(missed_entry_count)), 40'000, "/s");
    expect_headline_p99(run, *phase, 50);
  }
}

}  // namespace

std::vector<Scenario> get_fault_scenarios() {
  return {
      {"demo", "burst, then SIGKILL and restart of the master's site", kLocalQuorate, play_demo},
      {"site-loss", "The master's site drops all packets, --trials times", kLocalQuorate, play_site_loss},
      {"node-loss", "A near follower is killed, paused, then on a slow disk", kLocalQuorate, play_node_loss},
      {"rolling-restart", "SIGTERM and restart of each node in turn", kLocalQuorate, play_rolling_restart},
      {"crash-all", "SIGKILL and restart of all nodes", kLocalQuorate, play_crash_all},
      {"outage", "On 2 TB, all nodes are down for 10 s, and the master's site stays down", kLocalQuorate,
       play_outage, configure_outage},
      {"slow-disks", "On 2 TB, the disks of the master's site do 100 operations a second", kLocalQuorate,
       play_slow_disks, configure_slow_disks},
      {"half-cpu", "Each node gets the CPU time for a peak of 5/8 of --rate", kLocalQuorate, play_half_cpu},
      {"catch-up", "A site returns after 2 minutes, then a wiped node", kLocalQuorate, play_catch_up},
      get_repair_scenario(),
  };
}

}  // namespace quorate::bench
