// SQLite omits the foreign key check of a row if the trigger program that it compiled last is that key's SET
// NULL action (isSetNullAction in fkey.c), even when the row is written by another part of the statement.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Throws 23503 if a row of `table` with one of `keys` lacks its parent. If the table has a deferred foreign
// key, the commit throws instead.
void check_references(TransactionContext& context, const std::string& table, std::span<const Row> keys);

// Throws 23503 if a row lacks the parent that `column` refers to. ADD COLUMN does not check that.
void check_column_references(TransactionContext& context, const std::string& table,
                             const std::string& column);

}  // namespace quorate::sql
