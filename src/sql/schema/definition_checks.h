// Refuses the schema changes that SQLite accepts although later statements would fail.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Checks an object that has just been created, or a table that has just got a column.
void check_new_object(TransactionContext& context, const SchemaObject& object);

// Throws unless the rows satisfy the constraints of the column that has been added to `old_table`.
void check_added_column(TransactionContext& context, const SchemaObject& old_table);

// Throws unless each foreign key of `table`, other than `earlier_keys`, refers to a unique key of
// comparable types.
void check_foreign_keys(TransactionContext& context, const std::string& table,
                        std::span<const ForeignKey> earlier_keys = {});

// Before a table or view is dropped: throws 2BP01 if a view, or another table's foreign key or default, needs
// it.
void check_no_dependents(TransactionContext& context, const SchemaObject& relation);

// Before `column` is dropped, alone or with its table: throws 2BP01 if a view or a default draws from its
// sequence. `change` is as in throw_dependent_error.
void check_sequence_unused(TransactionContext& context, const std::string& table, const TableColumn& column,
                           std::string_view change, bool is_table_dropped);

// After an index was dropped: throws 2BP01 if a foreign key needed it.
void check_index_unreferenced(TransactionContext& context, const SchemaObject& index);

}  // namespace quorate::sql
