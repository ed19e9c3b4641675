#include "sql/schema/procedure_upgrade.h"

#include <fmt/format.h>

#include <set>

#include "dialect/syntax/token_cursor.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

std::string add_root_paths(const std::string& body) {
  TokenCursor cursor(body);
  std::set<size_t, std::greater<>> offsets;
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    cursor.set_index(index);
    if (!cursor.peek_token().is_identifier() ||
        !equals_ignoring_case(unquote_token(cursor.read_token()), "jsonb_each") || !cursor.accept_token("("))
      continue;
    while (!cursor.is_at_end() && !cursor.peek_token().is_any({",", ")"})) {
      if (cursor.peek_token().is("(")) {
        cursor.skip_parentheses();
      } else {
        cursor.read_token();
      }
    }
    if (cursor.peek_token().is(")")) offsets.insert(cursor.get_offset(cursor.peek_token()));
  }
  std::string text = body;
  for (const size_t offset : offsets) text.insert(offset, ", '$'");
  return text;
}

}  // namespace

std::vector<std::string> keep_sqlite_table_functions(TransactionContext& context) {
  Connection& connection = context.connection;
  if (connection.run_query("SELECT 1 FROM sqlite_schema WHERE name = ?1", {std::string(kProcedureTable)})
          .empty())
    return {};
  std::vector<std::string> warnings;
  for (const Row& row : connection.run_query(
           fmt::format("SELECT name, definition FROM {} WHERE instr(lower(definition), 'jsonb_each')",
                       kProcedureTable))) {
    const std::string definition = get_text(row[1]);
    TokenCursor cursor(definition);
    while (cursor.peek_token().kind != TokenKind::kString) cursor.read_token();
    const Token& literal = cursor.peek_token();
    const std::string body = add_root_paths(unquote_token(literal));
    if (body == unquote_token(literal)) continue;
    connection.run_query(
        fmt::format("UPDATE {} SET definition = ?2 WHERE name = ?1", kProcedureTable),
        {row[0], std::string(definition)
                     .replace(cursor.get_offset(literal), literal.text.size(), quote_literal(body))});
    warnings.push_back(fmt::format("procedure {} now calls jsonb_each with the path '$', to keep its meaning",
                                   quote_identifier(get_text(row[0]))));
  }
  return warnings;
}

}  // namespace quorate::sql
