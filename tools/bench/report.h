// The results of a run.
#pragma once

#include <deque>
#include <optional>

#include "tools/bench/job_sampler.h"
#include "tools/bench/monitor.h"
#include "tools/bench/statistics.h"

namespace quorate::bench {

// A part of a run with one rate and one set of conditions.
struct Phase {
  std::string name;
  double rate = 0;  // From all sites.
  bool is_printed = true;
  Sample begin;
  Sample end;

  // The rest is set by analyze_phase.
  WindowStatistics statistics;
  Counters counters;
  Distribution job_age;
  double job_age_growth_ms = 0;             // The median in the last quarter minus that in the second.
  std::string master;                       // At the end. Empty if unknown.
  std::string master_site;                  // If unknown, the first client site.
  std::map<std::string, double> floors_ms;  // By site. Empty if unknown.
  std::map<std::string, double> longest_gaps_ms;

  Window get_window() const { return {begin.time, end.time}; }
  double to_rate(double count) const { return count / get_window().get_seconds(); }
  double get_offered_rate() const { return to_rate(static_cast<double>(statistics.offered_count)); }
  double get_goodput() const { return to_rate(static_cast<double>(statistics.timely_count)); }
  double get_stalled_percent() const;
  const Distribution& get_headline_latency() const { return statistics.sites.at(master_site).commit; }
  uint64_t count_elections() const;  // Failed ones too.
  // Commands and jobs.
  uint64_t count_log_entries() const { return end.status.max_commit_index - begin.status.max_commit_index; }

  // Per acknowledged command.
  double divide_by_commands(double total) const;
  double get_link_bytes_per_command() const;
  double get_cpu_us_per_command(const std::string& node) const;
  double get_disk_bytes_per_command(const std::string& node) const;  // Written.
  double get_disk_read_bytes_per_command(const std::string& node) const;

  // In cores.
  double get_generator_cores() const {
    return to_rate(end.generator_cpu_seconds - begin.generator_cpu_seconds);
  }
  double get_emulator_cores() const { return to_rate(end.emulator_cpu_seconds - begin.emulator_cpu_seconds); }
  double get_busy_cores() const { return to_rate(end.machine.busy_seconds - begin.machine.busy_seconds); }
  double get_stolen_cores() const { return to_rate(end.machine.steal_seconds - begin.machine.steal_seconds); }
};

void analyze_phase(Phase& phase, const Topology& topology, const std::deque<History>& histories,
                   const AcknowledgementTimes& acknowledgement_times,
                   const std::vector<JobSample>& job_samples);

struct Target {
  std::string name;
  std::string unit;
  double measured = 0;
  double limit = 0;
  bool is_upper_limit = true;

  bool is_met() const { return is_upper_limit ? measured <= limit : measured >= limit; }
};

struct Report {
  std::string scenario;
  std::string engine;
  uint64_t seed = 0;
  size_t node_count = 0;
  size_t memory_limit_bytes = 0;
  bool adds_remote_round_trips = false;
  std::deque<Phase> phases;
  std::vector<Phase> timeline;  // One unnamed phase a second.
  std::vector<Target> targets;

  size_t committed_count = 0;
  size_t unknown_count = 0;
  size_t refused_count = 0;
  Counters counters;
  size_t violation_count = 0;
  std::vector<std::string> violations;  // The first few.
};

std::string format_table(const Report& report);
std::string format_json(const Report& report);

}  // namespace quorate::bench
