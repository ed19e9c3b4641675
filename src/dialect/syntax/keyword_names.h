// Words that SQLite reserves, and that PostgreSQL allows as names.
#pragma once

#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

// Whether the token at `index` is such a word, and its neighbors show that it is a name.
bool is_keyword_name(const TokenCursor& cursor, uint32_t index);

}  // namespace quorate::sql
