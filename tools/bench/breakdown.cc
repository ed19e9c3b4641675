#include "tools/bench/breakdown.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <set>

#include "base/derived_keys.h"
#include "http/client.h"

namespace quorate::bench {
namespace {

constexpr auto kFetchTimeout = std::chrono::milliseconds(300);
constexpr double kMinPrintedCores = 0.005;
constexpr std::string_view kThreadCpuPrefix = "quorate_thread_cpu_seconds_total{thread=\"";
// In the order of a write's path.
constexpr std::array kPhaseNames = {
    "client_write", "escalation_wait", "escalation_to_entry", "entry_to_commit",   "reply",
    "queue",        "execute",         "execute_blocked",     "batch_wait",        "compress",
    "send_wait",    "batch_load",      "replay_start",        "wait_for_prepared", "replay_blocked",
    "replay",       "flush",           "batch_to_flush",      "batch_to_vote",     "batch_to_commit",
    "apply",        "read_barrier",    "client_read"};

auto find_series(const MetricValues& values, std::string_view prefix) {
  return std::ranges::subrange(values.lower_bound(prefix), values.end()) |
         std::views::take_while([prefix](const auto& series) { return series.first.starts_with(prefix); });
}

double get_value(const MetricValues& values, std::string_view name) {
  const auto series = values.find(name);
  return series == values.end() ? 0 : series->second;
}

MetricsByNode compute_increases(const MetricsByNode& begin, MetricsByNode end) {
  for (auto node = end.begin(); node != end.end();) {
    const auto old_values = begin.find(node->first);
    bool is_comparable = old_values != begin.end();
    for (auto& [name, value] : node->second) {
      if (!is_comparable) break;
      value -= get_value(old_values->second, name);
      is_comparable = value >= 0 || !name.starts_with(kThreadCpuPrefix);
    }
    node = is_comparable ? std::next(node) : end.erase(node);
  }
  return end;
}

// `buckets` has ascending bounds with cumulative counts. Interpolates within a bucket, as Prometheus does.
double compute_quantile(const std::map<double, double>& buckets, double fraction) {
  const double rank = fraction * buckets.rbegin()->second;
  std::pair<double, double> lower;
  for (const auto& [bound, count] : buckets) {
    if (std::isinf(bound)) break;
    if (count >= rank) return std::lerp(lower.first, bound, (rank - lower.second) / (count - lower.second));
    lower = {bound, count};
  }
  return lower.first;
}

std::string format_latency(const MetricValues& increases, std::string_view phase_name) {
  const std::string prefix = fmt::format("quorate_phase_seconds_bucket{{phase=\"{}\",le=\"", phase_name);
  std::map<double, double> buckets;
  for (const auto& [name, count] : find_series(increases, prefix))
    buckets[std::strtod(name.c_str() + prefix.size(), nullptr)] = count;
  if (buckets.empty() || buckets.rbegin()->second == 0) return "-";
  return fmt::format("{:.2f} {:.2f}", 1000 * compute_quantile(buckets, 0.5),
                     1000 * compute_quantile(buckets, 0.99));
}

}  // namespace

MetricValues parse_metrics(std::string_view text) {
  MetricValues values;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(std::string(text), '\n'))) {
    const size_t separator = line.rfind(' ');
    if (!line.starts_with('#') && separator != std::string::npos)
      values[line.substr(0, separator)] = std::strtod(line.c_str() + separator, nullptr);
  }
  return values;
}

MetricsByNode fetch_metrics(const Topology& topology) {
  MetricsByNode nodes;
  if (!topology.has_status_endpoints) return nodes;
  const std::string token = derive_monitoring_token(topology.config.secret);
  for (const NodeConfig& node : topology.config.nodes) {
    if (const auto response = http::fetch(node.http_address, "/metrics", kFetchTimeout, token))
      nodes[node.name] = parse_metrics(response->body);
  }
  return nodes;
}

std::string format_breakdown(const MetricsByNode& begin, const MetricsByNode& end, double seconds,
                             double command_count) {
  const MetricsByNode increases = compute_increases(begin, end);
  if (increases.empty()) return "";
  std::string text;
  const auto add_row = [&](std::string_view label,
                           absl::FunctionRef<std::string(const MetricsByNode::value_type&)> format_cell) {
    text += fmt::format("  {:<21}", label);
    for (const auto& node : increases) text += fmt::format(" {:>16}", format_cell(node));
    text += '\n';
  };
  const auto get_node_name = [](const auto& node) { return node.first; };

  add_row("ms: p50, p99", get_node_name);
  for (const char* phase_name : kPhaseNames)
    add_row(phase_name, [&](const auto& node) { return format_latency(node.second, phase_name); });

  std::set<std::string> thread_names;
  for (const auto& [node_name, values] : increases) {
    for (const auto& [name, cpu_seconds] : find_series(values, kThreadCpuPrefix)) {
      if (cpu_seconds / seconds >= kMinPrintedCores)
        thread_names.insert(name.substr(kThreadCpuPrefix.size(), name.rfind('"') - kThreadCpuPrefix.size()));
    }
  }
  text += "  threads: µs a command on a CPU and waiting for one, time slices a second\n";
  for (const std::string& thread_name : thread_names) {
    add_row(thread_name, [&](const auto& node) {
      const auto get_total = [&](std::string_view kind) {
        return get_value(node.second,
                         fmt::format("quorate_thread_{}_total{{thread=\"{}\"}}", kind, thread_name));
      };
      const double scale = kSecond / std::max(command_count, 1.0);
      return fmt::format("{:.1f} {:4.1f} {:5.0f}", get_total("cpu_seconds") * scale,
                         get_total("runnable_seconds") * scale, get_total("time_slices") / seconds);
    });
  }
  return text;
}

}  // namespace quorate::bench
