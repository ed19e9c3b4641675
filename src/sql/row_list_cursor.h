#pragma once

#include "sql/virtual_table.h"

namespace quorate::sql {

// The cursor of a VirtualTable whose rows are few. `Rows` has kDeclaration, and
// list_rows(TransactionContext&).
template <typename Rows>
class RowListCursor {
 public:
  static constexpr const char* kDeclaration = Rows::kDeclaration;

  explicit RowListCursor(TransactionContext& context) : context_(context) {}

  static void choose_index(sqlite3_index_info& /*info*/) {}
  void start_scan(int /*index_number*/, std::span<Value> /*arguments*/) {
    if (!rows_) rows_ = Rows::list_rows(context_);
    index_ = 0;
  }
  void advance_row() { ++index_; }
  bool is_at_end() const { return index_ == rows_->size(); }
  int64_t get_rowid() const { return static_cast<int64_t>(index_); }
  Value get_column(int column) const { return (*rows_)[index_][column]; }

 private:
  TransactionContext& context_;
  std::optional<std::vector<Row>> rows_;
  size_t index_ = 0;
};

}  // namespace quorate::sql
