#include "dialect/syntax/table_names.h"

#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

enum class Clause { kOther, kFrom, kWith };

struct ItemName {
  Token schema;  // Of the kind kEnd if there is none.
  Token name;
};

// Returns the names that start an item of a `listed` clause.
std::vector<ItemName> list_items(std::string_view text, Clause listed) {
  std::vector<ItemName> names;
  Token schema;
  std::vector<Clause> clauses = {Clause::kOther};  // One for each open parenthesis.
  Clause starting_item = Clause::kOther;           // The clause of which the next token starts an item.
  Tokenizer tokenizer(text, ParameterSyntax::kSqlite);
  Token previous;
  for (Token token = tokenizer.read_token(); token.kind != TokenKind::kEnd;) {
    const Token next = tokenizer.read_token();
    const Clause item = std::exchange(starting_item, Clause::kOther);
    if (token.is("(")) {
      starting_item = clauses.emplace_back(previous.is("IN") ? Clause::kOther : item);
    } else if (token.is(")")) {
      if (clauses.size() > 1) clauses.pop_back();
    } else if (token.is(",")) {
      starting_item = clauses.back();
    } else if (token.is("JOIN") || (token.is("FROM") && !previous.is("DISTINCT"))) {
      starting_item = clauses.back() = Clause::kFrom;
    } else if (token.is("WITH") || (token.is("RECURSIVE") && previous.is("WITH"))) {
      starting_item = clauses.back() = Clause::kWith;
    } else if (token.is_any({"IN", "TABLE"})) {
      starting_item = Clause::kFrom;
    } else if (token.is_any({"SELECT", "VALUES", "WHERE", "GROUP", "ORDER", "LIMIT", "RETURNING"}) ||
               (token.is("WINDOW") && item == Clause::kOther)) {
      clauses.back() = Clause::kOther;
    } else if (token.is(".") || next.is(".")) {
      starting_item = item;
      if (next.is(".")) schema = token;
    } else if (item == listed) {
      names.push_back({previous.is(".") ? schema : Token(), token});
      if (token.is("ONLY")) starting_item = item;
    }
    previous = std::exchange(token, next);
  }
  return names;
}

std::set<std::string> list_item_names(std::string_view text, Clause listed) {
  std::set<std::string> names;
  for (const auto& [schema, name] : list_items(text, listed)) {
    const std::string prefix = schema.kind == TokenKind::kEnd ? "" : to_lower(unquote_token(schema)) + ".";
    names.insert((prefix == "main." || prefix == "public." ? "" : prefix) + to_lower(unquote_token(name)));
  }
  return names;
}

}  // namespace

std::vector<Token> list_source_tokens(std::string_view text) {
  std::vector<Token> tokens;
  std::ranges::transform(list_items(text, Clause::kFrom), std::back_inserter(tokens), &ItemName::name);
  return tokens;
}

bool has_name(std::string_view text, std::string_view name) {
  return has_token(text, [&](const Token& token, const Token&) {
    return (token.is_identifier() || token.kind == TokenKind::kString) &&
           equals_ignoring_case(unquote_token(token), name);
  });
}

std::set<std::string> list_source_names(std::string_view text) {
  return list_item_names(text, Clause::kFrom);
}

std::set<std::string> list_common_table_names(std::string_view text) {
  return list_item_names(text, Clause::kWith);
}

bool calls_any(std::string_view text, const std::set<std::string>& names) {
  return has_token(text, [&](const Token& token, const Token& next) {
    return token.is_identifier() && next.is("(") && names.contains(to_lower(unquote_token(token)));
  });
}

}  // namespace quorate::sql
