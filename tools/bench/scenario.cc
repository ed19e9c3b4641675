#include "tools/bench/scenario.h"

namespace quorate::bench {
namespace {

constexpr auto kCatchUpTimeout = std::chrono::minutes(10);

void expect_read_targets(Run& run, const Phase& phase, const std::string& site) {
  const SiteStatistics& statistics = phase.statistics.sites.at(site);
  if (statistics.linearizable_read.count == 0) return;
  run.expect_at_most(fmt::format("{}: linearizable read p99 in site {}", phase.name, site),
                     statistics.linearizable_read.p99_ms, phase.floors_ms.at(site) + 5, "ms");
  run.expect_at_most(fmt::format("{}: session read p99 in site {}", phase.name, site),
                     statistics.session_read.p99_ms, 1, "ms");
}

}  // namespace

bool has_caught_up(const ClusterStatus& status, const std::string& node, double rate) {
  const auto found = status.nodes.find(node);
  return found != status.nodes.end() && found->second.can_serve &&
         found->second.term.value == status.max_term &&
         static_cast<double>(status.max_commit_index) -
                 static_cast<double>(found->second.applied_index.value) <
             rate / 4 + 100;
}

void wait_for_catch_up(Run& run, const std::string& target) {
  const TimePoint deadline = Clock::now() + kCatchUpTimeout;
  run.get_cluster().wait_until_healthy(target, kCatchUpTimeout);
  for (const std::string& node : run.get_cluster().get_node_names(target)) {
    while (!has_caught_up(run.get_status(), node, run.get_rate())) {
      if (Clock::now() > deadline) {
        throw std::runtime_error(
            fmt::format("node {} has not caught up after {} minutes", node, kCatchUpTimeout.count()));
      }
      sleep_for_seconds(0.05);
    }
  }
}

const NodeConfig& find_near_follower(Run& run) {
  const NodeConfig& master = run.wait_for_master();
  return *std::ranges::min_element(run.get_topology().config.nodes, {}, [&](const NodeConfig& node) {
    return std::tuple(node.name == master.name, !node.is_voter, node.site == master.site,
                      run.get_topology().get_round_trip(master.site, node.site));
  });
}

void expect_burst_targets(Run& run, const Phase& phase) {
  expect_full_goodput(run, phase);
  for (const auto& [site, floor_ms] : phase.floors_ms) {
    const Distribution& commit = phase.statistics.sites.at(site).commit;
    run.expect_at_most(fmt::format("{}: commit p99 in site {}", phase.name, site), commit.p99_ms,
                       floor_ms + 5, "ms");
    run.expect_at_most(fmt::format("{}: commit p99.9 in site {}", phase.name, site), commit.p999_ms,
                       floor_ms + 20, "ms");
    expect_read_targets(run, phase, site);
  }
  run.expect_at_most(phase.name + ": busy errors", static_cast<double>(phase.counters.busy_count), 0, "");
  expect_job_targets(run, phase);
}

void expect_job_targets(Run& run, const Phase& phase) {
  if (phase.job_age.count == 0) return;
  run.expect_at_most(phase.name + ": job age p99", phase.job_age.p99_ms / 1000, 5, "s");
  run.expect_at_most(phase.name + ": job age maximum", phase.job_age.max_ms / 1000, 30, "s");
  run.expect_at_most(phase.name + ": growth of the median job age", phase.job_age_growth_ms / 1000, 1, "s");
}

void expect_headline_p99(Run& run, const Phase& phase, double limit_ms) {
  run.expect_at_most(fmt::format("{}: commit p99 in site {}", phase.name, phase.master_site),
                     phase.get_headline_latency().p99_ms, limit_ms, "ms");
}

void expect_full_goodput(Run& run, const Phase& phase) {
  // Past this share, the p99 measures the generator.
  run.expect_at_most(phase.name + ": commands that the generator delayed by over 1 ms",
                     phase.get_stalled_percent(), 0.5, "%");
  run.expect_at_most(phase.name + ": commands not acknowledged within 1 s",
                     static_cast<double>(phase.statistics.offered_count - phase.statistics.timely_count), 0,
                     "");
}

void expect_no_election(Run& run, const Phase& phase) {
  run.expect_at_most(phase.name + ": elections", static_cast<double>(phase.count_elections()), 0, "");
}

}  // namespace quorate::bench
