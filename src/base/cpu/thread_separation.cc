#include "base/cpu/thread_separation.h"

#include <cmath>

#include "base/cpu/cpu_plan.h"

namespace quorate {
namespace {

// With fewer, the last worker is needed at a moderate load.
constexpr size_t kMinWorkerCount = 3;
constexpr double kSmoothingFactor = 0.3;
// A separation ends above either load, and starts only below kStartFactor times both.
constexpr double kMaxForegroundLoad = 0.85;
constexpr double kMaxLastCpuLoad = 0.75;
constexpr double kStartFactor = 0.9;
constexpr Duration kMinMergedDuration = std::chrono::seconds(1);

}  // namespace

bool ThreadSeparation::update(const Usage& usage, TimePoint now) {
  const size_t worker_count = get_worker_count(usage.cpu_count);
  // The plan counts the background threads, which the last worker's CPU would take, as demand for shared
  // CPUs.
  if (worker_count < kMinWorkerCount || usage.reserved_count + 1 < worker_count) return is_separated_ = false;
  foreground_load_ =
      std::lerp(foreground_load_, usage.foreground / static_cast<double>(usage.cpu_count - worker_count - 1),
                kSmoothingFactor);
  last_cpu_load_ = std::lerp(last_cpu_load_, usage.last_worker + usage.background, kSmoothingFactor);
  const double factor = is_separated_ ? 1 : kStartFactor;
  const bool has_room =
      foreground_load_ < factor * kMaxForegroundLoad && last_cpu_load_ < factor * kMaxLastCpuLoad;
  if (!has_room) merged_until_ = now + kMinMergedDuration;
  return is_separated_ = now >= merged_until_;
}

}  // namespace quorate
