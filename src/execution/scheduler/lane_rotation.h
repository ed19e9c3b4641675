#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "execution/entry.h"

namespace quorate::execution {

// A queue in which origins take turns, and each origin's lanes are first in, first out. Not thread-safe.
template <typename Lane>
class LaneRotation {
 public:
  size_t get_size() const { return size_; }

  void push_back(OriginId origin, Lane& lane) { count_lane(origin).push_back(&lane); }
  void push_front(OriginId origin, Lane& lane) { count_lane(origin).push_front(&lane); }

  // Requires a lane.
  Lane& pop() {
    do {
      origin_index_ = (origin_index_ + 1) % origins_.size();
    } while (origins_[origin_index_].lanes.empty());
    std::deque<Lane*>& lanes = origins_[origin_index_].lanes;
    Lane& lane = *lanes.front();
    lanes.pop_front();
    --size_;
    return lane;
  }

  // Returns the lane behind `offset` others from the origin that pop has served last, or null.
  const Lane* find_upcoming_lane(size_t offset) const {
    const std::deque<Lane*>& lanes = origins_[origin_index_].lanes;
    return offset < lanes.size() ? lanes[offset] : nullptr;
  }

  // Removes the lanes for which `should_remove`, called once for each Lane*, returns true.
  template <typename Predicate>
  void remove_if(Predicate should_remove) {
    for (OriginQueue& queue : origins_) size_ -= std::erase_if(queue.lanes, should_remove);
  }

 private:
  struct OriginQueue {
    OriginId origin;
    std::deque<Lane*> lanes;
  };

  // Returns the queue to which the caller must add the lane.
  std::deque<Lane*>& count_lane(OriginId origin) {
    ++size_;
    auto queue = std::ranges::find(origins_, origin, &OriginQueue::origin);
    if (queue == origins_.end()) {
      // Origins change as nodes restart, so a new one takes over an empty queue.
      queue = std::ranges::find_if(origins_, [](const OriginQueue& other) { return other.lanes.empty(); });
      if (queue == origins_.end()) queue = origins_.emplace(queue);
      queue->origin = origin;
    }
    return queue->lanes;
  }

  std::vector<OriginQueue> origins_;  // As many as there are nodes.
  size_t origin_index_ = 0;           // Of the origin served last.
  size_t size_ = 0;
};

}  // namespace quorate::execution
