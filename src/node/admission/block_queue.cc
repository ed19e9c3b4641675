#include "node/admission/block_queue.h"

#include "node/interrupt.h"

namespace quorate::node {

BlockTicket BlockQueue::try_admit(Priority priority) {
  return get_lane(priority).has_waiters ? nullptr : admission_.try_admit_block(priority);
}

void BlockQueue::add_waiter(Priority priority, Interrupt interrupt, TimePoint now,
                            Callback<BlockTicketOrError> on_outcome) {
  const std::lock_guard lock(mutex_);
  get_lane(priority).waiters.push_back({std::move(interrupt), now, std::move(on_outcome)});
  get_lane(priority).has_waiters = true;
}

void BlockQueue::poll(TimePoint now) {
  Outcomes outcomes;
  for (const Priority priority : {Priority::kHigh, Priority::kNormal, Priority::kLow}) {
    if (get_lane(priority).has_waiters) take_outcomes(priority, now, outcomes);
  }
  for (auto& [on_outcome, outcome] : outcomes) on_outcome(std::move(outcome));
}

// An interrupt takes effect at the head of the lane, so within kMaxWait.
void BlockQueue::take_outcomes(Priority priority, TimePoint now, Outcomes& outcomes) {
  const std::lock_guard lock(mutex_);
  Lane& lane = get_lane(priority);
  for (; !lane.waiters.empty(); lane.waiters.pop_front()) {
    Waiter& waiter = lane.waiters.front();
    BlockTicketOrError outcome;
    if (std::optional<Error> error = poll_interrupt(waiter.interrupt, now)) {
      outcome = std::move(*error);
    } else if (BlockTicket ticket = admission_.try_admit_block(priority)) {
      outcome = std::move(ticket);
    } else if (now - waiter.arrived_at >= kMaxWait) {
      outcome = admission_.refuse_write(priority);
    } else {
      return;
    }
    outcomes.emplace_back(std::move(waiter.on_outcome), std::move(outcome));
  }
  lane.has_waiters = false;
}

}  // namespace quorate::node
