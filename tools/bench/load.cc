#include "tools/bench/load.h"

#include <absl/random/random.h>

#include <algorithm>
#include <cmath>

namespace quorate::bench {
namespace {

constexpr double kCommandsPerSecondPerThread = 40'000;
constexpr auto kPollInterval = std::chrono::milliseconds(20);

size_t choose_threads_per_site(const LoadOptions& options) {
  const size_t site_count = options.client_sites.size();
  const double needed =
      std::ceil(options.max_rate / static_cast<double>(site_count) / kCommandsPerSecondPerThread);
  return std::min(options.threads_per_site.value_or(static_cast<size_t>(needed)),
                  kReceiptIdStride / site_count);
}

std::deque<History> create_histories(const LoadOptions& options, size_t threads_per_site) {
  std::deque<History> histories;
  const size_t site_count = options.client_sites.size();
  for (size_t stream = 0; stream < site_count * threads_per_site; ++stream) {
    const std::string& site = options.client_sites[stream % site_count];
    if (options.only_site.value_or(site) == site) histories.push_back({site, kFirstLiveReceiptId + stream});
  }
  return histories;
}

}  // namespace

Load::Load(const Topology& topology, const Schema& schema, const LoadOptions& options, Violations& violations)
    : threads_per_site_(choose_threads_per_site(options)),
      job_sampler_(topology, start_time_, violations),
      histories_(create_histories(options, threads_per_site_)),
      state_{topology,
             schema,
             options,
             absl::Uniform<uint64_t>(absl::BitGen()),
             violations,
             job_sampler_,
             AcknowledgedWrites(options.user_count, histories_.size()),
             start_time_} {
  for (History& history : histories_) {
    generators_.push_back(
        std::make_unique<Generator>(state_, history, generators_.size(), threads_per_site_));
  }
}

void Load::set_rate(double commands_per_second) {
  state_.rate_per_thread =
      commands_per_second / static_cast<double>(threads_per_site_ * state_.options.client_sites.size());
}

Progress Load::get_progress() {
  Progress total{.connection_generation = UINT32_MAX, .missing_connections = ""};
  for (const auto& generator : generators_) {
    const Progress progress = generator->take_progress();
    total.counters.accumulate(progress.counters, 1);
    total.cpu_time += progress.cpu_time;
    total.unfinished_count += progress.unfinished_count;
    total.connection_generation = std::min(total.connection_generation, progress.connection_generation);
    if (total.missing_connections.empty()) total.missing_connections = progress.missing_connections;
    const std::lock_guard lock(latencies_mutex_);
    latencies_us_.insert(latencies_us_.end(), progress.latencies_us.begin(), progress.latencies_us.end());
  }
  return total;
}

Counters Load::get_site_counters(const std::string& site) {
  Counters total;
  for (size_t index = 0; index < generators_.size(); ++index) {
    if (histories_[index].site == site) total.accumulate(generators_[index]->get_counters(), 1);
  }
  return total;
}

Progress Load::take_progress() {
  Progress total = get_progress();
  const std::lock_guard lock(latencies_mutex_);
  total.latencies_us = std::exchange(latencies_us_, {});
  return total;
}

void Load::wait_until_connected(Duration timeout) {
  for (Duration waited_time{};; waited_time += kPollInterval) {
    const Progress progress = get_progress();
    if (progress.connection_generation == state_.connection_generation &&
        progress.missing_connections.empty())
      return;
    if (waited_time >= timeout) throw std::runtime_error(progress.missing_connections);
    std::this_thread::sleep_for(kPollInterval);
  }
}

void Load::wait_until_idle() {
  set_rate(0);
  const Micros deadline = get_time() + std::max(state_.options.deadline, kSecond);
  do {
    std::this_thread::sleep_for(kPollInterval);
  } while (get_progress().unfinished_count > 0 && get_time() < deadline);
}

std::deque<History> Load::stop() {
  state_.is_stopping = true;
  generators_.clear();
  return std::move(histories_);
}

}  // namespace quorate::bench
