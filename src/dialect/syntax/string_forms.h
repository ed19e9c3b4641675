#pragma once

#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

// Throws a LoweringRequest if the statement has a string in several lines, N'text', U&'text' or U&"name".
void lower_string_forms(const TokenCursor& cursor);

}  // namespace quorate::sql
