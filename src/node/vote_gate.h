#pragma once

#include <algorithm>
#include <atomic>

#include "base/types.h"

namespace quorate::node {

// Decides whether a finished flush or execution is worth waking the network thread for. A vote needs both, so
// the first of the two can wait for the second. The thread takes them in its next turn either way.
// Thread-safe.
class VoteGate {
 public:
  // These return whether to request a turn.
  bool record_flush(Index index) {
    flushed_index_ = index;
    return role_ != Role::kLoadedMaster && can_raise_vote();
  }
  bool record_execution(Index index) {
    executed_index_ = index;
    return role_ != Role::kFollower || can_raise_vote();
  }

  // A master must send each batch at once. Under load its own vote travels with the next one.
  enum class Role : uint8_t { kMaster, kLoadedMaster, kFollower };
  void update(Role role, Index voted_index) {
    role_ = role;
    voted_index_ = voted_index;
  }

 private:
  bool can_raise_vote() const {
    return std::min(flushed_index_.load(), executed_index_.load()) > voted_index_.load();
  }

  std::atomic<Role> role_ = Role::kMaster;
  std::atomic<Index> flushed_index_;
  std::atomic<Index> executed_index_;
  std::atomic<Index> voted_index_;
};

}  // namespace quorate::node
