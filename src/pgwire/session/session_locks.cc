#include "pgwire/session/session_locks.h"

#include "pgwire/errors.h"

namespace quorate::pgwire {
namespace {

using sql::Lock;
using sql::LockWait;
using Action = sql::LockProbe::Action;

// A release that the master has not confirmed by then takes effect when it arrives, or with the end of the
// lease.
constexpr Duration kReleaseTimeout = std::chrono::seconds(2);

[[noreturn]] void throw_lost_session_lock() {
  throw FatalError(Error{.sqlstate = sqlstate::kAdminShutdown,
                         .message = "terminating connection because its advisory locks were lost",
                         .detail = node::make_lost_lock_error().detail});
}

void check_status(node::LockStatus status) {
  switch (status) {
    case node::LockStatus::kDeadlock:
      throw SqlException(sql::make_deadlock_error());
    case node::LockStatus::kTimeout:
      throw SqlException(sql::make_lock_timeout_error());
    case node::LockStatus::kTableFull:
      throw SqlException(Error{sqlstate::kBusy,
                               fmt::format("the cluster holds its limit of {} locks", sql::kMaxLockCount),
                               "retry_after_ms=1000"});
    default:
      return;
  }
}

}  // namespace

SessionLocks::~SessionLocks() {
  if (lease_)
    client_.send_lock_operation(lease_,
                                node::ReleaseLocks{.releases_all = true, .has_written = has_written_});
}

bool SessionLocks::has_explicit_transaction_locks() const {
  return has_lost_transaction_locks_ || std::ranges::any_of(transaction_locks_, [&](const Lock& lock) {
           return held_->at(lock).is_explicit;
         });
}

bool SessionLocks::has_session_locks() const {
  return lease_ &&
         std::ranges::any_of(*held_, [](const auto& entry) { return entry.second.session_count != 0; });
}

void SessionLocks::check_lease() {
  if (lease_ && lease_->is_lost) {
    undo_tentative_changes(0);
    const bool has_session_lock = has_session_locks();
    has_lost_transaction_locks_ |= has_explicit_transaction_locks();
    held_->clear();
    transaction_locks_.clear();
    statement_locks_.clear();
    pinned_locks_.clear();
    tentative_locks_.clear();
    drop_unused_lease();
    if (has_session_lock) throw_lost_session_lock();
  }
  if (has_lost_transaction_locks_) throw SqlException(node::make_lost_lock_error());
}

std::shared_ptr<sql::LockProbe> SessionLocks::make_probe(sql::LockProbe::Options options) {
  if (!held_) {
    held_ = std::make_shared<sql::HeldLocks>();
    refused_ = std::make_shared<sql::LockSet>();
  }
  options.held = held_;
  options.refused = refused_;
  return std::make_shared<sql::LockProbe>(std::move(options));
}

std::optional<node::AcquireLocks> SessionLocks::find_missing_locks(const sql::LockProbe& probe) const {
  using Call = sql::LockProbe::Call;
  const auto is_missing = [&](const Call& call) {
    if (call.action == Action::kUnlock || call.action == Action::kUnlockAll) return false;
    const auto held = sql::find_held_lock(*held_, call.lock);
    // Writes pass an implicit lock, so the master must learn that the client now asks for it.
    if (held != held_->end() && (call.wait == LockWait::kImplicit || held->second.is_granted_explicitly))
      return false;
    return call.wait == LockWait::kWait || !refused_->contains(call.lock);
  };
  std::optional<node::AcquireLocks> request;
  sql::LockSet requested_locks;
  for (std::span<const Call> calls = probe.get_calls(); !calls.empty();) {
    const Call& first = calls.front();
    const uint32_t group_size = first.wait == LockWait::kSkip ? first.group_size : 1;
    const std::span<const Call> group = calls.first(std::min<size_t>(group_size, calls.size()));
    calls = calls.subspan(group.size());
    if (std::ranges::none_of(group, is_missing)) continue;
    if (!request) request = {.wait = first.wait, .group_size = group_size};
    if (request->wait != first.wait || request->group_size != group_size) {
      if (request->wait == LockWait::kSkip) continue;  // It never waits, so its order does not matter.
      break;
    }
    if (group_size == 1 && !requested_locks.insert(first.lock).second) continue;
    std::ranges::transform(group, std::back_inserter(request->locks), &Call::lock);
  }
  return request;
}

SessionLocks::OutcomeSlot SessionLocks::submit(node::LockOperation operation, node::Interrupt interrupt) {
  auto slot = std::make_shared<std::optional<node::LockOutcome>>();
  client_.submit_lock_operation(lease_, std::move(operation), std::move(interrupt),
                                [slot](node::LockOutcome outcome) { *slot = std::move(outcome); });
  return slot;
}

void SessionLocks::start_acquisition(node::AcquireLocks request, node::Interrupt interrupt) {
  const size_t new_count =
      std::min<size_t>(request.locks.size(), size_t{request.group_count} * request.group_size);
  check_limit(held_->size() + new_count, sql::kMaxConnectionLockCount, "lock count of the connection",
              "kMaxConnectionLockCount");
  request_offset_ = statement_locks_.size();
  statement_locks_.insert(statement_locks_.end(), request.locks.begin(), request.locks.end());
  is_acquisition_explicit_ = request.wait != LockWait::kImplicit;
  acquisition_ = submit(std::move(request), std::move(interrupt));
}

Task<SessionLocks::Acquisition> SessionLocks::finish_acquisition(node::SnapshotRequest& request) {
  while (!*acquisition_) co_await event_.wait();
  node::LockOutcome outcome = std::move(**acquisition_);
  if (outcome.error) throw SqlException(std::move(*outcome.error));
  acquisition_.reset();
  const std::vector<Lock> requested_locks(statement_locks_.begin() + static_cast<ptrdiff_t>(request_offset_),
                                          statement_locks_.end());
  statement_locks_.resize(request_offset_);
  if (!outcome.lease)
    co_return Acquisition();  // The next check_lease decides whether the statement may go on.
  lease_ = std::move(outcome.lease);
  if (std::exchange(request.lease, lease_) != lease_) request.lock_index = {};
  request.lock_index = std::max(request.lock_index, outcome.result.release_index);
  release_index_ = std::max(release_index_, outcome.result.release_index);
  Acquisition acquisition{.release_index = outcome.result.release_index, .has_all_locks = true};
  for (size_t index = 0; index < requested_locks.size(); ++index) {
    const node::LockState state = outcome.result.states.at(index);
    acquisition.has_all_locks &= state == node::LockState::kGranted;
    if (state == node::LockState::kRefused) refused_->insert(requested_locks[index]);
    if (state != node::LockState::kGranted) continue;
    (*held_)[requested_locks[index]].is_granted_explicitly |= is_acquisition_explicit_;
    statement_locks_.push_back(requested_locks[index]);
  }
  check_status(outcome.result.status);
  co_return acquisition;
}

std::optional<std::vector<Lock>> SessionLocks::apply_calls(const sql::LockProbe& probe) {
  for (const sql::LockProbe::Call& call : probe.get_calls()) {
    if (call.wait != LockWait::kNoWait || sql::find_held_lock(*held_, call.lock) != held_->end()) continue;
    throw SqlException(sql::kLockNotAvailable,
                       fmt::format("could not obtain lock on row in relation \"{}\"", call.lock.key.table));
  }
  std::vector<Lock> unlocked;
  for (const sql::LockProbe::Call& call : probe.get_calls()) {
    if (call.action != Action::kLockForTransaction) ++session_call_count_;
    if (call.action == Action::kUnlockAll) {
      for (auto& [lock, hold] : *held_) {
        if (hold.session_count == 0) continue;
        set_session_count(lock, hold, 0);
        unlocked.push_back(lock);
      }
      continue;
    }
    const auto found = sql::find_held_lock(*held_, call.lock);
    if (found == held_->end()) continue;  // It is implicit, and was refused.
    sql::LockHold& hold = held_->at(found->first);
    if (call.action == Action::kLockForSession) {
      set_session_count(found->first, hold, hold.session_count + 1);
    } else if (call.action == Action::kUnlock) {
      set_session_count(found->first, hold, hold.session_count - 1);
      unlocked.push_back(call.lock);
    } else {
      hold.is_explicit |= call.wait != LockWait::kImplicit;
      if (!std::exchange(hold.is_in_transaction, true)) transaction_locks_.push_back(found->first);
    }
  }
  // The fence of the command's write confirms a tentative call.
  if (unlocked.empty() || has_tentative_calls()) return std::nullopt;
  erase_unneeded(unlocked);
  return unlocked;
}

void SessionLocks::set_session_count(const Lock& lock, sql::LockHold& hold, uint32_t count) {
  const uint32_t old_count = std::exchange(hold.session_count, count);
  if (!tentative_changes_) return;
  tentative_changes_->push_back({lock, old_count});
  tentative_locks_.push_back(lock);
  ++hold.pin_count;
}

void SessionLocks::undo_tentative_changes(size_t kept_count) {
  for (; get_tentative_change_count() > kept_count; tentative_changes_->pop_back())
    held_->at(tentative_changes_->back().lock).session_count = tentative_changes_->back().old_count;
}

void SessionLocks::end_tentative_calls() {
  tentative_changes_.reset();
  unpin_locks(std::exchange(tentative_locks_, {}));
}

void SessionLocks::pin_statement_locks() {
  if (is_acquiring()) return;
  for (Lock& lock : std::exchange(statement_locks_, {})) {
    ++held_->at(lock).pin_count;
    pinned_locks_.push_back(std::move(lock));
  }
}

void SessionLocks::unpin_locks(std::vector<Lock> locks) {
  if (locks.empty()) return;
  for (const Lock& lock : locks) --held_->at(lock).pin_count;
  erase_unneeded(locks);
  release(std::move(locks));
}

void SessionLocks::release_statement_locks(bool has_failed) {
  std::vector<Lock> locks = std::exchange(statement_locks_, {});
  // After an error, the client may rely on the release. But a wait that has timed out must not wait again.
  const bool must_await_release = has_failed && !is_acquiring() && !locks.empty();
  erase_unneeded(locks);
  acquisition_.reset();
  if (!refused_->empty()) refused_ = std::make_shared<sql::LockSet>();
  if (must_await_release) {
    release(std::move(locks));
  } else if (!locks.empty()) {
    client_.send_lock_operation(lease_, node::ReleaseLocks{.locks = std::move(locks)});
  }
  drop_unused_lease();
}

// Leaves in `locks` only those that are not needed, and forgets them.
void SessionLocks::erase_unneeded(std::vector<Lock>& locks) {
  if (locks.empty()) return;
  // After a disconnection, a reader thread may still use the set.
  if (held_.use_count() > 1) held_ = std::make_shared<sql::HeldLocks>(*held_);
  std::erase_if(locks, [&](const Lock& lock) {
    const auto found = held_->find(lock);
    if (found == held_->end()) return false;
    if (found->second.is_needed()) return true;
    held_->erase(found);
    return false;
  });
}

void SessionLocks::drop_unused_lease() {
  if (!lease_ || !held_->empty()) return;
  lease_.reset();
  has_written_ = false;
}

Task<> SessionLocks::confirm_release(std::vector<Lock> locks, node::SnapshotRequest barrier,
                                     bool is_session_level) {
  const node::LockLeasePointer lease = lease_;
  const OutcomeSlot outcome =
      submit(node::ReleaseLocks{.locks = std::move(locks), .has_written = has_written_}, barrier.interrupt);
  drop_unused_lease();
  barrier.is_linearizable = true;
  co_await client_.wait_for_snapshot(std::move(barrier));
  while (!*outcome) co_await event_.wait();
  if ((*outcome)->error) throw SqlException(std::move(*(*outcome)->error));
  if (!lease->is_lost) co_return;
  if (is_session_level) throw_lost_session_lock();
  throw SqlException(node::make_lost_lock_error());
}

std::vector<Lock> SessionLocks::drop_transaction_locks(size_t kept_count) {
  if (transaction_locks_.size() <= kept_count) return {};
  std::vector<Lock> locks(transaction_locks_.begin() + static_cast<ptrdiff_t>(kept_count),
                          transaction_locks_.end());
  transaction_locks_.resize(kept_count);
  for (const Lock& lock : locks) {
    sql::LockHold& hold = held_->at(lock);
    hold.is_in_transaction = hold.is_explicit = false;
  }
  erase_unneeded(locks);
  return locks;
}

std::vector<Lock> SessionLocks::drop_session_locks() {
  std::vector<Lock> locks;
  if (!lease_) return locks;
  for (auto& [lock, hold] : *held_) {
    if (std::exchange(hold.session_count, 0) != 0) locks.push_back(lock);
  }
  erase_unneeded(locks);
  return locks;
}

void SessionLocks::release(std::vector<Lock> locks) {
  if (locks.empty()) return;
  ++pending_release_count_;
  client_.submit_lock_operation(lease_,
                                node::ReleaseLocks{.locks = std::move(locks), .has_written = has_written_},
                                {.deadline = Clock::now() + kReleaseTimeout},
                                [this](const node::LockOutcome& /*outcome*/) { --pending_release_count_; });
  drop_unused_lease();
}

std::shared_ptr<const node::LockFence> SessionLocks::make_commit_fence() {
  if (has_lost_transaction_locks_)
    return std::make_shared<const node::LockFence>(node::LockFence{.is_required = true});
  if (!lease_) return nullptr;
  has_written_ = true;
  node::LockFence fence{.lease_number = lease_->number};
  const auto outlasts_transaction = [](const sql::LockHold& hold) {
    return hold.session_count != 0 || hold.pin_count != 0;
  };
  fence.is_required = std::ranges::any_of(*held_, [&](const auto& entry) {
    return entry.second.is_explicit || outlasts_transaction(entry.second);
  });
  std::ranges::copy_if(transaction_locks_, std::back_inserter(fence.released_locks),
                       [&](const Lock& lock) { return !outlasts_transaction(held_->at(lock)); });
  return std::make_shared<const node::LockFence>(std::move(fence));
}

void SessionLocks::end_transaction(bool is_fence_applied) {
  has_lost_transaction_locks_ = false;
  std::vector<Lock> locks = drop_transaction_locks();
  if (!is_fence_applied) release(std::move(locks));
  drop_unused_lease();
}

Task<> SessionLocks::wait_for_releases() {
  while (has_pending_release()) co_await event_.wait();
}

}  // namespace quorate::pgwire
