// Walks a table in ranges of the key under which its rows are stored, across snapshots and masters.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Returns a name of the rowid, or the primary key of a WITHOUT ROWID table. Returns nothing if comparisons of
// those columns do not follow the order of the rows, as for a descending key.
std::vector<std::string> find_row_key(TransactionContext& context, const std::string& table);

// Such as `(t."a", t."b")` for the prefix "t.".
std::string format_key(std::span<const std::string> key, std::string_view prefix = "");

struct KeyRange {
  std::string format_condition(std::span<const std::string> key, std::string_view prefix = "") const;

  bool has_lower_bound = false;
  Row parameters;  // Of the condition: the inclusive upper bound, and then any exclusive lower one.
};

// It ends at the key that was the last at its start, so appended rows cannot prolong it.
struct KeyScan {
  static KeyScan start(Connection& connection, const std::string& table, std::span<const std::string> key);

  bool is_finished() const { return end_key.empty(); }
  // Requires !is_finished(). Advances the scan by `max_row_count` rows, or to its end.
  KeyRange take_range(Connection& connection, const std::string& table, std::span<const std::string> key,
                      size_t max_row_count);

  Row last_key;  // Empty before the first range.
  Row end_key;
  uint64_t row_count = 0;  // Of the ranges so far, without the last one of the table.
};

// The clause, for after a table's name and alias, that makes a query read the table's own b-tree.
std::string format_table_tree_clause(Connection& connection, const std::string& table);

}  // namespace quorate::sql
