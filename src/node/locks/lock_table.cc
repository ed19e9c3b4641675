#include "node/locks/lock_table.h"

#include <algorithm>
#include <ranges>

namespace quorate::node {
namespace {

using sql::LockMode;
using sql::LockWait;

constexpr size_t kReleaseIndexCount = 65'536;
// The first grant after the end of tracking needs the newest snapshot, whatever its row.
constexpr Duration kIdleTrackingTime = std::chrono::seconds(10);

}  // namespace

LockTable::LockTable(execution::LockedRows& locked_rows, Index first_index, size_t max_lock_count)
    : locked_rows_(locked_rows),
      max_lock_count_(max_lock_count),
      release_indexes_(kReleaseIndexCount, first_index) {}

void LockTable::acquire(LockOwner owner_id, uint64_t request_id, AcquireLocks request, TimePoint now,
                        TimePoint implicit_end_time) {
  release(owner_id, {}, Index(), now);  // Ends a wait that its client has abandoned.
  Owner& owner = owners_.try_emplace(owner_id, Owner{.id = owner_id}).first->second;
  const size_t lock_count = request.locks.size();
  const LockWait wait = request.wait;
  owner.request = {request_id, std::move(request), {.states = std::vector(lock_count, LockState::kUntried)}};
  owner.request->implicit_end_time = implicit_end_time;
  if (entries_.size() + lock_count > max_lock_count_ && !owner.request->is_for_write())
    return finish_request(owner, LockStatus::kTableFull);
  if (wait != LockWait::kWait && wait != LockWait::kImplicit) return try_groups(owner, now);
  resumable_owners_.push_back(&owner);
  resume_requests(now);
}

void LockTable::release(LockOwner owner_id, const ReleaseLocks& request, Index index, TimePoint now) {
  const auto found = owners_.find(owner_id);
  if (found == owners_.end()) return;
  Owner& owner = found->second;
  // An advisory lock often guards the writes of another connection, as in migration tools.
  const auto get_index = [&](const sql::LockKey& key) {
    return request.has_written || key.kind != sql::LockKind::kRow ? index : Index();
  };
  if (owner.request) serve_waiters(end_wait(owner), now);
  if (request.releases_all) {
    for (Slot* slot : std::vector(owner.held.begin(), owner.held.end()))
      remove_holder(owner, *slot, std::nullopt, get_index(slot->first), now);
    owner.later_keys.clear();
  }
  for (const sql::Lock& lock : request.locks) release_lock(owner, lock, get_index(lock.key), now);
  if (owner.request) {
    finish_request(owner, LockStatus::kCancelled);
  } else {
    remove_if_unused(owner);
  }
  resume_requests(now);
}

void LockTable::release_lock(Owner& owner, const sql::Lock& lock, Index index, TimePoint now) {
  for (std::vector<sql::LockKey> keys = {lock.key}; !keys.empty();) {
    const sql::LockKey key = std::move(keys.back());
    keys.pop_back();
    if (const auto later = owner.later_keys.extract(sql::Lock{key, lock.mode}))
      keys.insert(keys.end(), later.mapped().begin(), later.mapped().end());
    const auto slot = entries_.find(key);
    if (slot != entries_.end() && owner.held.contains(&*slot))
      remove_holder(owner, *slot, lock.mode, index, now);
  }
}

void LockTable::follow_key_change(const sql::KeyChange& change, Index index, TimePoint now) {
  const sql::LockKey old_key{.value = change.old_value, .table_oid = change.table_oid};
  // A later holder of the old key must see that the row no longer has it.
  Index& release_index = get_release_index(old_key);
  release_index = std::max(release_index, index);
  const auto found = entries_.find(old_key);
  if (found == entries_.end() || found->second.holders.empty()) return;
  const Slot& old_slot = *found;
  sql::LockKey new_key = old_slot.first;
  new_key.value = change.new_value;
  Slot& slot = *entries_.try_emplace(new_key, Entry{.granted_at = old_slot.second.granted_at}).first;
  for (const Holder& holder : old_slot.second.holders) {
    const auto is_same = [&](const Holder& other) {
      return other.owner == holder.owner && other.mode == holder.mode;
    };
    if (std::ranges::any_of(slot.second.holders, is_same)) continue;
    slot.second.holders.push_back(holder);
    holder.owner->held.insert(&slot);
    holder.owner->later_keys[{old_key, holder.mode}].push_back(new_key);
  }
  publish_holders(slot);
  // The waiters of the new key have new blockers. The newest wait of a cycle fails.
  std::vector<LockOwner> waiter_ids;
  for (const Owner* waiter : std::views::reverse(slot.second.waiters)) waiter_ids.push_back(waiter->id);
  for (const LockOwner id : waiter_ids) {
    const auto waiter = owners_.find(id);
    if (waiter != owners_.end() && waiter->second.request) resolve_deadlocks(waiter->second, now);
  }
  resume_requests(now);
}

bool LockTable::can_go_on_without_lock(const Owner& waiter) {
  const Request& request = *waiter.request;
  if (!request.is_for_write()) return request.is_implicit();
  return std::ranges::none_of(request.awaited->second.holders, [&](const Holder& holder) {
    return holder.is_explicit && holder.owner != &waiter &&
           sql::are_conflicting(holder.mode, request.get_next_mode());
  });
}

bool LockTable::has_timed_out(const Owner& waiter, TimePoint now) {
  const Request& request = *waiter.request;
  const std::chrono::milliseconds timeout(request.operation.timeout_ms);
  if (timeout.count() != 0 && now - request.wait_started_at >= timeout) return true;
  return (now - request.awaited->second.granted_at >= kImplicitWaitTimeout ||
          now >= request.implicit_end_time) &&
         can_go_on_without_lock(waiter);
}

// May destroy `owner`.
void LockTable::fail_wait(Owner& owner, LockStatus status, TimePoint now) {
  if (can_go_on_without_lock(owner)) status = LockStatus::kDone;
  Slot& slot = end_wait(owner);
  finish_request(owner, status);
  serve_waiters(slot, now);
}

void LockTable::expire_waits(TimePoint now) {
  for (Owner* owner : std::vector(timed_waiters_.begin(), timed_waiters_.end())) {
    if (timed_waiters_.contains(owner) && has_timed_out(*owner, now))
      fail_wait(*owner, LockStatus::kTimeout, now);
  }
  resume_requests(now);
  if (locked_row_count_ == 0 && now >= tracking_end_time_) locked_rows_.stop_tracking();
}

bool LockTable::has_locks(LockOwner owner) const {
  const auto found = owners_.find(owner);
  return found != owners_.end() && !found->second.held.empty();
}

std::vector<LockOwner> LockTable::list_owners(uint64_t client_id) const {
  std::vector<LockOwner> owners;
  for (const auto& [id, owner] : owners_) {
    if (id.client_id == client_id) owners.push_back(id);
  }
  return owners;
}

std::vector<LockTable::Row> LockTable::list_locks() const {
  std::vector<Row> rows;
  for (const auto& [key, entry] : entries_) {
    for (const Holder& holder : entry.holders) rows.push_back({holder.owner->id, {key, holder.mode}, true});
    for (const Owner* waiter : entry.waiters)
      rows.push_back({waiter->id, {key, waiter->request->get_next_mode()}, false});
  }
  return rows;
}

bool LockTable::has_conflicting_holder(const Entry& entry, const Owner& owner, LockMode mode) {
  return std::ranges::any_of(entry.holders, [&](const Holder& holder) {
    return holder.owner != &owner && sql::are_conflicting(holder.mode, mode);
  });
}

bool LockTable::can_grant_at_once(Owner& owner, const sql::Lock& lock) {
  const auto slot = entries_.find(lock.key);
  if (slot == entries_.end()) return true;
  const auto conflicts = [&](const Owner* waiter) {
    return sql::are_conflicting(waiter->request->get_next_mode(), lock.mode);
  };
  return !has_conflicting_holder(slot->second, owner, lock.mode) &&
         (owner.held.contains(&*slot) || std::ranges::none_of(slot->second.waiters, conflicts));
}

Index& LockTable::get_release_index(const sql::LockKey& key) {
  return release_indexes_[absl::Hash<sql::LockKey>()(key) % kReleaseIndexCount];
}

// Call after a change of the holders. Returns the result of LockedRows::lock_row, or 0 if writes may pass.
Index LockTable::publish_holders(Slot& slot) {
  auto& [key, entry] = slot;
  if (key.kind != sql::LockKind::kRow) return {};
  execution::LockedRows::LockedRow row;
  bool stops_writes = false;
  for (const Holder& holder : entry.holders) {
    if (sql::is_command_mode(holder.mode)) continue;
    stops_writes = true;
    auto& [sole_holder, end_time] = row.at(static_cast<size_t>(holder.mode));
    sole_holder = end_time == TimePoint::min() ? std::optional(holder.owner->id) : std::nullopt;
    end_time =
        std::max(end_time, holder.is_explicit ? TimePoint::max() : entry.granted_at + kImplicitWaitTimeout);
  }
  const bool has_stopped_writes = std::exchange(entry.stops_writes, stops_writes);
  locked_row_count_ = locked_row_count_ + size_t{stops_writes} - size_t{has_stopped_writes};
  if (stops_writes) return locked_rows_.lock_row(key, row);
  if (has_stopped_writes) locked_rows_.unlock_row(key);
  return {};
}

void LockTable::grant(Owner& owner, size_t lock_index, TimePoint now) {
  Request& request = *owner.request;
  const sql::Lock& lock = request.operation.locks[lock_index];
  Slot& slot = *entries_.try_emplace(lock.key).first;
  const auto is_same = [&](const Holder& holder) {
    return holder.owner == &owner && holder.mode == lock.mode;
  };
  auto& holders = slot.second.holders;
  const auto same = owner.held.insert(&slot).second ? holders.end() : std::ranges::find_if(holders, is_same);
  (same == holders.end() ? holders.emplace_back(Holder{&owner, lock.mode}) : *same).is_explicit |=
      !request.is_implicit();
  slot.second.granted_at = now;
  request.result.states[lock_index] = LockState::kGranted;
  request.result.release_index =
      std::max({request.result.release_index, get_release_index(lock.key), publish_holders(slot)});
  if (slot.second.stops_writes) tracking_end_time_ = now + kIdleTrackingTime;
}

void LockTable::try_groups(Owner& owner, TimePoint now) {
  const AcquireLocks& operation = owner.request->operation;
  LockResult& result = owner.request->result;
  const size_t group_size = std::max<size_t>(operation.group_size, 1);
  size_t missing_count = operation.group_count;
  for (const bool accepts_released_groups : {operation.wait != LockWait::kSkip, true}) {
    for (size_t first = 0; first + group_size <= operation.locks.size() && missing_count != 0;
         first += group_size) {
      if (result.states[first] != LockState::kUntried) continue;
      const auto indexes = std::views::iota(first, first + group_size);
      Index release_index;
      bool is_free = true;
      for (const size_t index : indexes) {
        release_index = std::max(release_index, get_release_index(operation.locks[index].key));
        if (can_grant_at_once(owner, operation.locks[index])) continue;
        result.states[index] = LockState::kRefused;
        is_free = false;
      }
      if (!is_free) continue;
      // The client's next snapshot shows whether a row that was passed over is still wanted.
      result.release_index = std::max(result.release_index, release_index);
      if (!accepts_released_groups && release_index > operation.snapshot_index) continue;
      for (const size_t index : indexes) grant(owner, index, now);
      --missing_count;
    }
  }
  finish_request(owner, LockStatus::kDone);
}

void LockTable::continue_request(Owner& owner, TimePoint now) {
  Request& request = *owner.request;
  for (; request.next_index < request.operation.locks.size(); ++request.next_index) {
    if (!can_grant_at_once(owner, request.operation.locks[request.next_index])) return start_wait(owner, now);
    grant(owner, request.next_index, now);
  }
  finish_request(owner, LockStatus::kDone);
}

void LockTable::start_wait(Owner& owner, TimePoint now) {
  Request& request = *owner.request;
  Slot& slot = *entries_.find(request.operation.locks[request.next_index].key);
  std::list<Owner*>& waiters = slot.second.waiters;
  ++waiter_count_;
  request.awaited = &slot;
  request.position = waiters.insert(owner.held.contains(&slot) ? waiters.begin() : waiters.end(), &owner);
  request.wait_started_at = now;
  if (request.is_implicit() || request.operation.timeout_ms != 0) timed_waiters_.insert(&owner);
  resolve_deadlocks(owner, now);
}

LockTable::Slot& LockTable::end_wait(Owner& owner) {
  Slot& slot = *std::exchange(owner.request->awaited, nullptr);
  slot.second.waiters.erase(owner.request->position);
  timed_waiters_.erase(&owner);
  --waiter_count_;
  return slot;
}

// An implicit request never fails. It goes on without its remaining locks.
void LockTable::finish_request(Owner& owner, LockStatus status) {
  LockResult& result = owner.request->result;
  if (owner.request->is_implicit() && status != LockStatus::kCancelled &&
      (status == LockStatus::kDone || !owner.request->is_for_write())) {
    std::ranges::replace(result.states, LockState::kUntried, LockState::kRefused);
  } else {
    result.status = status;
  }
  replies_.push_back({owner.id, owner.request->id, std::move(result), owner.request->is_for_write()});
  owner.request.reset();
  remove_if_unused(owner);
}

// Without `mode`, removes all of the owner's modes.
void LockTable::remove_holder(Owner& owner, Slot& slot, std::optional<LockMode> mode, Index index,
                              TimePoint now) {
  auto& holders = slot.second.holders;
  const auto removed = std::ranges::remove_if(holders, [&](const Holder& holder) {
    return holder.owner == &owner && (!mode || holder.mode == mode);
  });
  holders.erase(removed.begin(), removed.end());
  if (std::ranges::count(holders, &owner, &Holder::owner) == 0) owner.held.erase(&slot);
  publish_holders(slot);
  Index& release_index = get_release_index(slot.first);
  release_index = std::max(release_index, index);
  serve_waiters(slot, now);
}

// Destroys `slot` if it is unused.
void LockTable::serve_waiters(Slot& slot, TimePoint now) {
  Entry& entry = slot.second;
  absl::InlinedVector<LockMode, sql::kLockModes.size() + 1> blocked_modes;
  for (auto next = entry.waiters.begin();
       next != entry.waiters.end() && std::ranges::count(blocked_modes, LockMode::kUpdate) == 0;) {
    Owner& waiter = **next++;
    const LockMode mode = waiter.request->get_next_mode();
    if (std::ranges::any_of(blocked_modes, std::bind_front(sql::are_conflicting, mode)) ||
        has_conflicting_holder(entry, waiter, mode)) {
      if (std::ranges::count(blocked_modes, mode) == 0) blocked_modes.push_back(mode);
    } else {
      grant_awaited_lock(waiter, now);
    }
  }
  if (entry.holders.empty() && entry.waiters.empty()) entries_.erase(entries_.find(slot.first));
}

void LockTable::grant_awaited_lock(Owner& owner, TimePoint now) {
  end_wait(owner);
  grant(owner, owner.request->next_index++, now);
  resumable_owners_.push_back(&owner);
}

void LockTable::resume_requests(TimePoint now) {
  while (!resumable_owners_.empty()) {
    Owner& owner = *resumable_owners_.front();
    resumable_owners_.pop_front();
    continue_request(owner, now);
  }
}

void LockTable::remove_if_unused(Owner& owner) {
  if (owner.held.empty() && !owner.request) owners_.erase(LockOwner(owner.id));
}

// Leaves out those that an earlier exclusive waiter also waits for, so a queue of n has n edges.
std::vector<LockTable::Owner*> LockTable::list_blockers(const Owner& waiter) {
  std::vector<Owner*> blockers;
  if (!waiter.request || waiter.request->awaited == nullptr) return blockers;
  const Entry& entry = waiter.request->awaited->second;
  const LockMode mode = waiter.request->get_next_mode();
  for (const Holder& holder : entry.holders) {
    if (holder.owner != &waiter && sql::are_conflicting(holder.mode, mode)) blockers.push_back(holder.owner);
  }
  for (auto earlier = waiter.request->position; earlier != entry.waiters.begin();) {
    const LockMode earlier_mode = (*--earlier)->request->get_next_mode();
    if (sql::are_conflicting(earlier_mode, mode)) blockers.push_back(*earlier);
    if (earlier_mode == LockMode::kUpdate) break;
  }
  return blockers;
}

// Returns the owners of a shortest cycle of waits through `start`, or none.
std::vector<LockTable::Owner*> LockTable::find_cycle(Owner& start) {
  if (std::ranges::all_of(start.held, [](const Slot* slot) { return slot->second.waiters.empty(); }))
    return {};
  absl::flat_hash_map<Owner*, Owner*> predecessors;
  for (std::deque<Owner*> pending = {&start}; !pending.empty() && !predecessors.contains(&start);
       pending.pop_front()) {
    for (Owner* blocker : list_blockers(*pending.front())) {
      if (predecessors.try_emplace(blocker, pending.front()).second) pending.push_back(blocker);
    }
  }
  if (!predecessors.contains(&start)) return {};
  std::vector<Owner*> cycle = {&start};
  while (predecessors.at(cycle.back()) != &start) cycle.push_back(predecessors.at(cycle.back()));
  return cycle;
}

void LockTable::resolve_load_deadlock(std::span<const LockOwner> load_waiters, TimePoint now) {
  const auto waits_for_load_waiter = [&](const Owner& loader) {
    absl::flat_hash_set<const Owner*> visited;
    for (std::deque<const Owner*> pending = {&loader}; !pending.empty(); pending.pop_front()) {
      for (const Owner* blocker : list_blockers(*pending.front())) {
        if (std::ranges::count(load_waiters, blocker->id) != 0) return true;
        if (visited.insert(blocker).second) pending.push_back(blocker);
      }
    }
    return false;
  };
  for (auto& [id, owner] : owners_) {
    if (!owner.request || !owner.request->operation.holds_load || !waits_for_load_waiter(owner)) continue;
    fail_wait(owner, LockStatus::kDeadlock, now);
    return resume_requests(now);
  }
}

// Every cycle passes through `owner`, whose wait is the newest.
void LockTable::resolve_deadlocks(Owner& owner, TimePoint now) {
  while (owner.request->awaited != nullptr) {
    const std::vector<Owner*> cycle = find_cycle(owner);
    if (cycle.empty()) return;
    const auto queued = std::ranges::find_if(cycle, [](const Owner* waiter) {
      return !has_conflicting_holder(waiter->request->awaited->second, *waiter,
                                     waiter->request->get_next_mode());
    });
    if (queued != cycle.end()) {
      grant_awaited_lock(**queued, now);
      continue;
    }
    auto harmless =
        std::ranges::find_if(cycle, [](const Owner* waiter) { return can_go_on_without_lock(*waiter); });
    // A write whose client holds no lock gives up its positions in the queues, and waits anew.
    const bool restarts_write = harmless == cycle.end();
    if (restarts_write)
      harmless = std::ranges::find_if(cycle, [](const Owner* waiter) { return waiter->id.client_id == 0; });
    Owner& victim = harmless != cycle.end() ? **harmless : owner;
    const bool is_own_request = &victim == &owner;
    if (restarts_write && harmless != cycle.end()) {
      for (Slot* slot : std::vector(victim.held.begin(), victim.held.end()))
        remove_holder(victim, *slot, std::nullopt, Index(), now);
    }
    fail_wait(victim, harmless != cycle.end() ? LockStatus::kDone : LockStatus::kDeadlock, now);
    if (is_own_request) return;
  }
}

}  // namespace quorate::node
