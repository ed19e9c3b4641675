// The parts of a table's or an index's text. A schema change edits a StoredTable, and prints it again. The
// parsers do not look inside expressions, so they also split a client's statement. Their input must be valid.
#pragma once

#include <absl/functional/function_ref.h>

#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// Follows the stored text of a unique key that is INITIALLY DEFERRED.
inline constexpr std::string_view kDeferredKeyComment = " /*quorate_deferred*/";

// Starts the name of a column that has been dropped from a table with rows, whose records keep its field.
// Only StoredTable, PRAGMA table_xinfo and RowObserver have such columns. See
// patches/sqlite/dropped-column.patch.
inline constexpr std::string_view kDroppedColumnPrefix = "quorate_internal_dropped_";

// A member whose name ends in _sql is text of the definition, or empty if it lacks that clause.
struct StoredColumn {
  std::string name;
  std::string type_sql;
  std::string collation_sql;  // With COLLATE.
  std::string not_null_sql;   // With its conflict clause.
  std::string default_sql;
  // The value in the rows that are older than the column, if that is not `default_sql`.
  std::string missing_sql;
  std::string generated_sql;
  bool is_stored = false;    // Of a generated column.
  bool is_identity = false;  // Only in a client's statement, as is the next.
  std::string sequence_options;
};

struct StoredConstraint {
  ConstraintKind kind = ConstraintKind::kCheck;
  std::string name;  // Empty until name_constraints, unless it is declared.
  std::string sql;   // As a constraint of the table, without its name and a foreign key's timing.
  std::vector<std::string> columns;  // Of a check: those that it reads.
  std::string condition_sql;
  // Of a foreign key.
  std::string referenced_table;
  std::vector<std::string> referenced_columns;  // Empty for the primary key.
  std::string update_action = "NO ACTION";
  std::string delete_action = "NO ACTION";
  bool is_match_full = false;
  // Of a foreign or a unique key.
  bool is_deferrable = false;
  bool is_deferred = false;
  bool has_equal_nulls = false;  // Of a unique key with NULLS NOT DISTINCT.

  bool is_key() const { return kind == ConstraintKind::kPrimaryKey || kind == ConstraintKind::kUnique; }
  bool has_column(std::string_view column) const;
  // Such as " DEFERRABLE INITIALLY DEFERRED".
  std::string format_timing() const;
};

struct StoredTable {
  std::string name;
  std::vector<StoredColumn> columns;
  std::vector<StoredConstraint> constraints;  // In the order of the text.
  bool has_rowid = true;
  bool is_strict = false;
  // If `name` had no quotes: its spelling. SQLite compares that with sqlite_schema.tbl_name, with its case.
  std::string unquoted_name;

  const StoredConstraint* find_primary_key() const;
  // Returns whether there were any.
  bool remove_dropped_columns();
};

StoredTable parse_stored_table(std::string_view sql);
// Parses a column or a constraint as a table of only that.
StoredTable parse_table_element(std::string_view sql);
// Writes every constraint as one of the table, with its name.
std::string format_stored_table(const StoredTable& table);

// Gives each constraint without a name the one that PostgreSQL would. `table_name` has no schema. A key also
// avoids the names for which `is_relation` holds.
void name_constraints(
    StoredTable& table, std::string_view table_name,
    absl::FunctionRef<bool(const std::string&)> is_relation = [](const std::string&) { return false; });

struct IndexKey {
  std::string expression;
  std::string column;  // If the expression is only a column.
  std::string collation_sql;
  std::string operator_class;
  bool is_descending = false;
  bool has_nulls_first = false;
};

struct IndexDefinition {
  std::vector<IndexKey> keys;
  std::vector<std::string> included_columns;
  std::string predicate;
  bool has_equal_nulls = false;
  std::string method = "btree";

  // Of a translation.
  bool reads_column(std::string_view column) const;
};

// The part of a CREATE INDEX statement from its key on, or from a method other than btree.
std::string_view get_index_body(std::string_view sql);
IndexDefinition parse_index_body(std::string_view body);

}  // namespace quorate::sql
