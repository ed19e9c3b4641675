#pragma once

#include <algorithm>

#include "sql/direct/record.h"

namespace quorate::sql::direct {

// Stands for an ephemeral table with rowids that is filled and then read, as for RETURNING or the keys of an
// UPDATE. A larger one than kMaxBytes throws Fallback, because SQLite can move it to a file.
class RowList {
 public:
  static constexpr size_t kMaxBytes = 128 * 1024;

  void clear() {
    if (!rows_.empty()) *this = {};
    is_being_read_ = false;
  }

  int64_t get_new_rowid() const { return rows_.empty() ? 1 : max_rowid_ + 1; }

  void add_row(int64_t rowid, Bytes record) {
    if (is_being_read_ || rowid == INT64_MAX) fall_back("ephemeral table");
    if (bytes_.size() + record.size() + rows_.size() * sizeof(Row) > kMaxBytes)
      fall_back("large ephemeral table");
    is_sorted_ &= rows_.empty() || rowid > max_rowid_;
    max_rowid_ = rows_.empty() ? rowid : std::max(max_rowid_, rowid);
    const size_t offset = rows_.empty() ? 0 : bytes_.size() - kRecordSlackBytes;
    rows_.push_back({rowid, static_cast<uint32_t>(offset), static_cast<uint32_t>(record.size())});
    bytes_.resize(offset + record.size() + kRecordSlackBytes);
    std::copy_n(record.data(), record.size(), &bytes_[offset]);
  }

  // These return whether there is a current row.
  bool move_to_first() {
    if (!std::exchange(is_sorted_, true)) {
      // The last row with a rowid replaces the others.
      std::ranges::sort(rows_, {},
                        [](const Row& row) { return std::tuple(row.rowid, ~row.offset, ~row.size); });
      rows_.erase(std::ranges::unique(rows_, {}, &Row::rowid).begin(), rows_.end());
    }
    is_being_read_ = true;
    index_ = 0;
    return !rows_.empty();
  }
  bool move_to_next() { return ++index_ < rows_.size(); }

  int64_t get_rowid() const { return get_row().rowid; }
  // Valid until the next change.
  Bytes get_record() const { return Bytes(bytes_).subspan(get_row().offset, get_row().size); }

 private:
  struct Row {
    int64_t rowid = 0;
    uint32_t offset = 0;
    uint32_t size = 0;
  };

  const Row& get_row() const {
    if (!is_being_read_ || index_ >= rows_.size()) fall_back("ephemeral table");
    return rows_[index_];
  }

  std::vector<Row> rows_;
  std::vector<uint8_t> bytes_;  // The records, and then kRecordSlackBytes.
  int64_t max_rowid_ = 0;
  size_t index_ = 0;
  bool is_sorted_ = true;
  bool is_being_read_ = false;
};

}  // namespace quorate::sql::direct
