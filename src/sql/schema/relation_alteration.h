#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Runs ALTER TABLE, VIEW, INDEX or SEQUENCE, inside Connection::run_as_ddl. `cursor` is at its first token.
void alter_relation(TransactionContext& context, TokenCursor& cursor);
// Moves a table, a view or a sequence without an owner to `schema`, with its indexes and sequences.
void move_relation(TransactionContext& context, const CatalogEntry& relation, const std::string& schema);

}  // namespace quorate::sql
