#pragma once

#include <optional>

#include "base/types.h"

namespace quorate::node {

// Decides whether this node is so far behind the cluster that its clients are better served by another node.
// No clock; not thread-safe.
class LagDetector {
 public:
  // `commit_index` is the highest that any node is known to have committed. `is_executing` means that
  // this node has entries to execute, and a disk that responds.
  void update(Index commit_index, Index executed_index, bool is_executing, TimePoint now);
  // Ends the stricter limits that apply to a node that has just started.
  void end_start_up() { is_starting_ = false; }
  bool is_lagging() const { return is_lagging_; }

 private:
  // A sample of `commit_index`, replaced once this node has executed it.
  Index marker_index_;
  TimePoint marker_time_;
  Index executed_index_;
  TimePoint entry_start_time_;              // When execution of the entry after `executed_index_` began.
  Duration longest_entry_time_{};           // Since `marker_time_`.
  std::optional<TimePoint> progress_time_;  // When this node last executed an entry, or lacked none.
  bool is_starting_ = true;
  bool is_lagging_ = false;
};

}  // namespace quorate::node
