#include "base/cpu/thread_separation.h"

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

ThreadSeparation::Level ThreadSeparation::update(const Usage& usage, TimePoint now) {
  const Level level = select_background_level(usage, now);
  if (level != Level::kNone) return level;
  return usage.owns_cpus && usage.reserved_count == 0 ? Level::kFirstWorker : Level::kNone;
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
