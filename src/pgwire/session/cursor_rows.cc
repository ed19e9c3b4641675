#include "pgwire/session/cursor_rows.h"

#include "base/sqlstate.h"

namespace quorate::pgwire {
namespace {

// Most cursors only move forward, so one without SCROLL stops storing its rows here.
constexpr uint64_t kMaxDefaultStoredBytes = 64 * kMiB;
constexpr size_t kFileBlockBytes = 32 * kKiB;

}  // namespace

int64_t CursorRows::get_batch_end() const {
  return first_row_ + static_cast<int64_t>(get_values().size() / std::max<size_t>(get_column_count(), 1));
}

bool CursorRows::is_in_memory(int64_t number) const {
  if (number == 0) return first_row_ == 1;
  if (end_ && number >= *end_) return get_batch_end() == *end_;
  return number >= first_row_ && number < get_batch_end();
}

std::span<const sql::Value> CursorRows::get_row(int64_t number) const {
  if (number < first_row_ || number >= get_batch_end()) return {};
  return std::span(get_values()).subspan((number - first_row_) * get_column_count(), get_column_count());
}

void CursorRows::check_can_scroll() const {
  if (scrolling_ != sql::CursorScrolling::kNoScroll) return;
  throw SqlException(Error{.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
                           .message = "cursor can only scan forward",
                           .hint = "Declare it with SCROLL."});
}

void CursorRows::store_batch() {
  if (get_batch_end() <= stored_end_) return;
  if (scrolling_ == sql::CursorScrolling::kDefault && file_ && file_->get_size() > kMaxDefaultStoredBytes) {
    scrolling_ = sql::CursorScrolling::kNoScroll;
    file_.reset();
    stored_batches_ = {};
  }
  if (scrolling_ != sql::CursorScrolling::kNoScroll) {
    if (!file_) file_.emplace(kFileBlockBytes);
    const std::string bytes = encode(get_values());
    const StoredBatch batch{first_row_, file_->get_size(), bytes.size()};
    file_->write_at(batch.offset, bytes);
    stored_batches_.push_back(batch);
  }
  stored_end_ = get_batch_end();
}

void CursorRows::load_toward(int64_t number, const Interrupt& interrupt) {
  store_batch();
  std::shared_ptr<sql::ResultStream>& stream = query_->result->stream.value;
  if (number >= stored_end_ && stream) {
    std::vector<sql::Value> values;
    if (!stream->read_batch(values, interrupt)) stream.reset();
    if (!values.empty()) {
      get_values() = std::move(values);
      first_row_ = stored_end_;
    }
    if (!stream) end_ = std::max(stored_end_, get_batch_end());
    return;
  }
  check_can_scroll();
  const StoredBatch& batch = std::ranges::upper_bound(stored_batches_, std::max<int64_t>(number, 1), {},
                                                      &StoredBatch::first_row)[-1];
  std::string bytes(batch.size, '\0');
  file_->read_at(batch.offset, bytes);
  get_values() = decode<std::vector<sql::Value>>(bytes);
  first_row_ = batch.first_row;
}

}  // namespace quorate::pgwire
