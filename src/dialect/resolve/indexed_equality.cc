#include "dialect/resolve/indexed_equality.h"

#include <fmt/format.h>

#include "dialect/signatures/volatility.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// The empty `name` stands for an expression. The last part of each key is the row's own.
bool has_index_on(const TableReference& table, const std::string& name, Schema& schema) {
  if (table.join != nullptr)
    return has_index_on(table.join->left, name, schema) || has_index_on(table.join->right, name, schema);
  if (table.name.empty() || schema.find_table(table.name) == nullptr) return false;
  return std::ranges::any_of(schema.list_index_keys(table.name), [&](const std::vector<IndexColumn>& key) {
    return std::any_of(key.begin(), key.end() - 1,
                       [&](const IndexColumn& part) { return equals_ignoring_case(part.name, name); });
  });
}

bool compares_plainly(Type left, Type right) {
  const auto is_plain_text = [](Type type) { return type == Type::kText || type == Type::kVarchar; };
  return (is_plain_text(left) && is_plain_text(right)) || (is_integer_type(left) && is_integer_type(right)) ||
         (left == right && (left == Type::kDate || left == Type::kUuid));
}

}  // namespace

std::string format_indexed_equality(const Expression& comparison, const QueryBlock& block, Schema& schema,
                                    const TokenCursor& cursor, Rewriter& rewriter) {
  if (comparison.operands.size() != 2 || comparison.query != nullptr ||
      !cursor.get_token(comparison.token_index).is("="))
    return "";
  for (const size_t index : {0, 1}) {
    const Expression& key = skip_parentheses(comparison.operands[index]);
    const Expression& column = comparison.operands[1 - index];
    if (column.kind != ExpressionKind::kColumn || !key.type.is_strict() || !column.type.is_strict()) continue;
    const bool is_wide = key.kind == ExpressionKind::kColumn && key.get_type() == Type::kNumeric &&
                         !key.type.is_stored_form && column.type.is_stored_form &&
                         (column.get_type() == Type::kNumeric || is_integer_type(column.get_type()));
    const bool is_computed = key.kind != ExpressionKind::kColumn && key.kind != ExpressionKind::kSubquery &&
                             comparison.operands[index].reads_own_row &&
                             compares_plainly(key.get_type(), column.get_type());
    if (!is_wide && !is_computed) continue;
    const std::string name = is_wide ? unquote_token(cursor.get_token(key.token_index)) : "";
    if (std::ranges::none_of(
            block.tables, [&](const TableReference& table) { return has_index_on(table, name, schema); }) ||
        find_volatility(cursor.get_text(key.range), schema) != Volatility::kNone)
      continue;
    const std::string value = rewriter.render_range(column.range);
    const std::string key_sql = rewriter.render_range(comparison.operands[index].range);
    if (is_computed) return fmt::format(" AND {} = +({})", key_sql, value);
    // The column may be a subquery's, which lacks the collation.
    return fmt::format(" AND ({} COLLATE quorate_numeric = quorate_numeric({}, 0)) COLLATE BINARY", key_sql,
                       value);
  }
  return "";
}

}  // namespace quorate::sql
