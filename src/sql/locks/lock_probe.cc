#include "sql/locks/lock_probe.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"

namespace quorate::sql {

HeldLocks::const_iterator find_held_lock(const HeldLocks& held, Lock lock) {
  auto found = held.find(lock);
  while (found == held.end() && lock.key.kind == LockKind::kRow && lock.mode != LockMode::kUpdate) {
    lock.mode = kLockModes[static_cast<size_t>(lock.mode) + 1];
    found = held.find(lock);
  }
  return found;
}

bool LockProbe::is_known(const Lock& lock) const {
  return find_held_lock(*options_.held, lock) != options_.held->end() || options_.refused->contains(lock);
}

bool LockProbe::lock_row(std::span<const Lock> locks, LockWait wait) {
  const auto must_skip = [&](const Lock& lock) {
    return options_.refused->contains(lock) || (options_.skips_unknown_rows && !is_known(lock));
  };
  if (wait == LockWait::kSkip && std::ranges::any_of(locks, must_skip)) return false;
  bool is_candidate = false;
  if (options_.candidate_count != 0) {
    // The remaining rows let a LIMIT end the execution.
    is_candidate = wait == LockWait::kSkip && listed_candidate_count_ < options_.candidate_count &&
                   !std::ranges::all_of(locks, [&](const Lock& lock) { return is_known(lock); });
    if (!is_candidate) return true;
    ++listed_candidate_count_;
  }
  for (const Lock& lock : locks)
    add_call({.lock = lock, .wait = wait, .group_size = static_cast<uint32_t>(locks.size())});
  return !is_candidate;
}

bool LockProbe::lock_advisory(Action action, const Lock& lock, LockWait wait) {
  if (wait == LockWait::kTry && options_.refused->contains(lock)) return false;
  if (wait == LockWait::kTry && listed_candidate_count_ < options_.candidate_count && !is_known(lock)) {
    ++listed_candidate_count_;
    add_call({action, lock, wait});
    return false;
  }
  if (action == Action::kLockForSession) ++get_session_count(lock);
  add_call({action, lock, wait});
  return true;
}

bool LockProbe::unlock(const Lock& lock) {
  int64_t& count = get_session_count(lock);
  if (count == 0) return false;
  --count;
  add_call({Action::kUnlock, lock});
  return true;
}

void LockProbe::unlock_all() {
  has_unlocked_all_ = true;
  session_counts_.clear();
  add_call({Action::kUnlockAll});
}

bool LockProbe::count_changed_row() {
  if (++changed_row_count_ <= kMaxImplicitLockCount) return true;
  options_.locks_changed_rows = false;
  std::erase_if(calls_, [](const Call& call) { return call.wait == LockWait::kImplicit; });
  return false;
}

void LockProbe::add_call(Call call) {
  // Such a call comes from a default or a function, for which the real execution takes no lock.
  if (options_.is_trial && call.wait != LockWait::kImplicit) return;
  if (calls_.size() >= kMaxConnectionLockCount) {
    throw SqlException(
        Error{.sqlstate = sqlstate::kProgramLimitExceeded,
              .message = fmt::format("the statement exceeds the limit of {} locks", kMaxConnectionLockCount),
              .hint = "Lock one parent row, or take an advisory lock."});
  }
  calls_.push_back(std::move(call));
}

int64_t& LockProbe::get_session_count(const Lock& lock) {
  const auto held = options_.held->find(lock);
  const bool is_held = held != options_.held->end() && !has_unlocked_all_;
  return session_counts_.try_emplace(lock, is_held ? held->second.session_count : 0).first->second;
}

}  // namespace quorate::sql
