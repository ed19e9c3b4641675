#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Runs a TRUNCATE of several tables, or with CASCADE or RESTART IDENTITY, inside Connection::run_as_ddl.
// `cursor` is at its first token.
void truncate_tables(TransactionContext& context, TokenCursor& cursor);

}  // namespace quorate::sql
