#include "sql/schema/captured_names.h"

#include <fmt/format.h>

#include "dialect/syntax/ascii.h"
#include "dialect/syntax/table_names.h"
#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {
namespace {

struct WithClause {
  bool is_recursive = false;
  std::vector<std::pair<std::string, uint32_t>>
      queries;  // Each name, and the token index after its definition.
  TokenRange scope;
};

// `cursor` is after WITH.
WithClause parse_with_clause(TokenCursor& cursor) {
  const uint32_t begin = cursor.get_index();
  WithClause clause{cursor.accept_token("RECURSIVE")};
  do {
    std::string name = unquote_token(cursor.peek_token());
    cursor.set_index(cursor.get_index() + 1);
    if (cursor.peek_token().is("(")) cursor.skip_parentheses();
    if (!cursor.accept_token("AS")) return {};  // As in WITH TIME ZONE.
    cursor.accept_token("NOT");
    cursor.accept_token("MATERIALIZED");
    if (!cursor.peek_token().is("(")) return {};
    cursor.skip_parentheses();
    clause.queries.emplace_back(std::move(name), cursor.get_index());
  } while (cursor.accept_token(","));
  while (!cursor.is_at_end() && !cursor.peek_token().is_any({")", ";"})) {
    if (cursor.peek_token().is("(")) {
      cursor.skip_parentheses();
    } else {
      cursor.read_token();
    }
  }
  clause.scope = cursor.get_range_from(begin);
  return clause;
}

// Counts the unqualified references to the relation or WITH query `name` in `range`.
ptrdiff_t count_references(const TokenCursor& cursor, TokenRange range, std::string_view name) {
  std::set<const char*> positions;
  for (const Token& token : list_source_tokens(cursor.get_text())) positions.insert(token.text.data());
  ptrdiff_t count = 0;
  for (uint32_t index = range.begin; index < range.end; ++index) {
    const Token& token = cursor.get_token(index);
    if (positions.contains(token.text.data()) && !cursor.get_token(index - 1).is(".") &&
        equals_ignoring_case(unquote_token(token), name))
      ++count;
  }
  return count;
}

}  // namespace

std::optional<std::string> find_ambiguous_name(Schema& schema, const SchemaObject& object,
                                               bool has_qualifiers) {
  TokenCursor cursor(object.sql);
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (!cursor.get_token(index).is("WITH")) continue;
    cursor.set_index(index + 1);
    const WithClause clause = parse_with_clause(cursor);
    for (const auto& [name, end] : clause.queries) {
      // A view cannot read itself.
      if (schema.find_table(name) == nullptr ||
          (object.type == "view" && equals_ignoring_case(name, object.name)))
        continue;
      if (count_references(cursor, {end, clause.scope.end}, name) > 1 ||
          (has_qualifiers && !clause.is_recursive && count_references(cursor, {index, end}, name) > 0))
        return name;
    }
  }
  return std::nullopt;
}

std::string make_failing_definition(const SchemaObject& object, const std::string& message) {
  const std::string call = fmt::format("fail({})", quote_literal(message));
  std::string sql = object.sql;
  if (sql.find(call) != std::string::npos) return sql;
  const bool is_view = object.type == "view";
  TokenCursor cursor(object.sql);
  while (!cursor.read_token().is(is_view ? "AS" : "BEGIN") ||
         !(is_view || cursor.peek_token().is_any(
                          {"SELECT", "VALUES", "WITH", "INSERT", "REPLACE", "UPDATE", "DELETE"}))) {
  }
  const size_t offset = cursor.get_offset(cursor.peek_token());
  // A LIMIT is evaluated even if there is no row.
  return is_view ? sql.insert(offset, "SELECT * FROM (") + ") LIMIT " + call
                 : sql.insert(offset, fmt::format("SELECT {}; ", call));
}

}  // namespace quorate::sql
