// A write to a simple view becomes one to its table, as in PostgreSQL.
#pragma once

#include "dialect/schema.h"
#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// Restarts the translation if `view` has no trigger, and only selects and filters the rows of one table or of
// one such view. Otherwise it returns. Resolve `write` against the columns of `view` first, since the table
// may have more.
void lower_view_write(const Write& write, const Table& view, Schema& schema, const TokenCursor& cursor);

// The table whose rows a write to `relation` changes: itself, or the table of such a view. Null for any other
// view, and if `relation` is null.
const Table* find_written_table(const Table* relation, Schema& schema);

}  // namespace quorate::sql
