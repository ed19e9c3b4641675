// Reads and edits the text of expressions by their tokens, so that it applies to a client's SQL and to
// SQLite's.
#pragma once

#include <string>
#include <vector>

#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

// Consumes one token, or a part in parentheses or brackets, or a CASE expression.
void skip_term(TokenCursor& cursor);
// Consumes terms up to one of `terminators`, a closing parenthesis or the end. Returns their range.
TokenRange skip_terms_until(TokenCursor& cursor, std::initializer_list<std::string_view> terminators);

// Returns `expression` without comments, line breaks, enclosing parentheses and needless quotes.
std::string normalize_expression(std::string_view expression);

// `translation` is SQLite's text of an expression of one table's columns, such as a check or an index's key.
bool reads_column(std::string_view translation, std::string_view column);

// Returns the stored name, in lower case, in a text such as 'public."T"'. Throws 42P01 for any other text.
std::string parse_relation_name(std::string_view text);

// Replaces the tokens in `ranges`, which are ascending, and keeps all other text of `cursor`.
struct TextEdit {
  TokenRange range;
  std::string text;
};
std::string apply_text_edits(const TokenCursor& cursor, const std::vector<TextEdit>& edits);

}  // namespace quorate::sql
