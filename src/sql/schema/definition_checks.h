// Refuses the schema changes that SQLite accepts although later statements would fail.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Checks an object that has just been created, or a table that has just got a column.
void check_new_object(TransactionContext& context, const SchemaObject& object);

// Throws unless each foreign key of `table`, other than `earlier_keys`, refers to a unique key of
// comparable types.
void check_foreign_keys(TransactionContext& context, const std::string& table,
                        std::span<const ForeignKey> earlier_keys = {});

}  // namespace quorate::sql
