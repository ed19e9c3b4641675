// Rules for the expressions of definitions, which SQLite evaluates only when a row is written.
#pragma once

#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// Throws 0A000 if a date function in the statement has the modifier 'localtime' or 'utc'.
void check_time_modifiers(const TokenCursor& cursor);

// Makes an expression of an index, a generated column or a check depend on nothing but the stored row, or
// throws 42P17. Call it before the expression is resolved.
void make_repeatable(const Expression& expression, const TokenCursor& cursor, Rewriter& rewriter);

}  // namespace quorate::sql
