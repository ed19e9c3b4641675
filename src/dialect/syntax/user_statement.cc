// Parses CREATE USER, ALTER USER and DROP USER.

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/statement_parsers.h"

namespace quorate::sql {
namespace {

// Does not quote the token as other syntax errors do, because it may be a password.
[[noreturn]] void throw_option_error(const TokenCursor& cursor) {
  cursor.throw_error(
      cursor.get_index(), sqlstate::kSyntaxError, "syntax error in the options of a user",
      "The options are PASSWORD 'text' and ROLE read_only, read_write or admin, each at most once.");
}

Role read_role(TokenCursor& cursor) {
  std::string name = to_lower(unquote_token(cursor.peek_token()));
  std::erase_if(name, [](char character) { return character == '-' || character == '_'; });
  if (name != "readonly" && name != "readwrite" && name != "admin") throw_option_error(cursor);
  cursor.read_token();
  if (name == "admin") return Role::kAdmin;
  return name == "readonly" ? Role::kReadOnly : Role::kReadWrite;
}

void read_user_options(TokenCursor& cursor, UserDetails& user) {
  cursor.accept_token("WITH");
  while (!cursor.is_at_end()) {
    if (cursor.accept_any({"LOGIN", "ENCRYPTED"})) continue;
    if (!user.password && cursor.accept_token("PASSWORD")) {
      if (cursor.peek_token().kind != TokenKind::kString) throw_option_error(cursor);
      user.password = cursor.read_string();
    } else if (!user.role && (cursor.accept_token("ROLE") || cursor.accept_sequence({"IN", "ROLE"}))) {
      user.role = read_role(cursor);
    } else {
      throw_option_error(cursor);
    }
  }
}

}  // namespace

bool parse_user_statement(TokenCursor& cursor, ParsedStatement& statement) {
  UserDetails user;
  if (cursor.accept_sequence({"CREATE", "USER"})) {
    statement.kind = StatementKind::kCreateUser;
    statement.verb = "CREATE ROLE";
  } else if (cursor.accept_sequence({"ALTER", "USER"})) {
    statement.kind = StatementKind::kAlterUser;
    statement.verb = "ALTER ROLE";
  } else if (cursor.accept_sequence({"DROP", "USER"})) {
    statement.kind = StatementKind::kDropUser;
    statement.verb = "DROP ROLE";
    user.if_exists = cursor.accept_sequence({"IF", "EXISTS"});
  } else {
    return false;
  }
  user.name = cursor.read_folded_name();
  if (statement.kind != StatementKind::kDropUser) read_user_options(cursor, user);
  statement.details = std::move(user);
  return true;
}

std::string replace_password(std::string_view text, std::string_view password) {
  const TokenCursor cursor(text);
  for (uint32_t index = 1; index < cursor.get_token_count(); ++index) {
    const Token& token = cursor.get_token(index);
    if (token.kind == TokenKind::kString && cursor.get_token(index - 1).is("PASSWORD")) {
      const size_t offset = cursor.get_offset(token);
      return fmt::format("{}{}{}", text.substr(0, offset), quote_literal(password),
                         text.substr(offset + token.text.size()));
    }
  }
  return std::string(text);
}

}  // namespace quorate::sql
