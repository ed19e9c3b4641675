#pragma once

#include <memory>

#include "pgwire/session/cursor_rows.h"

namespace quorate::pgwire {

// One FETCH or MOVE. It may go on after its cursor has been closed.
class CursorFetch final : public sql::ResultStream {
 public:
  // Throws SqlException.
  CursorFetch(std::shared_ptr<CursorRows> rows, const sql::FetchDetails& fetch, bool returns_rows);

  // Whether read_batch would finish the fetch without blocking.
  bool is_in_memory() const;
  bool read_batch(std::vector<sql::Value>& values, const Interrupt& interrupt) override;
  // Of those that it has visited.
  uint64_t get_row_count() const { return row_count_; }

 private:
  void choose_rows();
  bool read_rows(std::vector<sql::Value>& values, const Interrupt& interrupt);

  const std::shared_ptr<CursorRows> rows_;
  const sql::FetchDetails fetch_;
  const bool returns_rows_;
  bool has_chosen_rows_ = false;  // A count from the end needs the number of rows.
  int64_t next_row_ = 0;
  int64_t target_row_ = 0;
  int64_t step_ = 1;
  uint64_t row_count_ = 0;
};

// A cursor of DECLARE.
struct Cursor {
  const std::vector<sql::Column>& get_columns() const { return portal->result->columns; }

  std::shared_ptr<Portal> portal;  // Of its query.
  std::shared_ptr<CursorRows> rows;
  bool is_held = false;
};

}  // namespace quorate::pgwire
