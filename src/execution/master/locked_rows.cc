#include "execution/master/locked_rows.h"

#include <algorithm>

namespace quorate::execution {

bool LockedRows::try_record_untracked_write(Index index) {
  uint64_t last_index = untracked_index_.load(std::memory_order_relaxed);
  return last_index != kTracking && untracked_index_.compare_exchange_strong(last_index, index.value);
}

bool LockedRows::has_explicit_lock(const LockedRow& row) {
  return std::ranges::count(row, TimePoint::max(), &Holders::end_time) != 0;
}

bool LockedRows::has_conflict(const sql::RowAccess& row, LockOwner owner, TimePoint now) const {
  const auto found = rows_.find(RowId{row.table_oid, row.value});
  return found != rows_.end() && std::ranges::any_of(sql::kLockModes, [&](sql::LockMode mode) {
           const Holders& holders = found->second[static_cast<size_t>(mode)];
           return now < holders.end_time && holders.sole_holder != owner &&
                  sql::are_conflicting(mode, row.mode);
         });
}

bool LockedRows::is_locked(const sql::RowAccess& row, LockOwner owner) {
  const std::lock_guard lock(mutex_);
  return has_conflict(row, owner, kAfterImplicitLocks);
}

std::vector<sql::RowAccess> LockedRows::try_record_write(std::span<const sql::RowAccess> rows,
                                                         LockOwner owner, Index index, TimePoint now) {
  std::vector<sql::RowAccess> locked_rows;
  if (rows.empty()) return locked_rows;
  const std::lock_guard lock(mutex_);
  if (try_record_untracked_write(index)) return locked_rows;
  std::ranges::copy_if(rows, std::back_inserter(locked_rows), [&](const sql::RowAccess& row) {
    return has_conflict(row, owner, row.waits ? now : kAfterImplicitLocks);
  });
  if (!locked_rows.empty()) return locked_rows;
  for (const sql::RowAccess& row : rows) {
    if (row.mode >= sql::LockMode::kNoKeyUpdate) get_write_index({row.table_oid, row.value}) = index;
  }
  return locked_rows;
}

bool LockedRows::try_record_unlisted_write(Index index, bool passes_explicit_locks) {
  const std::lock_guard lock(mutex_);
  if (explicit_row_count_ != 0 && !passes_explicit_locks) return false;
  if (!try_record_untracked_write(index)) min_write_index_ = index;
  return true;
}

Index LockedRows::lock_row(const sql::LockKey& key, const LockedRow& row) {
  const std::lock_guard lock(mutex_);
  if (!is_tracking()) {
    min_write_index_ = std::max(min_write_index_, Index{untracked_index_.exchange(kTracking)});
    write_indexes_.resize(kWriteIndexCount);
  }
  explicit_row_count_ += size_t{has_explicit_lock(row)};
  explicit_row_count_ -= size_t{has_explicit_lock(std::exchange(rows_[get_row_id(key)], row))};
  return std::max(min_write_index_, get_write_index(get_row_id(key)));
}

void LockedRows::unlock_row(const sql::LockKey& key) {
  const std::lock_guard lock(mutex_);
  if (const auto row = rows_.extract(get_row_id(key)))
    explicit_row_count_ -= size_t{has_explicit_lock(row.mapped())};
}

void LockedRows::stop_tracking() {
  const std::lock_guard lock(mutex_);
  if (!is_tracking()) return;
  rows_ = {};
  explicit_row_count_ = 0;
  untracked_index_ = min_write_index_.value;
}

void LockedRows::forget_writes() {
  const std::lock_guard lock(mutex_);
  std::ranges::fill(write_indexes_, Index());
  min_write_index_ = {};
  if (!is_tracking()) untracked_index_ = 0;
}

Index& LockedRows::get_write_index(RowId row) {
  return write_indexes_[absl::HashOf(row) % kWriteIndexCount];
}

}  // namespace quorate::execution
