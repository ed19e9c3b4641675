#include "node/snapshot/lag_detector.h"

#include <algorithm>
#include <utility>

namespace quorate::node {
namespace {

// The counts detect a gap at once. The delay detects a backlog of expensive entries.
constexpr uint64_t kMaxStartUpLagCount = 2'000;
constexpr uint64_t kMaxLagCount = 100'000;
constexpr Duration kMaxStartUpLagDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxLagDelay = std::chrono::seconds(2);
// A node that is this near is current, even while one long command holds it up.
constexpr uint64_t kCurrentLagCount = 100;
constexpr Duration kCurrentLagDelay = std::chrono::milliseconds(100);
// Exceeds the transfer of the largest batch.
constexpr Duration kMaxStarvationDelay = std::chrono::seconds(10);

}  // namespace

void LagDetector::update(Index commit_index, Index executed_index, bool is_executing, TimePoint now) {
  if (is_executing || executed_index != executed_index_ || executed_index >= commit_index)
    progress_time_ = now;
  if (std::exchange(executed_index_, executed_index) != executed_index || !is_executing)
    entry_start_time_ = now;
  longest_entry_time_ = std::max(longest_entry_time_, now - entry_start_time_);
  const Duration delay = now - marker_time_;
  const bool has_reached_marker = executed_index >= marker_index_;
  if (commit_index > executed_index + (is_starting_ ? kMaxStartUpLagCount : kMaxLagCount) ||
      now - progress_time_.value_or(now) > kMaxStarvationDelay) {
    is_lagging_ = true;
  } else if (commit_index <= executed_index + kCurrentLagCount) {
    is_lagging_ = false;
  } else {
    // One long command is no backlog, even if the other nodes had executed it ahead and commit meanwhile.
    const bool is_late = delay > (is_starting_ ? kMaxStartUpLagDelay : kMaxLagDelay + longest_entry_time_);
    is_lagging_ = has_reached_marker ? is_lagging_ && delay > kCurrentLagDelay : is_lagging_ || is_late;
  }
  if (has_reached_marker) {
    marker_index_ = commit_index;
    marker_time_ = now;
    longest_entry_time_ = {};
  }
}

}  // namespace quorate::node
