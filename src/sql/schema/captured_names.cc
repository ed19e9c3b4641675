#include "sql/schema/captured_names.h"

#include <fmt/format.h>

#include "dialect/syntax/ascii.h"
#include "dialect/syntax/rewriter.h"
#include "dialect/syntax/table_names.h"
#include "dialect/syntax/token_cursor.h"
#include "sql/schema/definition_translation.h"
#include "sql/schema/stored_definition.h"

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

bool is_name(const Token& token, std::string_view name) {
  return token.is_identifier() && equals_ignoring_case(unquote_token(token), name);
}

// Whether the tokens from `index` on are "alias"."column", other than in the expansion of a *.
bool is_generated_reference(const TokenCursor& cursor, uint32_t index) {
  const std::string_view column = cursor.get_token(index + 2).text;
  const Token& next = cursor.get_token(index + 3);
  const bool may_be_star_column =
      next.is("AS") ? cursor.get_token(index + 4).text == column
                    : cursor.get_token(index - 1).is_any({"SELECT", "DISTINCT", "ALL", ","}) &&
                          next.is_any({",", "FROM", "COLLATE"});
  return cursor.get_token(index).text.starts_with('"') && cursor.get_token(index + 1).is(".") &&
         column.starts_with('"') && !may_be_star_column;
}

// Whether `subquery` declares `alias`, and has no ordinary reason for a quoted reference to it. A join's
// USING is one, and so is a quoted declaration, as ORMs write.
bool has_suspect_declaration(const TokenCursor& cursor, TokenRange subquery, std::string_view alias) {
  const std::string_view text = cursor.get_text(subquery);
  return !has_token(text, [](const Token& token, const Token&) { return token.is("JOIN"); }) &&
         has_token(text, [&](const Token& token, const Token& next) {
           return token.kind == TokenKind::kWord && is_name(token, alias) && !next.is(".");
         });
}

bool can_compile(TransactionContext& context, SchemaObject object, std::string sql) {
  const std::string stored_sql = std::exchange(object.sql, std::move(sql));
  bool is_valid = true;
  store_definition(context, object, object.sql);
  try {
    compile_object(context, object);
  } catch (const SqlException& exception) {
    if (is_local_error(exception.get_error())) throw;
    is_valid = false;
  }
  store_definition(context, object, stored_sql);
  return is_valid;
}

// Renames the alias within `subquery`. The reference at `index` is ambiguous if it is valid with either name.
bool has_two_bindings(TransactionContext& context, const SchemaObject& object, const TokenCursor& cursor,
                      TokenRange subquery, uint32_t index) {
  Rewriter rewriter(cursor);
  const Token& alias = cursor.get_token(index);
  for (uint32_t other_index = subquery.begin; other_index < subquery.end; ++other_index) {
    if (is_name(cursor.get_token(other_index), unquote_token(alias)))
      rewriter.replace_token(other_index, "quorate_alias");
  }
  if (!can_compile(context, object, rewriter.render_range({0, cursor.get_token_count()}))) return false;
  rewriter.replace_token(index, std::string(alias.text));
  return can_compile(context, object, rewriter.render_range({0, cursor.get_token_count()}));
}

}  // namespace

std::optional<std::string> find_ambiguous_alias(TransactionContext& context, const SchemaObject& object) {
  TokenCursor cursor(object.sql);
  for (uint32_t begin = 0; begin < cursor.get_token_count(); ++begin) {
    if (!cursor.get_token(begin).is("(") || !cursor.get_token(begin + 1).is_any({"SELECT", "WITH"})) continue;
    cursor.set_index(begin);
    cursor.skip_parentheses();
    const TokenRange subquery = cursor.get_range_from(begin);
    for (uint32_t index = begin; index < subquery.end; ++index) {
      if (!is_generated_reference(cursor, index)) continue;
      std::string alias = unquote_token(cursor.get_token(index));
      if (has_suspect_declaration(cursor, subquery, alias) &&
          has_two_bindings(context, object, cursor, subquery, index))
        return alias;
    }
  }
  return std::nullopt;
}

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
