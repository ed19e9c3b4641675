#include <boost/json.hpp>

#include "tools/bench/report.h"

namespace quorate::bench {
namespace {

namespace json = boost::json;

json::object to_json(const Distribution& distribution) {
  return {{"count", distribution.count},
          {"p50_ms", distribution.p50_ms},
          {"p99_ms", distribution.p99_ms},
          {"p999_ms", distribution.p999_ms},
          {"max_ms", distribution.max_ms}};
}

json::object convert_sites(const Phase& phase) {
  json::object sites;
  for (const auto& [site, statistics] : phase.statistics.sites) {
    sites[site] = {
        {"floor_ms", phase.floors_ms.empty() ? json::value() : json::value(phase.floors_ms.at(site))},
        {"commit", to_json(statistics.commit)},
        {"commit_from_send", to_json(statistics.commit_from_send)},
        {"longest_gap_ms", phase.longest_gaps_ms.at(site)},
        {"linearizable_read", to_json(statistics.linearizable_read)},
        {"session_read", to_json(statistics.session_read)},
        {"waiting_session_read", to_json(statistics.waiting_session_read)}};
  }
  return sites;
}

json::object convert_nodes(const Phase& phase) {
  json::object nodes;
  for (const auto& [name, usage] : phase.end.nodes) {
    nodes[name] = {{"cpu_us_per_command", phase.get_cpu_us_per_command(name)},
                   {"disk_bytes_per_command", phase.get_disk_bytes_per_command(name)},
                   {"disk_read_bytes_per_command", phase.get_disk_read_bytes_per_command(name)},
                   {"resident_bytes", usage.resident_bytes},
                   {"peak_resident_bytes", usage.peak_resident_bytes}};
  }
  return nodes;
}

json::object to_json(const Phase& phase) {
  const node::Status* master = phase.end.status.find_master();
  return {{"name", phase.name},
          {"is_measured", phase.is_printed},
          {"begin_s", to_seconds(phase.begin.time)},
          {"end_s", to_seconds(phase.end.time)},
          {"offered_per_s", phase.get_offered_rate()},
          {"goodput_per_s", phase.get_goodput()},
          {"master", phase.master.empty() ? json::value() : json::value(phase.master)},
          {"headline", to_json(phase.get_headline_latency())},
          {"sites", convert_sites(phase)},
          {"low_priority_commit", to_json(phase.statistics.low_priority_commit)},
          {"acknowledged_count", phase.counters.acknowledged_count},
          {"read_count", phase.counters.read_count},
          {"busy_count", phase.counters.busy_count},
          {"conflict_count", phase.counters.conflict_count},
          {"unavailable_count", phase.counters.unavailable_count},
          {"unknown_count", phase.counters.unknown_count},
          {"timeout_count", phase.counters.timeout_count},
          {"abandoned_count", phase.statistics.abandoned_count},
          {"election_count", phase.count_elections()},
          {"log_entry_count", phase.count_log_entries()},
          {"job_age", to_json(phase.job_age)},
          {"pending_job_count", master == nullptr ? json::value() : json::value(master->pending_job_count)},
          {"nodes", convert_nodes(phase)},
          {"link_bytes_per_command", phase.get_link_bytes_per_command()},
          {"generator_lag", to_json(phase.statistics.generator_lag)},
          {"generator_stall_count", phase.statistics.stalled_count},
          {"generator_cores", phase.get_generator_cores()},
          {"emulator_cores", phase.get_emulator_cores()},
          {"busy_cores", phase.get_busy_cores()},
          {"stolen_cores", phase.get_stolen_cores()}};
}

json::object to_json(const Target& target) {
  return {{"name", target.name},
          {"unit", target.unit},
          {"measured", target.measured},
          {target.is_upper_limit ? "maximum" : "minimum", target.limit},
          {"is_met", target.is_met()}};
}

template <typename Container>
json::array convert_all(const Container& elements) {
  json::array array;
  for (const auto& element : elements) array.emplace_back(to_json(element));
  return array;
}

}  // namespace

std::string format_json(const Report& report) {
  const json::object answers = {{"committed_count", report.committed_count},
                                {"refused_count", report.refused_count},
                                {"unknown_count", report.unknown_count},
                                {"duplicate_count", report.counters.duplicate_count},
                                {"read_count", report.counters.read_count},
                                {"violation_count", report.violation_count},
                                {"violations", json::value_from(report.violations)}};
  return json::serialize(json::object{{"version", 1},
                                      {"scenario", report.scenario},
                                      {"engine", report.engine},
                                      {"seed", report.seed},
                                      {"core_count", std::thread::hardware_concurrency()},
                                      {"node_count", report.node_count},
                                      {"memory_limit_bytes", report.memory_limit_bytes},
                                      {"adds_remote_round_trips", report.adds_remote_round_trips},
                                      {"answers", answers},
                                      {"targets", convert_all(report.targets)},
                                      {"phases", convert_all(report.phases)},
                                      {"timeline", convert_all(report.timeline)}});
}

}  // namespace quorate::bench
