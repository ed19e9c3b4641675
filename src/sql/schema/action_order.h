// The order in which the actions of one ALTER TABLE run.
#pragma once

#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

// Returns the tokens of each action from `cursor` on, in PostgreSQL's order: drops, changes of types, new
// columns, NOT NULL, keys, other constraints and defaults, and the rest. `column_count` is the table's.
// Throws 0A000 if a USING would not read the original row.
std::vector<TokenRange> order_table_actions(TokenCursor cursor, size_t column_count);

}  // namespace quorate::sql
