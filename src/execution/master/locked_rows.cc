#include "execution/master/locked_rows.h"

#include <algorithm>

namespace quorate::execution {

bool LockedRows::try_record_untracked_write(Index index) {
  uint64_t last_index = untracked_index_.load(std::memory_order_relaxed);
  return last_index != kTracking && untracked_index_.compare_exchange_strong(last_index, index.value);
}

bool LockedRows::try_record_write(std::span<const sql::Lock> rows, LockOwner owner, Index index,
                                  TimePoint now) {
  if (rows.empty()) return true;
  const std::lock_guard lock(mutex_);
  if (try_record_untracked_write(index)) return true;
  const auto is_locked = [&](const sql::Lock& row) {
    const auto found = rows_.find(get_row_id(row.key));
    return found != rows_.end() && found->second.sole_holder != owner && now < found->second.end_time;
  };
  if (std::ranges::any_of(rows, is_locked)) return false;
  for (const sql::Lock& row : rows) get_write_index(row.key) = index;
  return true;
}

void LockedRows::record_write(const std::vector<sql::Lock>* rows, Index index) {
  const std::lock_guard lock(mutex_);
  if (try_record_untracked_write(index)) return;
  if (rows == nullptr) {
    min_write_index_ = index;
  } else {
    for (const sql::Lock& row : *rows) get_write_index(row.key) = index;
  }
}

Index LockedRows::lock_row(const sql::LockKey& key, std::optional<LockOwner> sole_holder,
                           TimePoint end_time) {
  const std::lock_guard lock(mutex_);
  if (!is_tracking()) {
    min_write_index_ = std::max(min_write_index_, Index{untracked_index_.exchange(kTracking)});
    write_indexes_.resize(kWriteIndexCount);
  }
  rows_[get_row_id(key)] = {sole_holder, end_time};
  return std::max(min_write_index_, get_write_index(key));
}

void LockedRows::unlock_row(const sql::LockKey& key) {
  const std::lock_guard lock(mutex_);
  rows_.erase(get_row_id(key));
}

void LockedRows::stop_tracking() {
  const std::lock_guard lock(mutex_);
  if (!is_tracking()) return;
  rows_ = {};
  untracked_index_ = min_write_index_.value;
}

void LockedRows::forget_writes() {
  const std::lock_guard lock(mutex_);
  std::ranges::fill(write_indexes_, Index());
  min_write_index_ = {};
  if (!is_tracking()) untracked_index_ = 0;
}

Index& LockedRows::get_write_index(const sql::LockKey& key) {
  return write_indexes_[absl::HashOf(get_row_id(key)) % kWriteIndexCount];
}

}  // namespace quorate::execution
