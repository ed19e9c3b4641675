// Reads a table's definition for a schema change, and writes the changed one. Call these inside
// Connection::run_as_ddl. The caller updates the catalog.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Every constraint has its name.
StoredTable load_stored_table(TransactionContext& context, const std::string& name);

// Writes the generated names of constraints into the table's text, so that they do not follow a later change.
void pin_constraint_names(TransactionContext& context, const std::string& table);
// Gives the constraints of a new table names that no other relation has, or throws for a declared one.
void name_new_constraints(TransactionContext& context, const std::string& table);
// Names the constraints of `table` that lack a name, and checks the name of `added` against all others.
void name_added_constraint(TransactionContext& context, StoredTable& table, StoredConstraint added);

bool has_rows(TransactionContext& context, const std::string& table);

// Returns the column that is an alias of the rowid, or null.
StoredColumn* find_rowid_alias(StoredTable& table);
// Gives the key of `table` a type and a constraint under which it is an ordinary column.
void release_rowid_alias(StoredTable& table);

// Stores `table`, whose columns are the present ones. It changes no row unless the rows' key changes, and
// builds the indexes of new keys. It checks no other constraint. Returns as replace_constraints does.
bool write_stored_table(TransactionContext& context, const StoredTable& table);

// Drops one of Quorate's own tables, in constant time.
void drop_hidden_table(TransactionContext& context, const std::string& name);

}  // namespace quorate::sql
