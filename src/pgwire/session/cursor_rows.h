#pragma once

#include "base/temporary_file.h"
#include "pgwire/session/portal.h"
#include "sql/result_stream.h"

namespace quorate::pgwire {

// The rows of a cursor's query, numbered from 1. One batch of them is in memory. The earlier ones are in a
// temporary file, if the cursor may scroll back to them. Not thread-safe. Errors are SqlException.
class CursorRows {
 public:
  // Uses the result of `query`.
  CursorRows(std::shared_ptr<Portal> query, sql::CursorScrolling scrolling)
      : query_(std::move(query)), scrolling_(scrolling) {
    if (!query_->result->stream.value) end_ = get_batch_end();
  }

  // The number after that of the last row, once it is known.
  std::optional<int64_t> find_end() const { return end_; }
  // Also true for a number that is known to have no row.
  bool is_in_memory(int64_t number) const;
  // Requires is_in_memory. Returns nothing if there is no such row.
  std::span<const sql::Value> get_row(int64_t number) const;
  // Replaces the batch with the one that has the row, or with the query's next one. Blocks.
  void load_toward(int64_t number, const Interrupt& interrupt);
  // Throws 55000 unless the cursor may move backward.
  void check_can_scroll() const;

  // Of the current row, or 0 before the first. It counts as at most find_end.
  int64_t position = 0;
  // A fetch has moved the position, and its client may lack the rows.
  bool has_failed = false;

 private:
  struct StoredBatch {
    int64_t first_row = 0;
    uint64_t offset = 0;
    size_t size = 0;
  };

  std::vector<sql::Value>& get_values() const { return query_->result->values; }
  size_t get_column_count() const { return query_->result->columns.size(); }
  int64_t get_batch_end() const;
  void store_batch();

  const std::shared_ptr<Portal> query_;
  sql::CursorScrolling scrolling_;
  int64_t first_row_ = 1;  // Of the batch.
  std::optional<int64_t> end_;
  std::optional<TemporaryFile> file_;
  std::vector<StoredBatch> stored_batches_;
  int64_t stored_end_ = 1;  // The rows before it have left the stream, and are stored or dropped.
};

}  // namespace quorate::pgwire
