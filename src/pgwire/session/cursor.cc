#include "pgwire/session/cursor.h"

namespace quorate::pgwire {

using enum sql::FetchDetails::Direction;

CursorFetch::CursorFetch(std::shared_ptr<CursorRows> rows, const sql::FetchDetails& fetch, bool returns_rows)
    : rows_(std::move(rows)), fetch_(fetch), returns_rows_(returns_rows) {
  if (fetch_.count < 0) rows_->check_can_scroll();
  if (fetch_.direction != kAbsolute || fetch_.count >= 0 || rows_->find_end()) choose_rows();
}

void CursorFetch::choose_rows() {
  const int64_t end = rows_->find_end().value_or(INT64_MAX);
  const int64_t position = std::min(rows_->position, end);
  const int64_t origin = fetch_.direction != kAbsolute ? position : fetch_.count < 0 ? end : 0;
  target_row_ = std::clamp<int64_t>(origin + fetch_.count, 0, end);
  if (target_row_ < position || (target_row_ == position && position > 0 && position < end && returns_rows_))
    rows_->check_can_scroll();
  step_ = target_row_ < position ? -1 : 1;
  next_row_ = fetch_.direction == kSequential && target_row_ != position ? position + step_ : target_row_;
  rows_->position = target_row_;
  has_chosen_rows_ = true;
}

bool CursorFetch::is_in_memory() const {
  return has_chosen_rows_ && rows_->is_in_memory(next_row_) && rows_->is_in_memory(target_row_);
}

bool CursorFetch::read_batch(std::vector<sql::Value>& values, const Interrupt& interrupt) {
  try {
    return read_rows(values, interrupt);
  } catch (const SqlException&) {
    rows_->has_failed = true;
    throw;
  }
}

bool CursorFetch::read_rows(std::vector<sql::Value>& values, const Interrupt& interrupt) {
  values.clear();
  if (!has_chosen_rows_) {
    rows_->load_toward(INT64_MAX, interrupt);
    if (!rows_->find_end()) return true;
    choose_rows();
  }
  if (!rows_->is_in_memory(next_row_)) rows_->load_toward(next_row_, interrupt);
  for (; next_row_ != target_row_ + step_ && rows_->is_in_memory(next_row_); next_row_ += step_) {
    const std::span<const sql::Value> row = rows_->get_row(next_row_);
    if (row.empty() && step_ > 0 && next_row_ != 0) return false;
    if (row.empty()) continue;
    ++row_count_;
    if (returns_rows_) values.insert(values.end(), row.begin(), row.end());
  }
  return next_row_ != target_row_ + step_;
}

}  // namespace quorate::pgwire
