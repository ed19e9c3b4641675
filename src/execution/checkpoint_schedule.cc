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
  const auto entry_count = static_cast<double>(backlog.entry_count);
  return std::max({seconds / kLongCycleSeconds,
                   std::min(seconds / kShortCycleSeconds, entry_count / kShortCycleEntryCount),
                   entry_count / kMaxCycleEntryCount});
}

}  // namespace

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
