// What SQLite's ADD COLUMN leaves to its caller. Call these inside Connection::run_as_ddl.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Whether all rows that are older than `column` get the same value.
bool has_uniform_values(TransactionContext& context, const TableColumn& column);

// Gives the existing rows their values of the last column, and checks them. `old_table` and `earlier_keys`
// are from before it was added. `added_keys` is Translation::added_constraints.
void complete_added_column(TransactionContext& context, const SchemaObject& old_table,
                           std::span<const ForeignKey> earlier_keys, const std::string& added_keys);

}  // namespace quorate::sql
