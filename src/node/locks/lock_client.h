#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "node/database.h"
#include "node/locks/lock_messages.h"

namespace quorate::node {

// A node's end of the locks. It passes its connections' operations to the master, and renews their lease. It
// has no I/O and no clock. Not thread-safe.
class LockClient {
 public:
  struct Master {
    NodeId node;
    Term term;

    bool operator==(const Master&) const = default;
  };

  LockClient(execution::OriginId origin, std::function<void(NodeId, LockRequests)> send_requests)
      : origin_(origin), send_requests_(std::move(send_requests)) {}

  // It is sent by the next flush that has a master. `on_outcome` may be empty.
  void submit(LockRequest request, Callback<LockOutcome> on_outcome);
  // Call at least every few milliseconds.
  void flush(std::optional<Master> master, TimePoint now);
  void receive_replies(LockReplies replies);

  // Each ends a lease that does not outlast the event.
  void report_term(Term term);
  void report_connected(NodeId peer);

 private:
  struct PendingRequest {
    Interrupt interrupt;
    Callback<LockOutcome> on_outcome;
  };

  void end_lease();
  void expire_requests(TimePoint now);

  const execution::OriginId origin_;
  const std::function<void(NodeId, LockRequests)> send_requests_;

  std::shared_ptr<LockLease> lease_;  // Null until a request needs one.
  Master lease_master_;
  uint64_t last_lease_number_ = 0;
  uint64_t last_request_id_ = 0;
  std::vector<NumberedLockOperation> unsent_operations_;
  absl::btree_map<uint64_t, PendingRequest> pending_;
  std::optional<TimePoint> masterless_since_;  // While it has work for one.
  TimePoint sent_at_;
  TimePoint next_expiry_at_;
};

}  // namespace quorate::node
