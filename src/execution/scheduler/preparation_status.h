#pragma once

#include <map>

#include "base/types.h"

namespace quorate::execution {

// Which nodes have reported that they have executed an announced task. The master counts as one of them.
enum class Readiness : uint8_t { kNoQuorum, kQuorum, kAllReachableNodes };

// What a master knows of its followers' preparations. The default stands for a cluster of one node.
struct PreparationStatus {
  bool has_followers = false;
  Readiness unreported_readiness = Readiness::kAllReachableNodes;
  std::map<Index, Readiness> readiness_by_announcement;
  uint64_t connection_count = 0;  // Grows when a peer connects. It may have restarted, and lost its attempts.

  Readiness get_readiness(Index announcement_index) const {
    const auto found = readiness_by_announcement.find(announcement_index);
    return found == readiness_by_announcement.end() ? unreported_readiness : found->second;
  }

  bool operator==(const PreparationStatus&) const = default;
};

}  // namespace quorate::execution
