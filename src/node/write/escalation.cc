#include "node/write/escalation.h"

namespace quorate::node {

std::vector<execution::Task> EscalationFilter::accept_writes(const Escalation& escalation, TimePoint now,
                                                             const ApplyFence& apply_fence) {
  std::vector<execution::Task> tasks;
  uint64_t& last_number = last_numbers_[escalation.origin];
  if (escalation.previous_number > last_number) return tasks;  // After a gap; the origin will resend.
  tasks.reserve(escalation.writes.size());
  for (const EscalatedWrite& write : escalation.writes) {
    if (write.number <= last_number) continue;
    last_number = write.number;
    tasks.push_back({
        .id = {escalation.origin, write.number},
        .connection_id = write.connection_id,
        .priority = write.priority,
        .received_at = now,
        .deadline = write.timeout_us ? now + std::chrono::microseconds(*write.timeout_us) : TimePoint::max(),
        .work = write.work,
    });
    tasks.back().lock_timeout_ms = write.lock_timeout_ms;
    if (write.lock_fence) apply_fence(escalation.term, *write.lock_fence, tasks.back());
  }
  return tasks;
}

}  // namespace quorate::node
