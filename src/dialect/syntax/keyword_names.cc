#include "dialect/syntax/keyword_names.h"

#include "dialect/syntax/statement_parsers.h"

namespace quorate::sql {
namespace {

bool precedes_operand(const Token& token) {
  return token.kind == TokenKind::kOperator
             ? !token.is_any({")", "]", ";"})
             : token.is_any({"SELECT", "DISTINCT", "WHERE", "AND", "OR", "NOT", "BY", "SET", "RETURNING",
                             "CASE", "WHEN", "THEN", "ELSE", "HAVING", "ON", "USING", "BETWEEN", "LIKE",
                             "ILIKE"});
}

bool follows_operand(const Token& token) {
  return token.kind == TokenKind::kEnd || (token.kind == TokenKind::kOperator && !token.is("(")) ||
         token.is_any({"AS",        "IS",      "IN",        "NOT",    "LIKE",  "ILIKE", "BETWEEN", "AND",
                       "OR",        "ASC",     "DESC",      "NULLS",  "WHEN",  "THEN",  "ELSE",    "END",
                       "FROM",      "WHERE",   "GROUP",     "HAVING", "ORDER", "LIMIT", "OFFSET",  "UNION",
                       "RETURNING", "COLLATE", "AT",        "JOIN",   "INNER", "LEFT",  "RIGHT",   "FULL",
                       "CROSS",     "EXCEPT",  "INTERSECT", "FETCH",  "FOR",   "ROWS",  "RANGE"});
}

// Whether a statement, or an action of MERGE, begins at `index`.
bool begins_write(const TokenCursor& cursor, uint32_t index) {
  const Token& token = cursor.get_token(index);
  const Token& previous = cursor.get_token(index - 1);
  const Token& next = cursor.get_token(index + 1);
  if (!token.is_any({"INSERT", "UPDATE", "DELETE"})) return false;
  if (previous.is("THEN")) return next.kind == TokenKind::kEnd || next.is_any({"WHEN", "RETURNING"});
  return (previous.is("(") && next.is_any({"FROM", "OR"})) || (previous.is("OR") && next.is("OR"));
}

// Whether the token at `index` begins an element of CREATE TABLE, or follows ADD [COLUMN] or the like.
bool begins_column_definition(const TokenCursor& cursor, uint32_t index) {
  const Token& previous = cursor.get_token(index - 1);
  if (previous.is("COLUMN")) return !cursor.get_token(index).is("IF");
  if (cursor.get_token(0).is("ALTER"))
    return previous.is_any({"ADD", "RENAME", "TO"}) && !cursor.get_token(index).is("IF") &&
           !cursor.get_token(index - 2).is_any({"ADD", "COLUMN", "RENAME"});
  if (!cursor.get_token(0).is("CREATE") ||
      !(cursor.get_token(1).is("TABLE") || cursor.get_token(2).is("TABLE")) || !previous.is_any({"(", ","}))
    return false;
  return cursor.get_token(index + 1).is_identifier() && !begins_write(cursor, index);
}

}  // namespace

bool is_unreserved_keyword(const Token& token) {
  return token.is_any({"ADD", "ALTER", "AUTOINCREMENT", "COMMIT", "DELETE", "DROP", "ESCAPE", "EXISTS", "IF",
                       "INDEX", "INSERT", "NOTHING", "RAISE", "SET", "TRANSACTION", "UPDATE", "VALUES"});
}

bool is_keyword_name(const TokenCursor& cursor, uint32_t index) {
  const Token& token = cursor.get_token(index);
  if (token.kind != TokenKind::kWord || index == 0) return false;
  const Token& previous = cursor.get_token(index - 1);
  // These are keywords only in the first tokens of a statement.
  if (token.is_any({"COMMIT", "INDEX", "TRANSACTION"}))
    return index > 2 || !previous.is_any({"CREATE", "UNIQUE", "DROP", "ALTER"});
  if (!is_unreserved_keyword(token)) return false;
  const Token& next = cursor.get_token(index + 1);
  if (previous.is(".") || next.is(".") || begins_column_definition(cursor, index)) return true;
  return precedes_operand(previous) && (follows_operand(next) || begins_options_clause(cursor, index + 1)) &&
         !begins_write(cursor, index) && !(token.is("EXISTS") && cursor.get_token(index - 2).is("IF"));
}

}  // namespace quorate::sql
