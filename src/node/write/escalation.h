// How writes travel from their origin to the master. No reply travels back: the origin finds each
// outcome in the log.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <vector>

#include "execution/scheduler/command_queue.h"
#include "node/admission/lag_monitor.h"
#include "node/locks/lock_operation.h"

namespace quorate::node {

struct EscalatedWrite {
  uint64_t number = 0;
  uint64_t connection_id = 0;
  Priority priority = Priority::kNormal;
  std::optional<uint64_t> timeout_us;  // Relative, since clocks differ.
  SharedBytes work;
  std::optional<LockFence> lock_fence;
  uint32_t lock_timeout_ms = 0;
};

struct Escalation {
  Term term;
  execution::OriginId origin;
  // The number of the write sent before these, or 0 if they start with the oldest one without an entry.
  // With cancellations: the number of the origin's last write at their time.
  uint64_t previous_number = 0;
  std::vector<EscalatedWrite> writes;
  std::vector<uint64_t> cancelled_connection_ids;
  std::vector<Index> prepared_indexes;     // See Engine::list_finished_preparations.
  std::optional<LagMonitor::Probe> probe;  // It travels from the master, with `term`.
  std::optional<uint64_t> lag_us;          // The answer.
  bool is_refusing = false;  // With `lag_us`: the sender refuses writes. With `probe`: some voter does.
  // From the master, with `term`: all connections of `origin` whose writes wait for a large COPY or a lock.
  std::optional<std::vector<uint64_t>> waiting_connection_ids;
};

// See LockRouter::apply_fence.
using ApplyFence = std::function<void(Term, LockFence, execution::Task&)>;

// The master's end, for one term. It passes on each origin's writes once and in order, although a broken
// link loses some messages and makes the origin repeat others.
class EscalationFilter {
 public:
  std::vector<execution::Task> accept_writes(const Escalation& escalation, TimePoint now,
                                             const ApplyFence& apply_fence = {});
  // False once a later write has arrived. The cancellations have preceded it, and a copy must not stop it.
  bool accepts_cancellations(const Escalation& escalation) {
    return last_numbers_[escalation.origin] <= escalation.previous_number;
  }

 private:
  absl::flat_hash_map<execution::OriginId, uint64_t> last_numbers_;
};

}  // namespace quorate::node
