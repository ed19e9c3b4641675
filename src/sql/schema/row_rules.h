// Checks the existing rows of a table against a new constraint. Call these inside Connection::run_as_ddl.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// What a check, a foreign key or NOT NULL requires of each row.
struct RowRule {
  std::string name;  // For users.
  std::string table;
  std::string row_name;              // The table's name in `violation`.
  std::string violation;             // A condition in SQLite's dialect.
  std::vector<std::string> columns;  // Those of `table` that `violation` reads.
  // Of a foreign key.
  std::string parent;
  std::vector<std::string> parent_columns;

  std::string format_source() const;  // For a FROM clause.
};

RowRule make_not_null_rule(const std::string& table, const std::string& column);
// `constraint` is a check, or a foreign key that the table already has.
RowRule make_constraint_rule(SchemaCache& schema, const std::string& table,
                             const StoredConstraint& constraint);

// Reads the first row, or else all of them.
bool scan_for_violation(TransactionContext& context, const RowRule& rule, bool reads_only_first_row = false);

// Throws `violation` if a row violates `rule`. A large table is read in steps, so this may stop the
// statement.
void validate_rows(TransactionContext& context, const RowRule& rule, const Error& violation);

}  // namespace quorate::sql
