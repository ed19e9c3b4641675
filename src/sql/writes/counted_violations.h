// The rows that SQLite has counted as violations of a foreign key, and not yet as repaired. An older row may
// lack its parent too, as under a NOT VALID key, and its repair must not lower the count. See
// patches/sqlite/zero-count-for-old-orphans.patch.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "dialect/command.h"

namespace quorate::sql {

// Belongs to one transaction.
class CountedViolations {
 public:
  // `change` is 1 or -1. `key_name` is "table.column, table.column", and `ids` identifies the key and the row
  // across renames. Returns false, and changes nothing, for the repair of a row that is not counted. Throws
  // bad_alloc past the memory budget.
  bool try_count_row(int32_t change, const std::string& key_name, std::span<const Value> ids);
  // Exact unless the transaction has renamed the key's table or columns.
  bool has_rows_of_key(std::string_view key_name) const;

  // A savepoint stays valid until a rollback to an earlier one.
  size_t make_savepoint();
  void roll_back_to(size_t savepoint);

 private:
  struct Change {
    Digest row;
    int32_t change = 0;
    uint32_t key_index = 0;
  };
  struct KeyCount {
    std::string name;
    int64_t row_count = 0;
  };

  void apply_change(const Change& change);

  absl::flat_hash_map<Digest, int32_t> counts_;  // All are positive.
  std::vector<KeyCount> keys_;
  std::vector<Change> changes_;  // Since the first savepoint.
  bool has_savepoint_ = false;
  size_t charged_bytes_ = 0;
};

}  // namespace quorate::sql
