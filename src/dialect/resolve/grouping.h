// The equivalence of expressions, and the rule that a grouped query uses only what it groups by.
#pragma once

#include "dialect/resolve/scope.h"

namespace quorate::sql {

std::vector<Expression*> list_window_terms(Window& window);
// In the order of the text, and without the expressions of a subquery.
std::vector<Expression*> list_children(Expression& expression);
// Those, and the arguments if `expression` is the subquery of an inlined function.
std::vector<Expression*> list_children_and_arguments(Expression& expression);

// A hash that is equal for resolved expressions of one query block that differ only in spelling.
size_t get_identity(Expression& expression, const TokenCursor& cursor);

// Whether `expression`, or a part of it outside any subquery, has `identity`.
bool contains_identity(Expression& expression, size_t identity, const TokenCursor& cursor);

// Throws 42803 if the block of `scope` uses a column outside aggregates and `keys`, unless `keys` hold the
// primary key of the column's table.
void check_grouping(const Scope& scope, std::span<Expression* const> keys, bool is_in_procedure,
                    const TokenCursor& cursor);

}  // namespace quorate::sql
