#pragma once

#include <deque>
#include <mutex>

#include "node/admission/admission.h"
#include "node/database.h"

namespace quorate::node {

// The interactive blocks that wait for Admission, oldest first for each priority. A refused block has cost
// the front end four requests, where a committed one costs six. A waiting block costs nothing, and holds back
// its client's next one. Thread-safe.
class BlockQueue {
 public:
  static constexpr Duration kMaxWait = std::chrono::milliseconds(500);

  explicit BlockQueue(Admission& admission) : admission_(admission) {}

  // Returns null if the block must wait.
  BlockTicket try_admit(Priority priority);
  // `on_outcome` gets 53000 after kMaxWait, or the error of `interrupt`. It must not block.
  void add_waiter(Priority priority, Interrupt interrupt, TimePoint now,
                  Callback<BlockTicketOrError> on_outcome);
  // Call about every millisecond.
  void poll(TimePoint now);

 private:
  struct Waiter {
    Interrupt interrupt;
    TimePoint arrived_at;
    Callback<BlockTicketOrError> on_outcome;
  };
  struct Lane {
    std::deque<Waiter> waiters;
    std::atomic<bool> has_waiters = false;
  };
  using Outcomes = std::vector<std::pair<Callback<BlockTicketOrError>, BlockTicketOrError>>;

  Lane& get_lane(Priority priority) { return lanes_[static_cast<size_t>(priority)]; }
  void take_outcomes(Priority priority, TimePoint now, Outcomes& outcomes);

  Admission& admission_;
  std::mutex mutex_;
  std::array<Lane, kPriorityCount> lanes_;
};

}  // namespace quorate::node
