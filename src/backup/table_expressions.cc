#include "backup/table_expressions.h"

#include "dialect/syntax/table_names.h"
#include "dialect/syntax/token_cursor.h"

namespace quorate::backup {
namespace {

using sql::Token, sql::TokenCursor, sql::TokenRange;

bool starts_call(const Token& token, const Token& next) {
  return token.is_identifier() && !token.is("CAST") && next.is("(");
}

bool is_constant(const TokenCursor& cursor, TokenRange range) {
  constexpr uint32_t kMaxLiteralTokenCount = 4;  // As in (-1).
  return range.end - range.begin <= kMaxLiteralTokenCount ||
         (cursor.get_token(range.begin + 1).is_any({"CAST", "(", "-", "+"}) &&
          !sql::has_token(cursor.get_text(range), starts_call));
}

}  // namespace

std::vector<TableExpression> list_table_expressions(std::string_view text) {
  std::vector<TableExpression> expressions;
  TokenCursor cursor(text);
  while (!cursor.accept_token("(")) cursor.read_token();
  for (std::string column = unquote_token(cursor.peek_token()); !cursor.is_at_end();) {
    const Token& token = cursor.read_token();
    if (token.is(",")) column = unquote_token(cursor.peek_token());
    if (!cursor.peek_token().is("(")) continue;
    const uint32_t begin = cursor.get_index();
    cursor.skip_parentheses();
    const TokenRange range = cursor.get_range_from(begin);
    if (token.is_any({"CHECK", "AS"}) || (token.is("DEFAULT") && !is_constant(cursor, range))) {
      expressions.push_back({sql::to_upper(token.text), column, cursor.get_offset(cursor.get_token(begin)),
                             cursor.get_text(range).size()});
    }
  }
  return expressions;
}

}  // namespace quorate::backup
