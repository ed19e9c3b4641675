// Rewrites a table's rows in steps. They are copied to a hidden table of the new definition, whose b-trees
// the statement then takes. A write to the original deletes the row's copy, and a RowTracker has it copied
// again.
#pragma once

#include "sql/long_changes/change_handler.h"
#include "sql/schema/row_copy.h"

namespace quorate::sql {

// ChangeRequest::definition.
struct ShadowTable {
  struct Index {
    std::string name;  // In the real table.
    bool is_unique = false;
    std::string body;  // See get_index_body.
  };

  std::string table_sql;  // With only the constraints and defaults that apply to the copied rows.
  std::vector<Index> indexes;
  RowCopy copy;
  std::vector<std::string> key;  // From find_row_key. A row has the same one in both tables.
  std::string time_zone;
  // The old table's columns that `copy` reads, and those of them whose types matter.
  std::vector<std::string> read_columns;
  std::vector<std::string> converted_columns;
  std::string converted_types;  // From describe_column_type.
};

std::string describe_column_type(const StoredColumn& column);

// Gives the empty `table` the rows of `source`, which is the committed table under another name. Returns
// false if the caller must copy them instead. Like claim_change, it may stop the statement.
bool try_claim_shadow_table(TransactionContext& context, const std::string& table, const std::string& source,
                            const std::string& subject, const ShadowTable& shadow);

const ChangeHandler& get_shadow_table_handler();

}  // namespace quorate::sql
