#include "tools/bench/report.h"

namespace quorate::bench {
namespace {

std::string format_p99(const Distribution& distribution) {
  return distribution.count == 0 ? "-" : fmt::format("{:.1f}", distribution.p99_ms);
}

std::string format_sites(const Phase& phase) {
  constexpr std::string_view kRow = "  {:<10}{:>7}{:>9}{:>9}{:>9}{:>9}{:>13}{:>18}{:>13}\n";
  std::string text = fmt::format(kRow, "ms", "floor", "p50", "p99", "p99.9", "max", "longest gap",
                                 "linearizable p99", "session p99");
  const auto format_number = [](double number) { return fmt::format("{:.1f}", number); };
  for (const auto& [site, statistics] : phase.statistics.sites) {
    const Distribution& commit = statistics.commit;
    text += fmt::format(kRow, "site " + site,
                        phase.floors_ms.empty() ? "-" : format_number(phase.floors_ms.at(site)),
                        format_number(commit.p50_ms), format_p99(commit), format_number(commit.p999_ms),
                        format_number(commit.max_ms), phase.longest_gaps_ms.at(site),
                        format_p99(statistics.linearizable_read), format_p99(statistics.session_read));
  }
  return text;
}

std::string format_nodes(const Phase& phase) {
  if (phase.end.nodes.empty()) return "";
  std::string names = fmt::format("  {:<26}", "node");
  std::string cpu = fmt::format("  {:<26}", "CPU µs a command");
  std::string disk = fmt::format("  {:<26}", "disk bytes a command");
  std::string reads = fmt::format("  {:<26}", "disk bytes read a command");
  std::string memory = fmt::format("  {:<26}", "peak RSS, MiB");
  for (const auto& [name, usage] : phase.end.nodes) {
    names += fmt::format("{:>9}", name);
    cpu += fmt::format("{:9.1f}", phase.get_cpu_us_per_command(name));
    disk += fmt::format("{:9.0f}", phase.get_disk_bytes_per_command(name));
    reads += fmt::format("{:9.0f}", phase.get_disk_read_bytes_per_command(name));
    memory += fmt::format("{:9}", usage.peak_resident_bytes / kMiB);
  }
  return fmt::format("{}\n{}\n{}\n{}\n{}\n  between sites: {:.0f} bytes a command\n", names, cpu, disk, reads,
                     memory, phase.get_link_bytes_per_command());
}

std::string format_phase(const Phase& phase) {
  const Counters& counters = phase.counters;
  std::string text =
      fmt::format("\n{}: {:.1f} s, offered {:.0f}/s, goodput {:.0f}/s, reads {:.0f}/s, master {}\n",
                  phase.name, phase.get_window().get_seconds(), phase.get_offered_rate(), phase.get_goodput(),
                  phase.to_rate(static_cast<double>(counters.read_count)),
                  phase.master.empty() ? "unknown" : phase.master);
  text += format_sites(phase);
  text += fmt::format(
      "  replies: {} busy, {} unavailable, {} unknown; {} timeouts, {} writes abandoned; {} elections\n",
      counters.busy_count, counters.unavailable_count, counters.unknown_count, counters.timeout_count,
      phase.statistics.abandoned_count, phase.count_elections());
  if (counters.conflict_count != 0) {
    text +=
        fmt::format("  conflicts: {} retries after 40001, {:.2f}% of the commands\n", counters.conflict_count,
                    100 * phase.divide_by_commands(static_cast<double>(counters.conflict_count)));
  }
  text += fmt::format("  job age: p50 {:.0f} ms, p99 {:.0f} ms, max {:.0f} ms in {} samples\n",
                      phase.job_age.p50_ms, phase.job_age.p99_ms, phase.job_age.max_ms, phase.job_age.count);
  text += format_nodes(phase);
  text += format_breakdown(phase.begin.metrics, phase.end.metrics, phase.get_window().get_seconds(),
                           static_cast<double>(counters.acknowledged_count));
  text += fmt::format("  cores: {:.1f} busy, {:.1f} stolen, {:.1f} emulator, {:.1f} generator\n",
                      phase.get_busy_cores(), phase.get_stolen_cores(), phase.get_emulator_cores(),
                      phase.get_generator_cores());
  const Distribution& lag = phase.statistics.generator_lag;
  text += fmt::format(
      "  generator lag: p99 {:.2f} ms, p99.9 {:.2f} ms, max {:.1f} ms; {:.2f}% of the commands over {} ms\n",
      lag.p99_ms, lag.p999_ms, lag.max_ms, phase.get_stalled_percent(), to_milliseconds(kStallThreshold));
  return text;
}

std::string format_answers(const Report& report) {
  std::string text = fmt::format(
      "\nChecked on {} nodes: {} acknowledged, {} refused and {} unconfirmed receipts, their accounts and "
      "summaries.\n"
      "Checked during the load: {} duplicates and {} reads.\n",
      report.node_count, report.committed_count, report.refused_count, report.unknown_count,
      report.counters.duplicate_count, report.counters.read_count);
  if (report.violation_count == 0) return text + "All answers are right.\n";
  return text + fmt::format("{} WRONG ANSWERS, starting with:\n  {}\n", report.violation_count,
                            fmt::join(report.violations, "\n  "));
}

}  // namespace

std::string format_table(const Report& report) {
  std::string text =
      fmt::format("\nScenario {} on {}, seed {}\n", report.scenario, report.engine, report.seed);
  for (const Phase& phase : report.phases) {
    if (phase.is_printed) text += format_phase(phase);
  }
  if (!report.targets.empty()) text += "\nTargets (latencies are for an otherwise idle 32-core machine)\n";
  for (const Target& target : report.targets) {
    text +=
        fmt::format("  {:<7}{:<62}{:>10.1f} {} {:.1f} {}\n", target.is_met() ? "met" : "MISSED", target.name,
                    target.measured, target.is_upper_limit ? "<=" : ">=", target.limit, target.unit);
  }
  return text + format_answers(report);
}

}  // namespace quorate::bench
