// Parses DECLARE, FETCH and MOVE.
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/statement_parsers.h"

namespace quorate::sql {
namespace {

// More than any result has, and too few to overflow a position.
constexpr int64_t kAllRowCount = int64_t{1} << 60;

CursorDetails read_declaration(TokenCursor& cursor) {
  CursorDetails details{cursor.read_folded_name()};
  while (!cursor.accept_token("CURSOR")) {
    if (cursor.peek_token().is("BINARY"))
      cursor.throw_unsupported(cursor.get_index(), "a binary cursor",
                               "Ask for binary results in the Bind message of FETCH.");
    if (cursor.accept_sequence({"NO", "SCROLL"})) {
      details.scrolling = CursorScrolling::kNoScroll;
    } else if (cursor.accept_token("SCROLL")) {
      details.scrolling = CursorScrolling::kScroll;
    } else if (!cursor.accept_any({"INSENSITIVE", "ASENSITIVE"})) {
      cursor.throw_syntax_error();
    }
  }
  details.is_held = !cursor.accept_sequence({"WITHOUT", "HOLD"}) && cursor.accept_sequence({"WITH", "HOLD"});
  cursor.expect_token("FOR");
  const uint32_t query_index = cursor.get_index();
  details.query = cursor.get_text({query_index, cursor.get_token_count()});
  ParsedStatement query;
  if (!classify_data_statement(cursor, query)) cursor.throw_syntax_error();
  if (query.kind != StatementKind::kRead)
    cursor.throw_unsupported(query_index, "a cursor for a statement that writes");
  return details;
}

std::optional<int64_t> read_count(TokenCursor& cursor) {
  const bool is_negative = cursor.accept_token("-");
  if (!is_negative && !cursor.accept_token("+") && cursor.peek_token().kind != TokenKind::kNumber)
    return std::nullopt;
  int32_t count = 0;
  if (!parse_number(cursor.peek_token().text, count)) cursor.throw_syntax_error();
  cursor.read_token();
  return is_negative ? -count : count;
}

FetchDetails read_fetch(TokenCursor& cursor) {
  using enum FetchDetails::Direction;
  FetchDetails details;
  // The last word is the cursor's name, even if it is a keyword.
  const Token& word = cursor.get_index() + 1 < cursor.get_token_count()
                          ? cursor.peek_token()
                          : cursor.get_token(cursor.get_token_count());
  if (word.is_any({"NEXT", "PRIOR", "FIRST", "LAST", "ABSOLUTE", "RELATIVE", "FORWARD", "BACKWARD"}))
    cursor.read_token();
  details.direction = word.is_any({"FIRST", "LAST", "ABSOLUTE"}) ? kAbsolute
                      : word.is("RELATIVE")                      ? kRelative
                                                                 : kSequential;
  if (!word.is_any({"NEXT", "PRIOR", "FIRST", "LAST"})) {
    const std::optional<int64_t> count =
        details.direction == kSequential && cursor.accept_token("ALL") ? kAllRowCount : read_count(cursor);
    if (!count && details.direction != kSequential) cursor.throw_syntax_error();
    details.count = count.value_or(1);
  }
  if (word.is_any({"PRIOR", "LAST", "BACKWARD"})) details.count = -details.count;
  cursor.accept_any({"FROM", "IN"});
  details.name = cursor.read_folded_name();
  return details;
}

}  // namespace

bool parse_cursor_statement(TokenCursor& cursor, ParsedStatement& statement) {
  const Token& verb = cursor.peek_token();
  if (!cursor.accept_any({"DECLARE", "FETCH", "MOVE"})) return false;
  if (verb.is("DECLARE")) {
    statement.details = read_declaration(cursor);
  } else {
    statement.details = read_fetch(cursor);
  }
  statement.kind = verb.is("DECLARE") ? StatementKind::kDeclare : StatementKind::kFetch;
  statement.verb = verb.is("DECLARE") ? "DECLARE CURSOR" : to_upper(verb.text);
  return true;
}

}  // namespace quorate::sql
