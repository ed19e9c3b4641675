#include "backup/plain_definition.h"

#include "dialect/functions/aggregates.h"
#include "dialect/functions/functions.h"
#include "dialect/syntax/token_cursor.h"
#include "sqlite/authorizer.h"

namespace quorate::backup {
namespace {

using sql::Token;
using sql::TokenCursor;
using sql::TokenRange;

bool is_node_function(const Token& name) {
  if (sql::is_builtin_function_allowed(sql::to_lower(name.text))) return false;
  const auto has_name = [&](const auto& function) { return name.is(function.name); };
  return name.text.starts_with("quorate_") || std::ranges::any_of(sql::get_scalar_functions(), has_name) ||
         std::ranges::any_of(sql::get_aggregate_functions(), has_name) ||
         name.is_any({"now", "gen_random_uuid", "current_user", "fail", "enqueue", "enqueue_unique",
                      "job_state", "retry_job", "delete_job"});
}

bool is_plain_range(const TokenCursor& cursor, TokenRange range) {
  for (uint32_t index = range.begin; index < range.end; ++index) {
    const Token& token = cursor.get_token(index);
    if (token.is(sql::kJobView) || (cursor.get_token(index + 1).is("(") && is_node_function(token)))
      return false;
  }
  return true;
}

// Consumes a clause that holds an expression, if one is next.
bool accept_expression_clause(TokenCursor& cursor) {
  const uint32_t begin = cursor.get_index();
  if (cursor.accept_token("CONSTRAINT")) cursor.read_token();
  cursor.accept_sequence({"GENERATED", "ALWAYS"});
  if (!cursor.accept_any({"CHECK", "DEFAULT", "AS"}) || !cursor.peek_token().is("(")) {
    cursor.set_index(begin);
    return false;
  }
  cursor.skip_parentheses();
  cursor.accept_any({"STORED", "VIRTUAL"});
  return true;
}

}  // namespace

bool is_plain_sql(std::string_view text) {
  const TokenCursor cursor(text);
  return is_plain_range(cursor, {0, cursor.get_token_count()});
}

std::string make_plain_table_definition(std::string_view text) {
  TokenCursor cursor(text);
  const auto get_end_offset = [&](uint32_t index) {
    return cursor.get_offset(cursor.get_token(index)) + cursor.get_token(index).text.size();
  };
  std::string definition;
  size_t copied_bytes = 0;
  while (!cursor.is_at_end()) {
    const uint32_t begin = cursor.get_index();
    if (!accept_expression_clause(cursor)) {
      cursor.read_token();
      continue;
    }
    if (is_plain_range(cursor, cursor.get_range_from(begin))) continue;
    definition += text.substr(copied_bytes, get_end_offset(begin - 1) - copied_bytes);
    copied_bytes = get_end_offset(cursor.get_index() - 1);
    // A table constraint goes with its comma.
    if (definition.ends_with(',') && cursor.peek_token().is_any({",", ")"})) definition.pop_back();
  }
  return definition.append(text.substr(copied_bytes));
}

}  // namespace quorate::backup
