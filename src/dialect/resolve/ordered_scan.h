// The first rows of a table in the order of several nullable columns.
//
// An index holds NULLs first and PostgreSQL sorts them last. SQLite makes up for that only in the first
// column that it scans, so for ORDER BY a, b LIMIT n it would sort all rows of the last `a` that it needs.
// But the first n rows with b in the index's order are right for every earlier `a`, and the last `a` can be
// searched again, with b as the first column. So one probe of at most n rows for each nullable column finds
// all candidates, and the query sorts only those.
#pragma once

#include "dialect/schema.h"

namespace quorate::sql {

// All members but the names are translated SQL.
struct OrderedScan {
  struct Key {
    std::string column_name;
    std::string expression;
    bool is_descending = false;
    bool is_nullable = false;
  };

  std::string table;      // With its alias.
  std::string condition;  // Of WHERE. It must be deterministic.
  std::vector<Key> keys;
  std::vector<std::string> row_key;  // Identifies a row, and is never NULL.
  std::string row_count;             // LIMIT plus OFFSET, or -1.

  // The number of keys up to the first one that SQLite cannot take from an index, inclusive. 0 if there is
  // none.
  size_t count_probed_keys() const;
  // Whether `index_key` has those keys in sequence, all in their direction or all in the opposite one.
  bool matches_index(std::span<const IndexColumn> index_key) const;
  // Returns a condition that implies `condition`, and holds for each row of the result.
  std::string format_candidate_condition() const;
};

}  // namespace quorate::sql
