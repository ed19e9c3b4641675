#include "execution/checkpoint_schedule.h"

#include <algorithm>

namespace quorate::execution {
namespace {

// A restart replays up to about two cycles. A shorter cycle writes hot pages more often, so only a
// node with many entries to replay has the short one.
constexpr double kLongCycleSeconds = 30;
constexpr double kShortCycleSeconds = 5;
constexpr double kShortCycleEntryCount = 100'000;
constexpr double kMaxCycleEntryCount = 800'000;
constexpr double kCompletionFraction = 0.85;  // Of the cycle.

// A checkpoint's pages stay dirty until it ends.
constexpr double kDueDirtyFraction = 0.25;
constexpr double kMaxDirtyFraction = 0.5;

double get_cycle_fraction(const CheckpointBacklog& backlog) {
  const double seconds = std::chrono::duration<double>(backlog.age).count();
  const double counted_seconds = std::chrono::duration<double>(backlog.age - backlog.deferral).count();
  const auto entry_count = static_cast<double>(backlog.entry_count);
  return std::max({seconds / kLongCycleSeconds,
                   std::min(counted_seconds / kShortCycleSeconds, entry_count / kShortCycleEntryCount),
                   entry_count / kMaxCycleEntryCount});
}

}  // namespace

Duration get_checkpoint_deferral(Duration elapsed, bool is_data_cold, bool is_disk_congested) {
  if (is_data_cold) return {};
  return is_disk_congested ? elapsed : elapsed / 2;
}

double get_checkpoint_urgency(const CheckpointBacklog& backlog) {
  return std::max(get_cycle_fraction(backlog), backlog.dirty_fraction / kDueDirtyFraction);
}

double get_required_progress(const CheckpointBacklog& backlog) {
  if (std::max(backlog.initial_dirty_fraction, backlog.dirty_fraction) >= kMaxDirtyFraction) return 1;
  const double used_room = (backlog.dirty_fraction - backlog.initial_dirty_fraction) /
                           (kMaxDirtyFraction - backlog.initial_dirty_fraction);
  return std::min(1.0, std::max(get_cycle_fraction(backlog), used_room) / kCompletionFraction);
}

}  // namespace quorate::execution
