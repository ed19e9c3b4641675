#include "tools/bench/monitor.h"

#include <algorithm>

#include "http/client.h"
#include "tools/bench/statistics.h"

namespace quorate::bench {
namespace {

constexpr auto kStatusInterval = std::chrono::milliseconds(100);
constexpr auto kStatusTimeout = std::chrono::milliseconds(300);

}  // namespace

const node::Status* ClusterStatus::find_master() const {
  for (const auto& [name, status] : nodes) {
    if (status.role == "master" && status.term.value == max_term) return &status;
  }
  return nullptr;
}

Monitor::Monitor(Deployment& deployment, Load& load)
    : deployment_(deployment),
      load_(load),
      status_task_("bench-status", kStatusInterval, [this] { poll_status(); }),
      progress_task_("bench-progress", std::chrono::seconds(1), [this] { print_progress(); }) {
  poll_status();
  Sample first = take_sample();
  const std::lock_guard lock(mutex_);
  timeline_.insert(timeline_.begin(), std::move(first));
}

void Monitor::poll_status() {
  const Topology& topology = deployment_.get_topology();
  if (!topology.has_status_endpoints) return;
  for (const NodeConfig& node : topology.config.nodes) {
    std::optional<node::Status> status = http::fetch_status(node.http_address, kStatusTimeout);
    const std::lock_guard lock(mutex_);
    status_.nodes.erase(node.name);
    if (!status) continue;
    if (status->role == "master") status_.max_term = std::max(status_.max_term, status->term.value);
    status_.max_commit_index = std::max(status_.max_commit_index, status->commit_index.value);
    status->members.clear();
    status_.nodes[node.name] = std::move(*status);
  }
}

ClusterStatus Monitor::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

std::vector<Sample> Monitor::get_timeline() const {
  const std::lock_guard lock(mutex_);
  return timeline_;
}

void Monitor::set_label(std::string label) {
  const std::lock_guard lock(mutex_);
  label_ = std::move(label);
}

Sample Monitor::take_sample() {
  const Progress progress = load_.get_progress();
  Sample sample{.time = load_.get_time(),
                .counters = progress.counters,
                .status = get_status(),
                .machine = read_machine_usage(),
                .generator_cpu_seconds = to_seconds(progress.cpu_time)};
  if (const dev::LocalCluster* cluster = deployment_.get_local_cluster())
    sample_local_cluster(*cluster, sample);
  return sample;
}

void Monitor::sample_local_cluster(const dev::LocalCluster& cluster, Sample& sample) {
  sample.emulator_cpu_seconds = std::chrono::duration<double>(cluster.get_emulator_cpu_time()).count();
  for (const auto& [sites, round_trip] : deployment_.get_topology().round_trips) {
    sample.link_bytes += cluster.get_link_counters(sites.first, sites.second).carried_bytes;
  }
  const std::lock_guard lock(processes_mutex_);
  for (const NodeConfig& node : cluster.get_config().nodes) {
    TrackedProcess& process = processes_[node.name];
    const std::optional<pid_t> process_id = cluster.get_process_id(node.name);
    process.total.resident_bytes = 0;
    if (const std::optional<ProcessUsage> usage =
            process_id ? read_process_usage(*process_id) : std::nullopt) {
      if (std::exchange(process.process_id, *process_id) != *process_id) process.earlier = process.total;
      process.total = {
          process.earlier.cpu_seconds + usage->cpu_seconds,
          std::max(process.total.disk_written_bytes,
                   process.earlier.disk_written_bytes + usage->disk_written_bytes),
          std::max(process.total.disk_read_bytes, process.earlier.disk_read_bytes + usage->disk_read_bytes),
          usage->resident_bytes, std::max(process.total.peak_resident_bytes, usage->peak_resident_bytes)};
    }
    sample.nodes[node.name] = process.total;
  }
}

void Monitor::print_progress() {
  Progress progress = load_.take_progress();
  const Distribution latency = summarize_durations(std::move(progress.latencies_us));
  const Sample sample = take_sample();
  const std::lock_guard lock(mutex_);
  timeline_.push_back(sample);
  if (timeline_.size() == 1 || label_.empty()) return;

  const Sample& previous = timeline_[timeline_.size() - 2];
  Counters counters = sample.counters;
  counters.accumulate(previous.counters, -1);
  const double seconds = to_seconds(sample.time - previous.time);
  std::string line = fmt::format(
      "{:4.0f} s  {:<14} {:7.0f} writes/s {:6.0f} reads/s  p50 {:6.1f}  p99 {:6.1f} ms  waiting {:<6} busy "
      "{:<5} errors {:<4}",
      to_seconds(sample.time), label_, static_cast<double>(counters.acknowledged_count) / seconds,
      static_cast<double>(counters.read_count) / seconds, latency.p50_ms, latency.p99_ms,
      progress.unfinished_count, counters.busy_count, counters.unavailable_count + counters.unknown_count);
  if (const node::Status* master = sample.status.find_master()) {
    line += fmt::format(" master {}  jobs {}", master->name, master->pending_job_count);
  } else if (deployment_.get_topology().has_status_endpoints) {
    line += " no master";
  }
  fmt::print(stderr, "{}\n", line);
}

}  // namespace quorate::bench
