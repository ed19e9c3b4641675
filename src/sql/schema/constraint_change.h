// Changes a table's constraints without copying its rows. Call these inside Connection::run_as_ddl.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Stores `sql` as the text of `table`, and builds or drops the indexes of the UNIQUE constraints that differ.
// `sql` must be valid, and keep the columns and the key under which the rows are stored. Throws 23505 for
// duplicates, and checks no other constraint. Returns true only if the new keys, even deferrable ones, are
// known to have none.
bool replace_constraints(TransactionContext& context, const std::string& table, const std::string& sql);

// The same for additional UNIQUE table constraints, each behind a comma.
void append_constraints(TransactionContext& context, const std::string& table, std::string_view constraints);

// Call inside edit_schema. `sql` is NULL for the index of a constraint.
void rename_index(Connection& connection, const std::string& old_name, const std::string& new_name,
                  const Value& sql);

}  // namespace quorate::sql
