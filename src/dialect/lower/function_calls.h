// Replaces the call of a user's function with its query. So SQLite plans both together, and the caller's
// privileges apply.
#pragma once

#include "dialect/privilege.h"
#include "dialect/schema.h"
#include "dialect/signatures/volatility.h"
#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// Restarts the translation if `call` is that of a user's function, or has the schema public. Otherwise it
// returns. `may_repeat` tells whether the call can be evaluated for several rows.
void lower_function_call(const Expression& call, Schema& schema, const TokenCursor& cursor, bool may_repeat,
                         std::vector<RelationAccess>& accesses);

// Translates a call of the function with NULL arguments. Throws SqlException if its query is invalid.
// Returns the volatility of that query.
Volatility check_function_query(const CatalogEntry& entry, Schema& schema);

}  // namespace quorate::sql
