// Parses CREATE USER, ALTER USER and DROP USER, and their forms with ROLE.

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/statement_parsers.h"

namespace quorate::sql {
namespace {

// Does not quote the token as other syntax errors do, because it may be a password.
[[noreturn]] void throw_option_error(const TokenCursor& cursor) {
  cursor.throw_error(cursor.get_index(), sqlstate::kSyntaxError, "syntax error in the options of a user",
                     "The options are PASSWORD 'text', [NO]LOGIN, [NO]SUPERUSER, and ROLE none, read_only, "
                     "read_write or admin.");
}

Role read_role(TokenCursor& cursor) {
  std::string name = to_lower(unquote_token(cursor.peek_token()));
  std::erase_if(name, [](char character) { return character == '-' || character == '_'; });
  if (name != "none" && name != "readonly" && name != "readwrite" && name != "admin")
    throw_option_error(cursor);
  cursor.read_token();
  if (name == "admin") return Role::kAdmin;
  return name == "readonly" ? Role::kReadOnly : Role::kReadWrite;
}

void read_user_options(TokenCursor& cursor, UserDetails& user) {
  cursor.accept_token("WITH");
  while (!cursor.is_at_end()) {
    // These change nothing: only the role admin creates anything, and a member always inherits.
    if (cursor.accept_any({"ENCRYPTED", "INHERIT", "CREATEDB", "NOCREATEDB", "NOCREATEROLE", "NOREPLICATION",
                           "NOBYPASSRLS"}))
      continue;
    if (cursor.peek_token().is_any({"LOGIN", "NOLOGIN"})) {
      user.can_login = cursor.read_token().is("LOGIN");
    } else if (cursor.accept_token("NOSUPERUSER")) {
      user.loses_admin_role = true;
    } else if (!user.role && cursor.accept_token("SUPERUSER")) {
      user.role = Role::kAdmin;
    } else if (user.role == Role::kAdmin && cursor.accept_any({"CREATEROLE", "REPLICATION", "BYPASSRLS"})) {
      continue;  // pg_dumpall lists them for a superuser.
    } else if (!user.password && cursor.accept_token("PASSWORD")) {
      if (cursor.peek_token().kind != TokenKind::kString) throw_option_error(cursor);
      user.password = cursor.read_string();
    } else if (!user.role && (cursor.accept_token("ROLE") || cursor.accept_sequence({"IN", "ROLE"}))) {
      user.has_grants_only = equals_ignoring_case(unquote_token(cursor.peek_token()), "none");
      user.role = read_role(cursor);
    } else {
      throw_option_error(cursor);
    }
  }
}

}  // namespace

bool parse_user_statement(TokenCursor& cursor, ParsedStatement& statement) {
  UserDetails user;
  const Token& noun = cursor.peek_token(1);
  if (!noun.is_any({"USER", "ROLE"})) return false;
  if (cursor.accept_sequence({"CREATE", noun.text})) {
    statement.kind = StatementKind::kCreateUser;
    statement.verb = "CREATE ROLE";
  } else if (cursor.accept_sequence({"ALTER", noun.text})) {
    statement.kind = StatementKind::kAlterUser;
    statement.verb = "ALTER ROLE";
  } else if (cursor.accept_sequence({"DROP", noun.text})) {
    statement.kind = StatementKind::kDropUser;
    statement.verb = "DROP ROLE";
    user.if_exists = cursor.accept_sequence({"IF", "EXISTS"});
  } else {
    return false;
  }
  const bool is_own = statement.kind == StatementKind::kAlterUser &&
                      cursor.accept_any({"CURRENT_USER", "CURRENT_ROLE", "SESSION_USER"});
  if (!is_own) user.name = cursor.read_folded_name();
  if (statement.kind != StatementKind::kDropUser) read_user_options(cursor, user);
  if (statement.kind == StatementKind::kCreateUser) {
    user.can_login = user.can_login.value_or(noun.is("USER"));
    user.has_grants_only |= !user.role;
    user.role = user.role.value_or(Role::kReadWrite);
  }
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
