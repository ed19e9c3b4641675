#include "tools/bench/report.h"

#include <algorithm>

#include "consensus/timing.h"

namespace quorate::bench {
namespace {

Distribution summarize_job_ages(const std::vector<JobSample>& samples, Window window) {
  std::vector<uint32_t> ages_us;
  for (const JobSample& sample : samples) {
    if (sample.enqueue_time >= window.begin && sample.enqueue_time < window.end) {
      ages_us.push_back(static_cast<uint32_t>(sample.age));
    }
  }
  return summarize_durations(std::move(ages_us));
}

// Sets the master, its site and the floors from the state at the end of the phase.
void locate_master(Phase& phase, const Topology& topology) {
  std::vector<std::string> reachable_nodes;
  if (topology.engine != Engine::kQuorate) {
    phase.master = topology.config.nodes.front().name;
    for (const NodeConfig& node : topology.config.nodes) reachable_nodes.push_back(node.name);
  } else if (const node::Status* master = phase.end.status.find_master()) {
    phase.master = master->name;
    for (const auto& [name, status] : phase.end.status.nodes) {
      if (status.term == master->term && (status.role == "master" || status.role == "follower")) {
        reachable_nodes.push_back(name);
      }
    }
  }
  phase.master_site = phase.statistics.sites.begin()->first;
  if (phase.master.empty()) return;

  const std::string& master_site = topology.config.get_node(phase.master).site;
  if (phase.statistics.sites.contains(master_site)) phase.master_site = master_site;
  for (const auto& [site, statistics] : phase.statistics.sites) {
    if (const std::optional<Micros> floor = topology.compute_floor(site, phase.master, reachable_nodes))
      phase.floors_ms[site] = to_milliseconds(*floor);
  }
}

}  // namespace

double Phase::get_stalled_percent() const {
  return 100.0 * static_cast<double>(statistics.stalled_count) /
         static_cast<double>(std::max<size_t>(statistics.offered_count, 1));
}

// Each election takes a term, and a resumption from trusted disks skips kTrustTermGap more.
uint64_t Phase::count_elections() const {
  return (end.status.max_term - begin.status.max_term) % consensus::kTrustTermGap;
}

double Phase::divide_by_commands(double total) const {
  return counters.acknowledged_count == 0 ? 0 : total / static_cast<double>(counters.acknowledged_count);
}

double Phase::get_link_bytes_per_command() const {
  return divide_by_commands(static_cast<double>(end.link_bytes - begin.link_bytes));
}

double Phase::get_cpu_us_per_command(const std::string& node) const {
  return divide_by_commands((end.nodes.at(node).cpu_seconds - begin.nodes.at(node).cpu_seconds) * kSecond);
}

double Phase::get_disk_bytes_per_command(const std::string& node) const {
  return divide_by_commands(
      static_cast<double>(end.nodes.at(node).disk_written_bytes - begin.nodes.at(node).disk_written_bytes));
}

double Phase::get_disk_read_bytes_per_command(const std::string& node) const {
  return divide_by_commands(
      static_cast<double>(end.nodes.at(node).disk_read_bytes - begin.nodes.at(node).disk_read_bytes));
}

void analyze_phase(Phase& phase, const Topology& topology, const std::deque<History>& histories,
                   const AcknowledgementTimes& acknowledgement_times,
                   const std::vector<JobSample>& job_samples) {
  const Window window = phase.get_window();
  phase.statistics = compute_statistics(histories, window);
  phase.counters = phase.end.counters;
  phase.counters.accumulate(phase.begin.counters, -1);
  for (const auto& [site, statistics] : phase.statistics.sites) {
    phase.longest_gaps_ms[site] = to_milliseconds(acknowledgement_times.find_longest_gap(site, window));
  }
  phase.job_age = summarize_job_ages(job_samples, window);
  const Micros quarter = (window.end - window.begin) / 4;
  phase.job_age_growth_ms =
      summarize_job_ages(job_samples, {window.end - quarter, window.end}).p50_ms -
      summarize_job_ages(job_samples, {window.begin + quarter, window.begin + 2 * quarter}).p50_ms;
  locate_master(phase, topology);
}

}  // namespace quorate::bench
