// Runs a range of simulation seeds, and prints the failures and the totals.
#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/types.h"
#include "tests/simulation/fork_run.h"
#include "tests/simulation/outage_run.h"

namespace {

using quorate::simulation::RunResult;

thread_local uint64_t current_seed = 0;

// A failed QUORATE_CHECK aborts in the thread that runs the seed, outside any lock.
void report_abort(int /*signal*/) {
  fmt::print(stderr, "seed {} aborted\n", current_seed);  // NOLINT(bugprone-signal-handler)
}

struct Totals {
  void add_result(uint64_t seed, const RunResult& result) {
    const std::lock_guard lock(mutex);
    if (result.violation) fmt::print("seed {}: {}", seed, *result.violation);
    if (result.has_exceeded_fault_model) fmt::print("seed {}: left the fault model\n", seed);
    if (result.excused_phase_count > 0) fmt::print("seed {}: a second recovery excused a phase\n", seed);
    std::fflush(stdout);
    sum.excused_phase_count += result.excused_phase_count;
    sum.longest_resume_time = std::max(sum.longest_resume_time, result.longest_resume_time);
    failure_count += result.violation ? 1 : 0;
    exceeded_count += result.has_exceeded_fault_model ? 1 : 0;
    forced_count += result.has_forced_votes ? 1 : 0;
    sum.event_count += result.event_count;
    sum.commit_count += result.commit_count;
    sum.mastership_count += result.mastership_count;
    sum.snapshot_count += result.snapshot_count;
    sum.optional_snapshot_count += result.optional_snapshot_count;
    sum.dropped_command_count += result.dropped_command_count;
    sum.fork_count += result.fork_count;
    sum.alarm_count += result.alarm_count;
  }

  std::mutex mutex;
  uint64_t failure_count = 0;
  uint64_t exceeded_count = 0;
  uint64_t forced_count = 0;
  RunResult sum;
};

}  // namespace

int main(int argc, char** argv) {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  size_t thread_count = 1;
  bool runs_forks = false;
  bool runs_outages = false;
  quorate::simulation::RunOptions options;
  CLI::App app("Deterministic simulator of Quorate's consensus core and log");
  app.add_option("--seed", first_seed, "First seed");
  app.add_option("--count", seed_count, "Number of seeds");
  app.add_option("--threads", thread_count, "Number of threads")->check(CLI::PositiveNumber);
  app.add_option("--phases", options.phase_count, "Number of phases of lasting faults in each run");
  app.add_flag("--trace", options.is_tracing, "Print each fault and the nodes' state before it");
  app.add_flag("--forks", runs_forks, "Resume from old copies of disks, and check the conflicting commits");
  app.add_flag("--outages", runs_outages,
               "Resume after outages with long replays, and use the quorum commands")
      ->excludes("--forks");
  CLI11_PARSE(app, argc, argv);
  const auto run_simulation = runs_forks     ? quorate::simulation::run_fork_simulation
                              : runs_outages ? quorate::simulation::run_outage_simulation
                                             : quorate::simulation::run_random_simulation;
  std::signal(SIGABRT, report_abort);

  Totals totals;
  std::atomic<uint64_t> next_seed = first_seed;
  {
    std::vector<std::jthread> threads(thread_count);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        while ((current_seed = next_seed++) < first_seed + seed_count) {
          totals.add_result(current_seed, run_simulation(current_seed, options));
        }
      });
    }
  }
  fmt::print("{} seeds: {} failed, {} left the fault model, {} forced votes, {} excused phases\n", seed_count,
             totals.failure_count, totals.exceeded_count, totals.forced_count,
             totals.sum.excused_phase_count);
  fmt::print("{} events, {} commits, {} masterships, {} snapshots ({} optional), {} dropped commands\n",
             totals.sum.event_count, totals.sum.commit_count, totals.sum.mastership_count,
             totals.sum.snapshot_count, totals.sum.optional_snapshot_count, totals.sum.dropped_command_count);
  fmt::print("{} forks, {} alarms\n", totals.sum.fork_count, totals.sum.alarm_count);
  fmt::print("a healthy, current quorum committed within {} ms of each lasting fault\n",
             totals.sum.longest_resume_time / std::chrono::milliseconds(1));
  return totals.failure_count == 0 ? 0 : 1;
}
