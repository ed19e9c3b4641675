#include "dialect/catalog/source_text.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/catalog/name_text.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/syntax/parser.h"
#include "dialect/syntax/statement_parsers.h"

namespace quorate::sql {

void skip_term(TokenCursor& cursor) {
  std::vector<std::string_view> closers;
  do {
    const Token& token = cursor.read_token();
    if (token.is("(")) {
      closers.emplace_back(")");
    } else if (token.is("[")) {
      closers.emplace_back("]");
    } else if (token.is("CASE") && (closers.empty() || closers.back() == "END")) {
      closers.emplace_back("END");
    } else if (!closers.empty() && token.is(closers.back())) {
      closers.pop_back();
    }
  } while (!closers.empty());
}

TokenRange skip_terms_until(TokenCursor& cursor, std::initializer_list<std::string_view> terminators) {
  const uint32_t begin = cursor.get_index();
  while (!cursor.is_at_end() && !cursor.peek_token().is(")") && !cursor.peek_token().is_any(terminators))
    skip_term(cursor);
  return cursor.get_range_from(begin);
}

std::string normalize_expression(std::string_view expression) {
  TokenCursor cursor(expression);
  TokenRange range{0, cursor.get_token_count()};
  while (cursor.get_token(range.begin).is("(")) {
    cursor.set_index(range.begin);
    cursor.skip_parentheses();
    if (cursor.get_index() != range.end) break;
    range = {range.begin + 1, range.end - 1};
  }
  std::string text;
  for (uint32_t index = range.begin; index < range.end; ++index) {
    const Token& token = cursor.get_token(index);
    if (index != range.begin && cursor.get_token(index - 1).text.end() != token.text.begin()) text += ' ';
    const std::string name = token.kind == TokenKind::kQuotedIdentifier ? unquote_token(token) : "";
    text +=
        name.empty() || is_reserved_word({.text = name}) ? std::string(token.text) : format_identifier(name);
  }
  return text;
}

// In SQLite's expressions without subqueries, operands and operators alternate. Every keyword that a name
// could equal stands in the position of an operator, or precedes a parenthesis.
bool reads_column(std::string_view translation, std::string_view column) {
  bool expects_operand = true;
  for (TokenCursor cursor(translation); !cursor.is_at_end();) {
    const Token& token = cursor.read_token();
    const Token& next = cursor.peek_token();
    if (token.kind == TokenKind::kOperator) {
      expects_operand = !token.is(")");
    } else if (!expects_operand) {
      if (token.is("AS")) skip_terms_until(cursor, {});
      if (token.is("COLLATE")) cursor.read_token();
      expects_operand = !token.is_any({"AS", "COLLATE", "END", "ISNULL", "NOTNULL", "NOT", "NULL"});
    } else if (!token.is_any({"NOT", "CASE", "WHEN", "DISTINCT", "FROM"})) {
      if (token.is_identifier() && !token.is("NULL") && !next.is_any({"(", "."}) &&
          equals_ignoring_case(unquote_token(token), column))
        return true;
      expects_operand = false;
    }
  }
  return false;
}

std::string parse_relation_name(std::string_view text) {
  try {
    const std::string sql = quote_name_parts(text);
    TokenCursor cursor(sql);
    const std::string name = read_object_name(cursor);
    cursor.expect_end();
    return to_lower(name);
  } catch (const SqlException&) {
    throw SqlException(sqlstate::kUndefinedTable, fmt::format("relation \"{:.200}\" does not exist", text));
  }
}

std::string apply_text_edits(const TokenCursor& cursor, const std::vector<TextEdit>& edits) {
  std::string text;
  size_t copied_bytes = 0;
  for (const auto& [range, replacement] : edits) {
    const size_t offset = cursor.get_offset(cursor.get_token(range.begin));
    text.append(cursor.get_text().substr(copied_bytes, offset - copied_bytes)).append(replacement);
    copied_bytes = offset + cursor.get_text(range).size();
  }
  return text.append(cursor.get_text().substr(copied_bytes));
}

}  // namespace quorate::sql
