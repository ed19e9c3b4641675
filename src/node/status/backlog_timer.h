#pragma once

#include "base/types.h"

namespace quorate::node {

// Measures how long a node takes to reach an index that the cluster has committed. Not thread-safe.
class BacklogTimer {
 public:
  // Returns the age of an earlier `commit_index` that `reached_index` is still below, or zero.
  Duration update(Index commit_index, Index reached_index, TimePoint now) {
    if (reached_index >= marker_index_) {
      marker_index_ = commit_index;
      marker_time_ = now;
    }
    return now - marker_time_;
  }

 private:
  Index marker_index_;
  TimePoint marker_time_;
};

}  // namespace quorate::node
