#include <fcntl.h>

#include <algorithm>
#include <cmath>

#include "tools/bench/peak_search.h"
#include "tools/bench/preload.h"
#include "tools/bench/read_capacity.h"
#include "tools/bench/scenario.h"

namespace quorate::bench {
namespace {

using enum Scenario::Requirement;

constexpr double kLargeSeconds = 600;

void play_burst(Run& run) {
  const Phase& burst = run.hold_phase("burst", run.get_rate(), run.get_seconds(60));
  run.finish();
  expect_burst_targets(run, burst);
}

void play_idle(Run& run) {
  run.hold_transition("", 0, run.get_seconds(3600));
  run.finish();
}

void configure_peak(RunOptions& options) {
  options.load.max_rate = 4 * options.rate;
}

void configure_append(RunOptions& options) {
  options.schema.has_auto_key = true;
}

void configure_blocks(RunOptions& options) {
  // A block has a connection to itself for two round trips to the master, and more if it is retried.
  constexpr double kConnectionSeconds = 0.15;
  LoadOptions& load = options.load;
  constexpr int kClientCpuPercent = 22;  // Of 32 CPUs: one for each generator thread, and the emulator's.
  std::optional<int>& cpu_percent = options.deployment.local.client_cpu_percent;
  cpu_percent = cpu_percent.value_or(kClientCpuPercent);
  options.schema.writes_in_blocks = true;
  load.write_connection_count =
      load.write_connection_count.value_or(static_cast<size_t>(std::ceil(options.rate * kConnectionSeconds)));
  load.threads_per_site = load.threads_per_site.value_or(2);  // A command takes six packets each way.
}

void play_blocks(Run& run) {
  const Phase& blocks = run.hold_phase("blocks", run.get_rate(), run.get_seconds(60));
  run.finish();
  expect_full_goodput(run, blocks);
  for (const auto& [site, floor_ms] : blocks.floors_ms) {
    run.expect_at_most(fmt::format("blocks: commit p99 in site {}", site),
                       blocks.statistics.sites.at(site).commit.p99_ms, 2 * floor_ms + 10, "ms");
  }
  expect_job_targets(run, blocks);
}

void configure_large(RunOptions& options) {
  constexpr size_t kBytesPerReceipt = 300;
  options.seconds = options.seconds.value_or(kLargeSeconds);
  if (options.preloaded_user_count > 0) return;
  if (options.deployment.engine == Engine::kQuorate)
    options.preload_method = options.preload_method.value_or(PreloadMethod::kComputed);
  if (options.preload_method == PreloadMethod::kComputed) return;
  const size_t memory_bytes =
      options.deployment.local.memory_limit_bytes.value_or(ClusterConfig().memory_limit_bytes);
  options.preloaded_user_count =
      static_cast<uint32_t>(10 * memory_bytes / (kPreloadedReceiptsPerUser * kBytesPerReceipt) + 1);
}

// Files may appear and disappear meanwhile.
void evict_from_page_cache(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const int descriptor = open(entry->path().c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) continue;
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    close(descriptor);
  }
}

void play_large(Run& run) {
  // Pages, request IDs and the log use direct I/O, but RocksDB reads jobs through the kernel's page cache.
  std::optional<PeriodicTask> eviction;
  if (run.is_local()) {
    eviction.emplace("bench-evict", std::chrono::milliseconds(100),
                     [&] { evict_from_page_cache(run.get_cluster().get_directory()); });
  }
  const Phase& large = run.hold_phase("large", run.get_rate(), run.get_seconds(kLargeSeconds));
  eviction.reset();
  run.finish();
  expect_full_goodput(run, large);
  expect_headline_p99(run, large, (large.floors_ms.empty() ? 0 : large.floors_ms.at(large.master_site)) + 10);
  double worst_p99_ms = 0;
  for (const Phase& second : run.get_report().timeline) {
    if (second.begin.time >= large.begin.time)
      worst_p99_ms = std::max(worst_p99_ms, second.get_headline_latency().p99_ms);
  }
  run.expect_at_most("large: commit p99 of the worst second", worst_p99_ms, 50, "ms");
  expect_job_targets(run, large);
}

// Sets one field of the conditions of all links, and returns its previous value.
template <typename Value>
Value set_on_all_links(Run& run, Value emulator::LinkConditions::* field, Value value) {
  Value previous{};
  for (const auto& [sites, round_trip] : run.get_topology().round_trips) {
    emulator::LinkConditions conditions = run.get_cluster().get_link_conditions(sites.first, sites.second);
    previous = std::exchange(conditions.*field, value);
    run.get_cluster().set_link_conditions(sites.first, sites.second, conditions);
  }
  return previous;
}

// Holds one phase with each of two values of a link condition, then finishes the run.
template <typename Value>
std::array<const Phase*, 2> compare_link_conditions(Run& run, Value emulator::LinkConditions::* field,
                                                    std::array<std::pair<const char*, Value>, 2> steps) {
  const Value original = set_on_all_links(run, field, steps[0].second);
  const Phase& first = run.hold_phase(steps[0].first, run.get_rate(), run.get_seconds(30));
  set_on_all_links(run, field, steps[1].second);
  const Phase& second = run.hold_phase(steps[1].first, run.get_rate(), run.get_seconds(30));
  set_on_all_links(run, field, original);
  run.finish();
  expect_full_goodput(run, first);
  expect_no_election(run, first);
  expect_no_election(run, second);
  return {&first, &second};
}

void play_lossy(Run& run) {
  const auto [light, heavy] = compare_link_conditions<double>(run, &emulator::LinkConditions::loss_fraction,
                                                              {{{"0.1% loss", 0.001}, {"1% loss", 0.01}}});
  expect_headline_p99(run, *light, 20);
  expect_headline_p99(run, *heavy, 50);
  for (const auto& [phase, margin_ms] : {std::pair(light, 10), std::pair(heavy, 40)}) {
    for (const auto& [site, floor_ms] : phase->floors_ms) {
      if (site == phase->master_site) continue;
      run.expect_at_most(fmt::format("{}: commit p99 in site {}", phase->name, site),
                         phase->statistics.sites.at(site).commit.p99_ms, floor_ms + margin_ms, "ms");
    }
  }
}

void play_narrow(Run& run) {
  const auto [wide, narrow] =
      compare_link_conditions<uint64_t>(run, &emulator::LinkConditions::bits_per_second,
                                        {{{"100 Mbit/s", 100'000'000}, {"20 Mbit/s", 20'000'000}}});
  expect_headline_p99(run, *wide, 25);
  run.expect_at_least(narrow->name + ": busy errors", static_cast<double>(narrow->counters.busy_count), 1,
                      "");
}

void configure_replicas(RunOptions& options) {
  dev::LocalClusterOptions& local = options.deployment.local;
  local.memory_limit_bytes = local.memory_limit_bytes.value_or(kGiB);
  if (std::ranges::any_of(local.sites, &dev::SiteLayout::non_voter_count)) return;
  for (dev::SiteLayout& site : local.sites) site.non_voter_count = 24 / local.sites.size();
}

// Returns the reads a second of the voters, and of all nodes.
std::pair<double, double> compare_read_rates(Run& run) {
  const auto duration =
      std::chrono::duration_cast<Duration>(std::chrono::duration<double>(run.get_seconds(30) / 3));
  const std::vector<NodeConfig>& nodes = run.get_topology().config.nodes;
  std::vector<NodeConfig> voters;
  std::ranges::copy_if(nodes, std::back_inserter(voters), &NodeConfig::is_voter);
  const double voter_rate =
      measure_read_rate(run.get_load().get_state(), run.get_cluster(), voters, duration);
  return {voter_rate, measure_read_rate(run.get_load().get_state(), run.get_cluster(), nodes, duration)};
}

void play_replicas(Run& run) {
  const auto apply_to_replicas = [&](void (dev::LocalCluster::*action)(const std::string&)) {
    for (const NodeConfig& node : run.get_topology().config.nodes) {
      if (!node.is_voter) (run.get_cluster().*action)(node.name);
    }
  };
  const Phase& all = run.hold_phase("with replicas", run.get_rate(), run.get_seconds(30));
  run.hold_transition("stop replicas", run.get_rate(), 0);
  apply_to_replicas(&dev::LocalCluster::kill_nodes);
  sleep_for_seconds(3);
  const Phase& voters = run.hold_phase("voters only", run.get_rate(), run.get_seconds(30));
  run.hold_transition("start replicas", 0, 0);
  apply_to_replicas(&dev::LocalCluster::start_nodes);
  run.get_cluster().wait_until_healthy("all", std::chrono::minutes(10));
  run.hold_transition("read rates", 0, 0);
  const auto [voter_read_rate, read_rate] = compare_read_rates(run);
  run.finish();
  const std::vector<NodeConfig>& nodes = run.get_topology().config.nodes;
  const size_t voter_count = std::ranges::count(nodes, true, &NodeConfig::is_voter);
  const double core_ratio = static_cast<double>(count_node_cores(nodes.size())) /
                            static_cast<double>(count_node_cores(voter_count));
  run.expect_at_least(
      fmt::format("read rate of {} nodes ({} voters: {:.0f}/s)", nodes.size(), voter_count, voter_read_rate),
      read_rate, voter_read_rate * core_ratio / 2, "/s");
  expect_headline_p99(run, all, 1.1 * voters.get_headline_latency().p99_ms);
  // The margin is for pings, whose rate does not depend on the load.
  run.expect_at_most(all.name + ": bytes a command between sites", all.get_link_bytes_per_command(),
                     1.02 * voters.get_link_bytes_per_command(), "bytes");
}

}  // namespace

