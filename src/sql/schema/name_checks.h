// Refuses the names in a schema change that PostgreSQL takes for a mistake, and SQLite does not check.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// SQLite does not know the index of a constraint by its name in the catalog. Throws if the CREATE INDEX or
// DROP INDEX statement `text` names one, or returns false if IF NOT EXISTS skips the statement instead.
// Under a generated name, it skips only an index that the constraint makes redundant.
bool check_index_name(SchemaCache& schema, std::string_view text, std::span<const SchemaObject> objects);

// Throws if `object`, which `text` has created, is a view that repeats a column's name, or a trigger on a
// missing column.
void check_column_names(TransactionContext& context, const SchemaObject& object, std::string_view text);

}  // namespace quorate::sql
