#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "node/database.h"

namespace quorate::node {

struct SubmittedWrite {
  ConnectionId connection_id = 0;
  Priority priority = Priority::kNormal;
  TimePoint submitted_at;
  TimePoint deadline = TimePoint::max();
  SharedBytes work;  // An encoded execution::Work.
  Callback<WriteOutcome> on_outcome;
  bool is_idempotent = false;  // See WriteRequest.
  std::shared_ptr<const LockFence> lock_fence;
  uint32_t lock_timeout_ms = 0;
};

// Holds retries that wait for an equal attempt at the same node, so that they cost the master no execution
// and no log entry. A connection has at most one retry here. Not thread-safe.
class RetryTable {
 public:
  // Lets retries join `attempt`, which must not move until it has been removed.
  void add_attempt(const SubmittedWrite& attempt);
  // Returns the retries that have joined it.
  std::vector<SubmittedWrite> remove_attempt(const SubmittedWrite& attempt);

  // Moves `write` into the table if it may share the outcome of an attempt.
  bool try_join(SubmittedWrite& write);
  std::optional<SubmittedWrite> take_retry(ConnectionId connection_id);

 private:
  struct Attempt {
    const SubmittedWrite* write = nullptr;
    absl::flat_hash_set<ConnectionId> retry_connection_ids;
  };

  absl::flat_hash_map<std::string_view, Attempt> attempts_by_work_;
  absl::flat_hash_map<ConnectionId, SubmittedWrite> retries_;
};

}  // namespace quorate::node
