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

// Call after the definition `text`. A body that is a string finds its names at each call, so the views,
// triggers and defaults that have inlined one are translated again if the statement may have given a name
// another meaning. While the body does not translate, as between two renames, they keep the objects that they
// have.
void refresh_string_bodies(TransactionContext& context, std::string_view verb, std::string_view text);

}  // namespace quorate::sql
