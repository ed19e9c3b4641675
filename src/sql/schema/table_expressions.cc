#include "sql/schema/table_expressions.h"

#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

std::vector<TableExpression> list_table_expressions(std::string_view sql) {
  std::vector<TableExpression> expressions;
  TokenCursor cursor(sql);
  while (!cursor.accept_token("(")) cursor.read_token();
  for (std::string column = unquote_token(cursor.peek_token()); !cursor.is_at_end();) {
    const Token& token = cursor.read_token();
    if (token.is(",")) column = unquote_token(cursor.peek_token());
    if (!cursor.peek_token().is("(")) continue;
    const uint32_t begin = cursor.get_index();
    cursor.skip_parentheses();
    const TokenRange range = cursor.get_range_from(begin);
    constexpr uint32_t kMaxConstantTokenCount = 4;  // As in (-1).
    const bool is_constant = range.end - begin <= kMaxConstantTokenCount ||
                             cursor.get_token(begin + 1).is_any({"CAST", "(", "-", "+"});
    if (token.is_any({"CHECK", "AS"}) || (token.is("DEFAULT") && !is_constant)) {
      expressions.push_back({to_upper(token.text), column, cursor.get_offset(cursor.get_token(begin)),
                             cursor.get_text(range).size()});
    }
  }
  return expressions;
}

}  // namespace quorate::sql
