#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Runs the part of PL/pgSQL with which migrations make a change conditional: schema changes and writes, IF
// with ELSIF and ELSE, and a handler EXCEPTION WHEN ... THEN NULL for an object that exists or is missing.
// Anything else gives 0A000. `cursor` is at DO.
void run_do_block(TransactionContext& context, TokenCursor& cursor);

}  // namespace quorate::sql
