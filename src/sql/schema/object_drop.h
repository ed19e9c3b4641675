// Call these inside Connection::run_as_ddl.
#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Runs DROP TABLE, VIEW, INDEX, TRIGGER, SEQUENCE, TYPE or SCHEMA. `cursor` is at its first token.
void drop_objects(TransactionContext& context, TokenCursor& cursor);

// Drops a view or a trigger with all that depends on it, unless it is already gone.
void drop_dependent_object(TransactionContext& context, const SchemaObject& object);
void drop_dependent_function(TransactionContext& context, const CatalogEntry& function);

}  // namespace quorate::sql
