#include "node/locks/lock_server.h"

namespace quorate::node {
namespace {

constexpr Duration kExpiryInterval = std::chrono::milliseconds(20);
// For a node that answers the heartbeats of consensus. Its own may be queued behind a large write.
constexpr Duration kReachableLeaseTimeout = std::chrono::seconds(30);

}  // namespace

void LockServer::receive_requests(NodeId node, LockRequests requests, TimePoint now) {
  // The sender may already know of a write whose locks are due for release.
  resume_writers(now);
  Client& client = clients_[node];
  if (client.origin != requests.origin || client.lease_number != requests.lease_number) {
    const uint64_t former_id =
        std::exchange(client, {++last_client_id_, requests.origin, requests.lease_number}).id;
    release_client(former_id, now);
  }
  client.heard_at = now;
  client.is_idle = false;
  if (client.has_expired) {
    host_.send_replies(node, {client.origin, client.lease_number, /*has_lease_expired=*/true});
  } else {
    for (NumberedLockOperation& operation : requests.operations) {
      const LockOwner owner{client.id, operation.connection_id};
      run_operation(owner, std::move(operation), now);
    }
  }
  send_results();
}

bool LockServer::admit_write(execution::Task& task, LockFence fence) {
  const auto client = std::ranges::find_if(clients_, [&](const auto& entry) {
    return entry.second.origin == task.id.origin && entry.second.lease_number == fence.lease_number &&
           !entry.second.has_expired;
  });
  if (client == clients_.end() || !table_.has_locks({client->second.id, task.connection_id}))
    return !fence.is_required;
  task.lock_client_id = client->second.id;
  task.lock_token = std::make_shared<execution::LockToken>();
  Writer& writer = writers_[{task.lock_client_id, task.connection_id}];
  writer.tokens.push_back(task.lock_token);
  if (!fence.released_locks.empty()) {
    writer.operations.push_back(
        {.operation = ReleaseLocks{.locks = std::move(fence.released_locks), .has_written = true}});
  }
  return true;
}

// The write of a holder queues up in that holder's name, to reveal deadlocks.
void LockServer::start_row_wait(execution::RowWait wait, TimePoint now) {
  const std::shared_ptr<execution::LockToken> token = wait.token.lock();
  if (!token) return;
  const uint64_t wait_id = ++last_row_wait_id_;
  if (token->first_wait_id == 0) token->first_wait_id = wait_id;
  const LockOwner owner =
      wait.owner.client_id != 0 ? wait.owner : LockOwner{.connection_id = token->first_wait_id};
  Writer& writer = writers_[owner];
  writer.tokens.push_back(token);
  writer.operations.push_back({.operation = ReleaseLocks{.locks = wait.rows}});
  table_.acquire(owner, wait_id,
                 {.locks = std::move(wait.rows),
                  .wait = sql::LockWait::kImplicit,
                  .timeout_ms = wait.timeout_ms,
                  .holds_load = wait.changes_schema},
                 now, wait.implicit_end_time);
  waiting_writes_[wait_id] = {.id = wait.id, .owner = owner, .token = token};
  if (has_lost_lease(owner)) table_.release(owner, {}, Index(), now);  // Ends the wait.
}

void LockServer::poll(TimePoint now) {
  // While this thread stalls, the nodes' messages wait in its sockets.
  if (const Duration stall = now - std::exchange(polled_at_, now); stall > kLockHeartbeatInterval) {
    for (auto& [node, client] : clients_) client.heard_at = std::min(now, client.heard_at + stall);
  }
  resume_writers(now);
  for (execution::RowWait& wait : locked_rows_.take_waits()) start_row_wait(std::move(wait), now);
  if (now >= next_expiry_at_) {
    next_expiry_at_ = now + kExpiryInterval;
    table_.expire_waits(now);
    resolve_load_deadlocks(now);
    expire_leases(now);
  }
  send_results();
}

std::vector<sql::LockActivity> LockServer::list_locks() const {
  std::vector<sql::LockActivity> rows;
  for (LockTable::Row& row : table_.list_locks()) {
    row.lock.mode = sql::get_client_mode(row.lock.mode);
    for (const auto& [node, client] : clients_) {
      if (client.id == row.owner.client_id)
        rows.push_back({node, row.owner.connection_id, row.lock, row.is_granted});
    }
  }
  return rows;
}

void LockServer::run_operation(LockOwner owner, NumberedLockOperation operation, TimePoint now) {
  if (const auto writer = writers_.find(owner); writer != writers_.end())
    return writer->second.operations.push_back(std::move(operation));
  if (auto* acquire = std::get_if<AcquireLocks>(&operation.operation))
    return table_.acquire(owner, operation.request_id, std::move(*acquire), now);
  table_.release(owner, std::get<ReleaseLocks>(operation.operation), host_.get_installed_index(), now);
  if (operation.request_id != 0) add_result(owner, {operation.request_id});
}

bool LockServer::has_lost_lease(LockOwner owner) const {
  return owner.client_id != 0 && std::ranges::none_of(clients_, [&](const auto& entry) {
           return entry.second.id == owner.client_id && !entry.second.has_expired;
         });
}

void LockServer::release_client(uint64_t client_id, TimePoint now) {
  if (client_id == 0) return;  // A node has had no earlier lease. The writes without locks have this ID.
  for (const LockOwner owner : table_.list_owners(client_id)) {
    // The locks last as long as the owner's write, so that must not wait for another client.
    if (writers_.contains(owner)) table_.release(owner, {}, Index(), now);
    run_operation(owner, {.operation = ReleaseLocks{.releases_all = true, .has_written = true}}, now);
  }
}

void LockServer::resume_writers(TimePoint now) {
  for (auto next = writers_.begin(); next != writers_.end();) {
    const auto current = next++;
    if (!std::ranges::all_of(current->second.tokens, &std::weak_ptr<execution::LockToken>::expired)) continue;
    auto writer = writers_.extract(current);
    for (NumberedLockOperation& operation : writer.mapped().operations)
      run_operation(writer.key(), std::move(operation), now);
  }
}

void LockServer::resolve_load_deadlocks(TimePoint now) {
  const auto waits_for_load = [](const std::weak_ptr<execution::LockToken>& weak_token) {
    const std::shared_ptr<execution::LockToken> token = weak_token.lock();
    return token && token->has_waited_for_load;
  };
  std::vector<LockOwner> load_waiters;
  for (const auto& [owner, writer] : writers_) {
    if (std::ranges::any_of(writer.tokens, waits_for_load)) load_waiters.push_back(owner);
  }
  if (!load_waiters.empty()) table_.resolve_load_deadlock(load_waiters, now);
}

// A lease without locks does not expire, so its next request needs no second attempt.
void LockServer::expire_leases(TimePoint now) {
  for (auto& [node, client] : clients_) {
    const Duration silence = now - client.heard_at;
    if (client.is_idle || client.has_expired || silence < kLockLeaseTimeout) continue;
    client.is_idle = table_.list_owners(client.id).empty();
    if (client.is_idle || (silence < kReachableLeaseTimeout && host_.is_reachable(node))) continue;
    client.has_expired = true;
    release_client(client.id, now);
    host_.send_replies(node, {client.origin, client.lease_number, /*has_lease_expired=*/true});
  }
}

void LockServer::add_result(LockOwner owner, NumberedLockResult result) {
  for (auto& [node, client] : clients_) {
    if (client.id == owner.client_id && !client.has_expired)
      return client.results.push_back(std::move(result));
  }
}

void LockServer::send_results() {
  std::vector<execution::CommandId> resumed_ids;
  for (LockTable::Reply& reply : table_.take_replies()) {
    if (reply.is_for_write) {
      const execution::RowWait wait = std::move(waiting_writes_.extract(reply.request_id).mapped());
      const LockStatus status = reply.result.status;
      if (const std::shared_ptr<execution::LockToken> token = wait.token.lock())
        token->make_wait_error = has_lost_lease(wait.owner)        ? make_lost_lock_error
                                 : status == LockStatus::kTimeout  ? sql::make_lock_timeout_error
                                 : status == LockStatus::kDeadlock ? sql::make_deadlock_error
                                                                   : nullptr;
      resumed_ids.push_back(wait.id);
    } else {
      add_result(reply.owner, {reply.request_id, std::move(reply.result)});
    }
  }
  if (!resumed_ids.empty()) host_.resume_writes(std::move(resumed_ids));
  for (auto& [node, client] : clients_) {
    if (client.results.empty()) continue;
    host_.send_replies(node, {client.origin, client.lease_number, /*has_lease_expired=*/false,
                              std::exchange(client.results, {})});
  }
}

}  // namespace quorate::node
