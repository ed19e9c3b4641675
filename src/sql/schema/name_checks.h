// Refuses the names in a schema change that PostgreSQL takes for a mistake, and SQLite does not check.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// Throws if `object`, which `text` has created, is a view that repeats a column's name, or a trigger on a
// missing column.
void check_column_names(TransactionContext& context, const SchemaObject& object, std::string_view text);

}  // namespace quorate::sql
