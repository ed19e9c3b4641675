#include "dialect/resolve/stored_expression.h"

#include <fmt/format.h>

#include "base/sqlstate.h"

namespace quorate::sql {
namespace {

bool is_date_function(const Token& name) {
  return name.is_any({"date", "time", "datetime", "julianday", "unixepoch", "strftime"});
}

// Returns the index of the first token that is directly inside a date function's call and satisfies
// `is_match`.
template <typename Predicate>
std::optional<uint32_t> find_date_argument(const TokenCursor& cursor, TokenRange range, Predicate is_match) {
  std::vector<bool> is_date_call = {false};  // One for each open parenthesis.
  for (uint32_t index = range.begin; index < range.end; ++index) {
    if (is_date_call.back() && is_match(index)) return index;
    if (cursor.get_token(index).is("("))
      is_date_call.push_back(is_date_function(cursor.get_token(index - 1)));
    if (cursor.get_token(index).is(")") && is_date_call.size() > 1) is_date_call.pop_back();
  }
  return std::nullopt;
}

// SQLite marks the result of a JSON function, and other JSON functions embed a marked text instead of quoting
// it. A column's value has that mark while it is written, and not when it is read back.
void hide_json_subtypes(const Expression& expression, bool is_embedded, const TokenCursor& cursor,
                        Rewriter& rewriter) {
  if (is_embedded && expression.kind == ExpressionKind::kColumn) {
    rewriter.wrap_range(
        expression.range,
        fmt::format("iif(typeof({0}) = 'text', {0} || '',", rewriter.render_range(expression.range)), ")");
  }
  const std::string name = expression.kind == ExpressionKind::kFunction
                               ? to_lower(unquote_token(cursor.get_token(expression.token_index)))
                               : "";
  const bool embeds_all = name == "json_array" || name == "json_object" || name == "json_quote";
  const bool embeds_rest = name == "json_set" || name == "json_insert" || name == "json_replace";
  for (const Expression& operand : expression.operands) {
    hide_json_subtypes(operand,
                       is_embedded || embeds_all || (embeds_rest && &operand != expression.operands.data()),
                       cursor, rewriter);
  }
  for (const Expression& clause : expression.clauses) hide_json_subtypes(clause, false, cursor, rewriter);
}

}  // namespace

void check_time_modifiers(const TokenCursor& cursor) {
  const auto is_modifier = [&](uint32_t index) {
    return cursor.get_token(index).is_any({"'localtime'", "'utc'"});
  };
  if (const auto index = find_date_argument(cursor, {0, cursor.get_token_count()}, is_modifier)) {
    cursor.throw_unsupported(*index, fmt::format("the modifier {}", cursor.get_token(*index).text),
                             "It depends on a node's time zone. Use an explicit offset, such as '-05:00'.");
  }
}

void make_repeatable(const Expression& expression, const TokenCursor& cursor, Rewriter& rewriter) {
  const auto reads_clock = [&](uint32_t index) {
    const bool lacks_time_argument =
        cursor.get_token(index).is(")") &&
        (cursor.get_token(index - 1).is("(") || cursor.get_token(index - 3).is("strftime"));
    return cursor.get_token(index).is("'now'") || lacks_time_argument;
  };
  if (const auto index = find_date_argument(cursor, expression.range, reads_clock)) {
    cursor.throw_error(
        *index, sqlstate::kInvalidObjectDefinition,
        "a date function in an index, a generated column or a check cannot use the current time");
  }
  hide_json_subtypes(expression, false, cursor, rewriter);
}

}  // namespace quorate::sql
