#include "base/cpu/cpu_plan.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace quorate {
namespace {

constexpr size_t kMaxUsefulWorkerCount = 6;  // Past this, conflicts and the sequencer take the gain.
// With fewer, one reserved CPU would leave the other threads too little for a step in the load.
constexpr size_t kMinCpuCount = 4;
constexpr size_t kMinSharedCpuCount = 2;
constexpr double kMaxSharedCpuLoad = 0.8;
// Once the other threads use this share of the CPUs, and more than the workers, they need the idle time of
// every CPU.
constexpr double kMaxOtherThreadShare = 0.4;
// An idle neighbor cannot be told from none, so ownership needs this much usage as its evidence.
constexpr double kMinOwnUsage = 0.15;
// The kernel works for the node too: with cold data and tunneled links, for a third of its usage. Ownership
// starts below this share of the node's usage, and ends above that share plus kMaxForeignUsage.
constexpr double kMaxForeignShare = 0.5;
constexpr double kMaxForeignUsage = 0.4;
constexpr Duration kSharingMemory = std::chrono::seconds(5);
constexpr double kSmoothingFactor = 0.3;
constexpr double kDemandDecay = 0.9;
constexpr size_t kMinReservedCountToLend = 3;
constexpr double kMaxLenderUsage = 0.15;
constexpr double kWorkerUsageMargin = 0.25;
// In a surge, the front end's usage is over these multiples of its mean, of the workers' usage, and of the
// number of CPUs that are never reserved. Pipelined commands stay below the second at any rate.
constexpr double kSurgeGrowth = 2;
constexpr double kSurgeWorkerRatio = 0.6;
constexpr double kSurgeSharedCpuLoad = 0.35;
constexpr Duration kSurgeDuration = std::chrono::milliseconds(700);  // The means have then caught up.

}  // namespace

size_t get_worker_count(size_t cpu_count) {
  return std::clamp<size_t>(cpu_count < kMinCpuCount ? cpu_count / 2 : (cpu_count + 1) / 2, 1,
                            kMaxUsefulWorkerCount);
}

size_t get_replay_worker_count(size_t cpu_count) {
  return std::max(get_worker_count(cpu_count), std::min<size_t>(cpu_count - 1, 3));
}

size_t CpuPlan::update(const Usage& usage, TimePoint now) {
  const size_t reserved_count = count_reserved_cpus(usage, now);
  const bool was_polling =
      std::exchange(may_workers_poll_, usage.benefits_from_polling && reserved_count > 0);
  // Only a whole period under the load shows whether the last worker is needed.
  may_network_poll_ = was_polling && may_workers_poll_ && reserved_count >= kMinReservedCountToLend &&
                      usage.last_worker < kMaxLenderUsage;
  return reserved_count;
}

// The means take half a second to show a step in the rate of blocks or reads, and a confined front end builds
// a backlog meanwhile. See journal/block-speed.md.
bool CpuPlan::detect_front_end_surge(const Usage& usage, TimePoint now) {
  const auto shared_count = static_cast<double>(usage.cpu_count - get_worker_count(usage.cpu_count));
  if (usage.front_end > std::max({kSurgeGrowth * front_end_usage_, kSurgeWorkerRatio * usage.workers,
                                  kSurgeSharedCpuLoad * shared_count}))
    surge_until_ = now + kSurgeDuration;
  front_end_usage_ = std::lerp(front_end_usage_, usage.front_end, kSmoothingFactor);
  return now < surge_until_ && !usage.is_shedding_load;
}

size_t CpuPlan::count_reserved_cpus(const Usage& usage, TimePoint now) {
  own_usage_ = std::lerp(own_usage_, usage.workers + usage.other_threads, kSmoothingFactor);
  other_process_usage_ = std::lerp(other_process_usage_, usage.other_processes, kSmoothingFactor);
  other_thread_usage_ = std::lerp(other_thread_usage_, usage.other_threads, kSmoothingFactor);
  other_thread_demand_ = std::max(other_thread_demand_ * kDemandDecay, usage.other_threads);
  const double excess_usage = other_process_usage_ - own_usage_ * kMaxForeignShare;
  if (excess_usage > kMaxForeignUsage) {
    owns_cpus_ = false;
    shared_until_ = now + kSharingMemory;
  } else if (excess_usage < 0 && own_usage_ > kMinOwnUsage && now >= shared_until_) {
    owns_cpus_ = true;
  }
  owns_cpus_ &= usage.cpu_count >= kMinCpuCount;
  if (detect_front_end_surge(usage, now) || !owns_cpus_) return 0;
  // The kernel's work for the disk and the network runs on the shared CPUs too.
  const double shared_demand = other_thread_demand_ + std::max(other_process_usage_, 0.0);
  const size_t shared_count = std::clamp(static_cast<size_t>(std::ceil(shared_demand / kMaxSharedCpuLoad)),
                                         kMinSharedCpuCount, usage.cpu_count);
  const size_t kept_count =
      usage.is_shedding_load && !may_workers_poll_ ? std::lround(usage.workers + kWorkerUsageMargin) : 0;
  const bool do_other_threads_dominate =
      other_thread_usage_ >
      std::max(own_usage_ / 2, kMaxOtherThreadShare * static_cast<double>(usage.cpu_count));
  const size_t spare_count =
      do_other_threads_dominate && !usage.is_shedding_load ? 0 : usage.cpu_count - shared_count;
  return std::min(get_worker_count(usage.cpu_count), std::max(kept_count, spare_count));
}

}  // namespace quorate
