// Scenarios that run on a large backlog of jobs.
#include <algorithm>

#include "execution/scheduler/job_throttle.h"
#include "tools/bench/scenario.h"
#include "tools/bench/sql_client.h"

namespace quorate::bench {
namespace {

using enum Scenario::Requirement;

constexpr double kOverloadFactor = 3;

double get_pending_job_count(const Sample& sample) {
  const node::Status* master = sample.status.find_master();
  return master != nullptr ? static_cast<double>(master->pending_job_count) : 0;
}

// Queues `call`, an expression of `number`, `job_count` times. The server slows the commands that add to a
// large backlog, so jobs do it. Those stop at execution::kMaxPendingJobCount, so `uses_commands` is needed to
// pass that.
void enqueue_jobs(Run& run, std::string_view call, int64_t job_count, bool uses_commands = false) {
  constexpr int64_t kJobsPerBatch = 1000;
  constexpr int64_t kJobsPerCommand = 100'000;
  constexpr double kResumedRate = 500;
  const auto make_query = [](std::string_view expression, int64_t count) {
    return fmt::format(
        "WITH RECURSIVE numbers(number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM numbers "
        "WHERE number < {}) SELECT max({}) FROM numbers",
        count, expression);
  };
  run.hold_transition("queue jobs", 0, 0);
  SqlClient client(run.get_topology(), {run.wait_for_master()});
  if (uses_commands) {
    for (int64_t count = job_count; count > 0; count -= kJobsPerCommand)
      client.execute(make_query(call, std::min(count, kJobsPerCommand)));
  } else {
    client.execute(fmt::format("CREATE OR REPLACE PROCEDURE enqueue_batch() AS $$ {}; $$",
                               make_query(call, kJobsPerBatch)));
    const int64_t last_job_id =
        client
            .execute(make_query("enqueue('enqueue_batch')", (job_count + kJobsPerBatch - 1) / kJobsPerBatch))
            .get_integer(0, 0);
    while (
        client.execute(fmt::format("SELECT 1 WHERE job_state({}) = 'pending'", last_job_id)).get_row_count() >
        0) {
      sleep_for_seconds(0.05);
    }
  }
  // Lets /status show the backlog, and keeps the time without load out of the next phase's longest gap.
  run.hold_transition("resume", kResumedRate, 0.2);
}

double get_percent_of_log(const Phase& phase, uint64_t count) {
  return 100 * static_cast<double>(count) /
         static_cast<double>(std::max<uint64_t>(1, phase.count_log_entries()));
}

// The mean of the master, or of the other nodes.
double get_cpu_us_per_entry(const Phase& phase, bool is_master) {
  double cpu_seconds = 0;
  uint64_t entry_count = 0;
  for (const auto& [node, usage] : phase.end.nodes) {
    if ((node == phase.master) != is_master) continue;
    cpu_seconds += usage.cpu_seconds - phase.begin.nodes.at(node).cpu_seconds;
    entry_count += phase.count_log_entries();
  }
  return cpu_seconds * kSecond / static_cast<double>(std::max<uint64_t>(1, entry_count));
}

void configure_starvation(RunOptions& options) {
  // Its jobs queue no successors, so the server shrinks any larger backlog faster than commands can add to
  // it.
  if (options.job_count > execution::kMaxPendingJobCount)
    throw std::runtime_error(
        fmt::format("starvation takes at most --jobs {}", execution::kMaxPendingJobCount));
  options.schema.coalesces_jobs = false;
  options.load.low_priority_fraction = 0.1;
  options.load.max_rate = kOverloadFactor * options.rate;
  options.load.deadline = 5 * kSecond;
}

void play_starvation(Run& run) {
  constexpr double kMinSharePercent = 5;  // The smallest class has a weight of 1 in 15.
  const int64_t job_count = run.get_options().job_count.value_or(1'000'000);
  const Phase& empty = run.hold_phase("no backlog", run.get_rate() / 4, run.get_seconds(20) / 2);
  // The jobs rebuild users without receipts. Some run before the phase starts.
  constexpr int64_t kSurplusCount = 100'000;
  enqueue_jobs(run, "enqueue('rebuild_summary', -number)", job_count + kSurplusCount);
  const Phase& overload = run.hold_phase("overload", kOverloadFactor * run.get_rate(), run.get_seconds(20));
  run.finish();

  run.expect_at_least("overload: jobs pending at the start", get_pending_job_count(overload.begin),
                      static_cast<double>(job_count), "");
  run.expect_at_most("overload: jobs pending at the end", get_pending_job_count(overload.end),
                     get_pending_job_count(overload.begin), "");
  const double command_percent = get_percent_of_log(overload, overload.counters.acknowledged_count);
  const double low_priority_percent =
      get_percent_of_log(overload, overload.counters.low_priority_acknowledged_count);
  run.expect_at_least("overload: share of jobs in the log", 100 - command_percent, kMinSharePercent, "%");
  run.expect_at_least("overload: share of normal commands in the log", command_percent - low_priority_percent,
                      std::max(kMinSharePercent, low_priority_percent), "%");
  run.expect_at_least("overload: share of low-priority commands in the log", low_priority_percent,
                      kMinSharePercent, "%");
  run.expect_at_most("overload: follower CPU time a log entry", get_cpu_us_per_entry(overload, false),
                     1.1 * get_cpu_us_per_entry(empty, false), "µs");
}

// Each job queues its successor, so the backlog keeps its size, and the log its mix of commands and jobs.
void play_backlog(Run& run) {
  const int64_t max_job_count = run.get_options().job_count.value_or(1'000'000);
  SqlClient client(run.get_topology(), {run.wait_for_master()});
  client.execute("CREATE OR REPLACE PROCEDURE repeat_job() AS $$ SELECT enqueue('repeat_job'); $$");
  std::vector<const Phase*> phases;
  int64_t queued_count = 0;
  for (const int64_t job_count : {1000, 100'000, 1'000'000, 10'000'000}) {
    if (job_count > max_job_count) break;
    enqueue_jobs(run, "enqueue('repeat_job')", job_count - std::exchange(queued_count, job_count),
                 /*uses_commands=*/job_count >= execution::kMaxPendingJobCount);
    run.hold_transition("settle", run.get_rate(), run.get_seconds(20) / 2);
    phases.push_back(&run.hold_phase(fmt::format("{} jobs", job_count), run.get_rate(), run.get_seconds(20)));
  }
  client.execute("CREATE OR REPLACE PROCEDURE repeat_job() AS $$ SELECT 1; $$");
  run.finish();
  const Phase& smallest = *phases.front();
  for (const Phase* phase : phases) {
    for (const bool is_master : {true, false}) {
      run.expect_at_most(
          fmt::format("{}: {} CPU time a log entry", phase->name, is_master ? "master" : "follower"),
          get_cpu_us_per_entry(*phase, is_master), 1.1 * get_cpu_us_per_entry(smallest, is_master), "µs");
    }
    // A commit in the master's site waits for the followers' votes and for little else.
    expect_headline_p99(run, *phase, smallest.get_headline_latency().p99_ms + 5);
  }
}

}  // namespace

std::vector<Scenario> get_job_scenarios() {
  return {
      {"starvation", "3 times --rate on --jobs pending jobs, with 10% at low priority", kLocalQuorate,
       play_starvation, configure_starvation},
      {"backlog", "CPU time and latency at 1,000 to --jobs pending jobs", kLocalQuorate, play_backlog},
  };
}

}  // namespace quorate::bench