std::vector<Scenario> get_speed_scenarios() {
  return {
      {"burst", "One step from 2,000 commands a second to --rate", kAnyEngine, play_burst},
      {"peak", "The highest rate with a p99 of 50 ms, searched from --rate", kAnyEngine,
       [](Run& run) { measure_peak(run, 160'000); }, configure_peak},
      {"append", "burst with an auto-assigned key and two more indexes", kAnyEngine, play_burst,
       configure_append},
      {"append-peak", "peak with that schema", kAnyEngine, [](Run& run) { measure_peak(run, 80'000); },
       [](RunOptions& options) {
         configure_append(options);
         configure_peak(options);
       }},
      {"blocks", "burst with each command as a transaction block of six round trips", kQuorate, play_blocks,
       configure_blocks},
      {"large", "burst on 2 TB of computed data, or on stored data of 10 times a node's memory", kAnyEngine,
       play_large, configure_large},
      {"idle", "Hold the cluster and its schema for other clients", kAnyEngine, play_idle},
      {"lossy", "0.1% and 1% packet loss between sites", kLocalQuorate, play_lossy},
      {"narrow", "100 and 20 Mbit/s between sites", kLocalQuorate, play_narrow},
      {"replicas", "With and without 24 nodes that do not vote", kLocalQuorate, play_replicas,
       configure_replicas},
  };
}

}  // namespace quorate::bench
