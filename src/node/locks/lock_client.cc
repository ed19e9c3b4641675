#include "node/locks/lock_client.h"

#include "base/limits.h"
#include "node/interrupt.h"

namespace quorate::node {
namespace {

constexpr Duration kExpiryInterval = std::chrono::milliseconds(5);

}  // namespace

void LockClient::submit(LockRequest request, Callback<LockOutcome> on_outcome) {
  if (request.lease && request.lease->is_lost) {
    if (on_outcome) on_outcome({});
    return;
  }
  const uint64_t request_id = on_outcome ? ++last_request_id_ : 0;
  unsent_operations_.push_back({request_id, request.connection_id, std::move(request.operation)});
  if (on_outcome) pending_[request_id] = {std::move(request.interrupt), std::move(on_outcome)};
}

void LockClient::flush(std::optional<Master> master, TimePoint now) {
  if (lease_ && master && master != lease_master_) end_lease();
  const bool is_in_use = lease_.use_count() > 1 || !pending_.empty() || !unsent_operations_.empty();
  if (master || !is_in_use) {
    masterless_since_.reset();
  } else if (!masterless_since_) {
    masterless_since_ = now;
  }
  if (!is_in_use) return;
  expire_requests(now);
  if (!lease_) {
    if (!master || unsent_operations_.empty()) return;
    lease_ = std::make_shared<LockLease>(++last_lease_number_);
    lease_master_ = *master;
  }
  if (unsent_operations_.empty() && now - sent_at_ < kLockHeartbeatInterval) return;
  sent_at_ = now;
  send_requests_(lease_master_.node,
                 {lease_master_.term, origin_, lease_->number, std::exchange(unsent_operations_, {})});
}

void LockClient::receive_replies(LockReplies replies) {
  if (!lease_ || replies.origin != origin_ || replies.lease_number != lease_->number) return;
  if (replies.has_lease_expired) return end_lease();
  for (auto& [request_id, result] : replies.results) {
    if (auto request = pending_.extract(request_id)) request.mapped().on_outcome({std::move(result), lease_});
  }
}

void LockClient::report_term(Term term) {
  if (lease_ && term != lease_master_.term) end_lease();
}

void LockClient::report_connected(NodeId peer) {
  if (lease_ && peer == lease_master_.node) end_lease();
}

// The master may still have the locks, so an empty operation starts the next lease, which releases them.
void LockClient::end_lease() {
  const bool was_in_use = lease_.use_count() > 1 || !pending_.empty();
  if (lease_) std::exchange(lease_, nullptr)->is_lost = true;
  unsent_operations_.clear();
  if (was_in_use) unsent_operations_.push_back({.operation = ReleaseLocks()});
  for (auto& [request_id, request] : std::exchange(pending_, {})) request.on_outcome({});
}

void LockClient::expire_requests(TimePoint now) {
  if (now < next_expiry_at_) return;
  next_expiry_at_ = now + kExpiryInterval;
  const bool has_no_master = masterless_since_ && now - *masterless_since_ > limits::kMaxMasterWait;
  for (auto next = pending_.begin(); next != pending_.end();) {
    std::optional<Error> error = poll_interrupt(next->second.interrupt, now);
    if (!error && has_no_master)
      error = {sqlstate::kCannotConnectNow, "this node has no master with a quorum, or is catching up"};
    if (!error) {
      ++next;
      continue;
    }
    next->second.on_outcome({.error = std::move(error)});
    next = pending_.erase(next);
  }
  if (has_no_master) end_lease();
}

}  // namespace quorate::node
