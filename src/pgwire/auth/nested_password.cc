#include "pgwire/auth/nested_password.h"

#include "base/sqlstate.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/token_cursor.h"

namespace quorate::pgwire {
namespace {

// A body is a string, and so is a statement that it passes to EXECUTE.
constexpr int kMaxStringDepth = 3;

// Searches `text`, and the strings in it up to `string_depth` levels deep. Without `is_code`, `text` may be a
// message that merely has the words, so PASSWORD counts only before a literal, a placeholder of format(), or
// a last space, behind which a literal can be concatenated.
bool has_password_clause(std::string_view text, int string_depth, bool is_code) {
  if (sql::to_lower(text).find("password") == std::string::npos) return false;
  sql::Tokenizer tokenizer(text);
  bool is_in_user_statement = false;
  bool runs_strings = false;
  sql::Token token;
  try {
    sql::Token previous;
    for (token = tokenizer.read_token(); token.kind != sql::TokenKind::kEnd;
         previous = std::exchange(token, tokenizer.read_token())) {
      if (token.is(";")) is_in_user_statement = runs_strings = false;
      // A DO inside a body belongs to ON CONFLICT.
      runs_strings |= is_code && (token.is("EXECUTE") || (token.is("DO") && string_depth == kMaxStringDepth));
      // A table may have a column `role`, which ALTER TABLE can name behind the word ALTER.
      if (previous.is_any({"CREATE", "ALTER"}) && token.is("TABLE")) {
        while (token.kind != sql::TokenKind::kEnd && !token.is(";")) token = tokenizer.read_token();
      }
      is_in_user_statement |= previous.is_any({"CREATE", "ALTER"}) && token.is_any({"USER", "ROLE", "GROUP"});
      if (is_in_user_statement &&
          (is_code ? token.is("PASSWORD")
                   : previous.is("PASSWORD") && (token.kind == sql::TokenKind::kString || token.is("%"))))
        return true;
      if (token.kind == sql::TokenKind::kString && string_depth > 0 &&
          has_password_clause(sql::unquote_token(token), string_depth - 1,
                              runs_strings || (is_code && previous.is("AS"))))
        return true;
    }
    return is_in_user_statement && previous.is("PASSWORD") && text.ends_with(' ');
  } catch (const SqlException&) {
    return is_in_user_statement && (is_code || token.is("PASSWORD"));  // The rest is no SQL.
  }
}

}  // namespace

void check_nested_password_absent(std::string_view text) {
  sql::Tokenizer tokenizer(text);
  sql::Token verb = tokenizer.read_token();
  while (verb.is(";")) verb = tokenizer.read_token();
  const int string_depth = verb.is("DO") ? kMaxStringDepth : verb.is("CREATE") ? 1 : 0;
  if (!has_password_clause(text, string_depth, /*is_code=*/true)) return;
  throw SqlException(
      Error{.sqlstate = sqlstate::kFeatureNotSupported,
            .message = "a password is supported only in a top-level CREATE USER or ALTER USER",
            .hint = "Create the user without a password, and then send ALTER USER ... PASSWORD on its own."});
}

}  // namespace quorate::pgwire
