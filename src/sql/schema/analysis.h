#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Runs ANALYZE, inside Connection::run_as_ddl. SQLite reads the small tables. The master estimates the
// statistics of the others from a sample of their pages, so the time does not grow with a table.
void analyze_tables(TransactionContext& context, TokenCursor& cursor);

}  // namespace quorate::sql
