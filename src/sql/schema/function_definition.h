// The statements on functions. Call these inside Connection::run_as_ddl.
#pragma once

#include <set>

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// `cursor` is at the statement's first token.
void create_function(TransactionContext& context, TokenCursor& cursor);
void alter_function(TransactionContext& context, TokenCursor& cursor);

// The views and triggers whose translations hold a copy of the function's query. Throws 2BP01 for `change` if
// a table or an index does.
// The parts of the tables with `dropped_oids` do not count.
std::vector<SchemaObject> list_function_users(TransactionContext& context, const CatalogEntry& function,
                                              std::string_view change,
                                              const std::set<int64_t>& dropped_oids = {});

}  // namespace quorate::sql
