#pragma once

#include "dialect/syntax/lowering.h"

namespace quorate::sql {

// Throws a LoweringRequest if the statement has a string in several lines, N'text', U&'text' or U&"name".
void lower_string_forms(const TokenCursor& cursor);
// The edits of that lowering, and its result.
std::vector<SourceEdit> list_string_form_edits(const TokenCursor& cursor);
std::string simplify_string_forms(std::string_view text);

}  // namespace quorate::sql
