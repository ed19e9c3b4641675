#include "base/cpu/thread_separation.h"

#include <algorithm>
#include <cmath>

#include "base/cpu/cpu_plan.h"

namespace quorate {
namespace {

// With fewer, the last worker is needed at a moderate load.
constexpr size_t kMinWorkerCount = 3;
constexpr double kSmoothingFactor = 0.3;
// A full group has room again once its load has been under this share of the limit for kMinFullDuration.
constexpr double kRecoveryFactor = 0.9;
constexpr Duration kMinFullDuration = std::chrono::seconds(1);

}  // namespace

bool ThreadSeparation::LoadLimit::update(double load, TimePoint now) {
  mean_load_ = std::lerp(mean_load_, load, kSmoothingFactor);
  if (mean_load_ > max_load_ * (now < full_until_ ? kRecoveryFactor : 1))
    full_until_ = now + kMinFullDuration;
  return now >= full_until_;
}

size_t ThreadSeparation::count_front_end_cpus(size_t cpu_count) {
  return std::max<size_t>(cpu_count - get_replay_worker_count(cpu_count), 2) - 1;
}

ThreadSeparation::Level ThreadSeparation::update(const Usage& usage, TimePoint now) {
  const Level level = select_background_level(usage, now);
  const bool is_spread = should_spread(usage, now);
  if (level != Level::kNone) return level;
  if (is_spread) return Level::kSpread;
  return usage.owns_cpus && usage.reserved_count == 0 ? Level::kFirstWorker : Level::kNone;
}

bool ThreadSeparation::should_spread(const Usage& usage, TimePoint now) {
  const auto front_end_cpu_count = static_cast<double>(count_front_end_cpus(usage.cpu_count));
  const bool has_front_end_room = front_end_cpus_.update(usage.front_end / front_end_cpu_count, now);
  const bool are_workers_busy = !workers_.update(usage.workers, now);
  const bool do_workers_dominate =
      front_end_share_.update(usage.front_end / std::max(usage.workers, 1.0), now);
  return usage.reserved_count > 0 && !usage.is_shedding_load && has_front_end_room && are_workers_busy &&
         do_workers_dominate;
}

ThreadSeparation::Level ThreadSeparation::select_background_level(const Usage& usage, TimePoint now) {
  const size_t worker_count = get_worker_count(usage.cpu_count);
  if (worker_count < kMinWorkerCount) return Level::kNone;
  const auto shared_count = static_cast<double>(usage.cpu_count - worker_count);
  const bool has_last_cpu_room = last_cpu_.update(usage.last_worker + usage.background, now);
  const bool has_shared_room = shared_cpus_.update((usage.network + usage.foreground) / shared_count, now);
  const bool has_foreground_room = foreground_cpus_.update(usage.foreground / (shared_count - 1), now);
  // The plan counts the background threads as demand for shared CPUs, so it may reserve one fewer.
  if (usage.reserved_count + 1 < worker_count || !has_last_cpu_room || !has_shared_room) return Level::kNone;
  return has_foreground_room ? Level::kNetwork : Level::kBackground;
}

}  // namespace quorate
