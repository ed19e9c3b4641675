// Questions about translated or stored SQL that its tokens answer. `text` may be part of a statement.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "dialect/syntax/tokenizer.h"

namespace quorate::sql {

// The lower-case stored names that `text` reads rows from: tables, views and common tables. There may be
// more.
std::set<std::string> list_source_names(std::string_view text);
// Each occurrence of those names.
std::vector<Token> list_source_tokens(std::string_view text);

// The lower-case names of the common tables that `text` defines, at any depth.
std::set<std::string> list_common_table_names(std::string_view text);

// Whether an identifier of `text`, or a string that SQLite may take for one, is `name` in any case.
bool has_name(std::string_view text, std::string_view name);

// Whether `text` calls a function that has one of `names`, which are in lower case and have no schema.
bool calls_any(std::string_view text, const std::set<std::string>& names);

// Whether `is_match(token, next_token)` holds for any token.
template <typename Predicate>
bool has_token(std::string_view text, Predicate is_match) {
  Tokenizer tokenizer(text, ParameterSyntax::kSqlite);
  for (Token token = tokenizer.read_token(); token.kind != TokenKind::kEnd;) {
    const Token next = tokenizer.read_token();
    if (is_match(token, next)) return true;
    token = next;
  }
  return false;
}

}  // namespace quorate::sql
