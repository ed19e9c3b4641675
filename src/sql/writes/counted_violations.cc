#include "sql/writes/counted_violations.h"

#include <algorithm>

#include "base/check.h"
#include "dialect/syntax/ascii.h"
#include "sql/hasher.h"
#include "sqlite/memory_budget.h"

namespace quorate::sql {

bool CountedViolations::try_count_row(int32_t change, const std::string& key_name,
                                      std::span<const Value> ids) {
  thread_local Hasher hasher;
  hasher.clear();
  for (const Value& id : ids) hasher.add_values(id);
  const Digest row = hasher.take_digest();
  if (change < 0 && !counts_.contains(row)) return false;
  if (const size_t byte_count = (counts_.capacity() + changes_.capacity()) * sizeof(Change);
      byte_count > charged_bytes_) {
    MemoryBudget::charge_bytes(byte_count - charged_bytes_);
    charged_bytes_ = byte_count;
  }
  const size_t key_index = std::ranges::find(keys_, key_name, &KeyCount::name) - keys_.begin();
  if (key_index == keys_.size()) keys_.push_back({key_name});
  const Change row_change{row, change, static_cast<uint32_t>(key_index)};
  if (has_savepoint_) changes_.push_back(row_change);
  apply_change(row_change);
  return true;
}

bool CountedViolations::has_rows_of_key(std::string_view key_name) const {
  return std::ranges::any_of(keys_, [&](const KeyCount& key) {
    return key.row_count != 0 && equals_ignoring_case(key.name, key_name);
  });
}

size_t CountedViolations::make_savepoint() {
  has_savepoint_ = true;
  return changes_.size();
}

void CountedViolations::roll_back_to(size_t savepoint) {
  for (; changes_.size() > savepoint; changes_.pop_back())
    apply_change({changes_.back().row, -changes_.back().change, changes_.back().key_index});
}

void CountedViolations::apply_change(const Change& change) {
  keys_[change.key_index].row_count += change.change;
  const auto entry = counts_.try_emplace(change.row, 0).first;
  entry->second += change.change;
  QUORATE_CHECK(entry->second >= 0);
  if (entry->second == 0) counts_.erase(entry);
}

}  // namespace quorate::sql
