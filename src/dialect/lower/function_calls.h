// Replaces the call of a user's function with its query. So SQLite plans both together, and the caller's
// privileges apply.
#pragma once

#include "dialect/privilege.h"
#include "dialect/schema.h"
#include "dialect/signatures/volatility.h"
#include "dialect/syntax/search_path.h"
#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// Names the rows of a function's query in the caller's statement.
inline constexpr std::string_view kFunctionResultAlias = "quorate_result";

// Restarts the translation if `call` is that of a user's function, or has the schema public. Otherwise it
// returns false. The statement may already have changed `changing_tables` when the call runs.
//
// A set-returning call in the arguments must move to FROM first. So with `has_set_argument`, it only types a
// call of a user's function, and returns true.
bool lower_function_call(Expression& call, bool has_set_argument, Schema& schema, const TokenCursor& cursor,
                         std::span<const std::string> changing_tables, std::vector<RelationAccess>& accesses);

// Whether `expression` has a set-returning call outside its subqueries, of a built-in or a user's function.
bool has_set_returning_call(const Expression& expression, Schema& schema, const TokenCursor& cursor);

// Translates a call of the function with NULL arguments, under the path of `caller`. Throws SqlException if
// its query is invalid. Returns the translation.
std::string check_function_query(const CatalogEntry& entry, Schema& schema, const TextWithPath& caller = {});

}  // namespace quorate::sql
