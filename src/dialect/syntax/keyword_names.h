// Words that SQLite reserves, and that PostgreSQL allows as names.
#pragma once

#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

// Whether `token` is a keyword of SQLite that PostgreSQL accepts as a column's name.
bool is_unreserved_keyword(const Token& token);

// Whether the token at `index` is such a word, and its neighbors show that it is a name.
bool is_keyword_name(const TokenCursor& cursor, uint32_t index);

}  // namespace quorate::sql
