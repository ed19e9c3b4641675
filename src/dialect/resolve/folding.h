// PostgreSQL creates a table from the planned query, so constant folding decides the new columns' modifiers.
#pragma once

#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// `expression` must be resolved, and be no aggregate call. `token` is the one at its `token_index`.
Folding find_folding(const Expression& expression, const Token& token);

// Whether the planner may find the result of a condition of the resolved CASE `expression`.
bool has_constant_condition(const Expression& expression);

}  // namespace quorate::sql
