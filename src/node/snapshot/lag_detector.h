#pragma once

#include "base/types.h"

namespace quorate::node {

// Decides whether this node is so far behind the cluster that its clients are better served by another node.
// No clock; not thread-safe.
class LagDetector {
 public:
  // `commit_index` is the highest that any node is known to have committed.
  void update(Index commit_index, Index executed_index, TimePoint now);
  // Ends the stricter limit that applies to a node that has just started.
  void end_start_up() { is_starting_ = false; }
  bool is_lagging() const { return is_lagging_; }

 private:
  // A sample of `commit_index`, replaced once this node has executed it.
  Index marker_index_;
  TimePoint marker_time_;
  bool is_starting_ = true;
  bool is_lagging_ = false;
};

}  // namespace quorate::node
