// The statements on functions. Call these inside Connection::run_as_ddl.
#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// `cursor` is at the statement's first token.
void create_function(TransactionContext& context, TokenCursor& cursor);
void alter_function(TransactionContext& context, TokenCursor& cursor);

// The views and triggers whose translations hold a copy of the function's query. Throws 2BP01 for `change` if
// a table or an index does.
std::vector<SchemaObject> list_function_users(TransactionContext& context, const CatalogEntry& function,
                                              std::string_view change);

}  // namespace quorate::sql
