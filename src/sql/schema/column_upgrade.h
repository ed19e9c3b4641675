// Brings a table's stored values to the form that this release's writes and comparisons expect.
#pragma once

#include <set>

#include "sql/transaction_context.h"

namespace quorate::sql {

// Returns the warning for a `change` of stored values.
std::string describe_change(const std::string& table, const std::string& column, int64_t row_count,
                            std::string_view change);

// Whether `column` is on either side of a foreign key.
bool is_in_foreign_key(TransactionContext& context, const std::string& table, const std::string& column);

// Whether the generated `column` is on either side of a foreign key, and the expressions differ for some row.
bool changes_foreign_key(TransactionContext& context, const std::string& table, const std::string& column,
                         std::string_view old_expression, std::string_view new_expression);

// Whether `new_expression` would overwrite a stored value of the generated `column` that `old_expression`
// still gives. A value that changes with the meaning of a function, as that of lower does, does not count.
bool changes_stored_values(TransactionContext& context, const std::string& table, const std::string& column,
                           std::string_view old_expression, std::string_view new_expression);

// These take a migration's context, in which triggers, checks and foreign keys are off. They return a warning
// for each column whose values change and each index that exempts rows. They throw SqlException if the new
// values violate a primary key, a foreign key or NOT NULL.

// Recomputes the stored generated columns, and builds the indexes of virtual ones.
std::vector<std::string> refresh_generated_columns(TransactionContext& context, const std::string& table);

// Removes the trailing spaces of the CHAR values of all but `skipped_tables`. A second call changes nothing.
std::vector<std::string> strip_char_values(TransactionContext& context,
                                           const std::set<std::string>& skipped_tables);

// Removes the trailing spaces of CHAR defaults, and gives JSONB columns the collation by which they compare
// by value. A second call changes nothing.
std::vector<std::string> normalize_column_definitions(TransactionContext& context, const std::string& table);

// SQLite ignores the DEFAULT of an INTEGER PRIMARY KEY that is the rowid. If `table` has one, adds a trigger
// that refuses each INSERT without a key. A second call changes nothing.
std::vector<std::string> guard_ignored_default(TransactionContext& context, const std::string& table);

}  // namespace quorate::sql
