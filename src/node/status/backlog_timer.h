#pragma once

#include "base/types.h"

namespace quorate::node {

// Measures how long a node takes to reach an index that other nodes have reached. Not thread-safe.
class BacklogTimer {
 public:
  // Returns the age of an earlier `target_index` that `reached_index` is still below, or zero. `target_index`
  // falls when a new master drops uncommitted entries.
  Duration update(Index target_index, Index reached_index, TimePoint now) {
    marker_index_ = std::min(marker_index_, target_index);
    if (reached_index >= marker_index_) {
      marker_index_ = target_index;
      marker_time_ = now;
    }
    return now - marker_time_;
  }

 private:
  Index marker_index_;
  TimePoint marker_time_;
};

}  // namespace quorate::node
