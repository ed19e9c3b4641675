#include <fmt/ranges.h>

#include "dialect/lower/lowerings.h"

namespace quorate::sql {

bool may_be_untyped(const Expression& value, const TokenCursor& cursor) {
  const Expression& inner = skip_parentheses(value);
  const Token& token = cursor.get_token(inner.token_index);
  return inner.kind == ExpressionKind::kParameter ||
         (inner.kind == ExpressionKind::kLiteral && (token.kind == TokenKind::kString || token.is("NULL")));
}

void lower_untyped_items(const TableReference& table, const ResolvedColumns& columns,
                         const TokenCursor& cursor) {
  const std::vector<QueryBlock>& blocks = table.query->blocks;
  // The star precedes "FROM (". A stored translation may have spelled it out.
  const uint32_t star_index = table.query->range.begin - 3;
  if (blocks.size() > 1 || blocks.front().is_distinct || !cursor.get_token(star_index).is("*")) return;
  const std::vector<ResultItem>& items = blocks.front().items;
  std::vector<std::string> values;
  while (values.size() < columns.size()) values.push_back(format_lowered_column(values.size()));
  std::vector<SourceEdit> edits;
  const auto move_item = [&](const ResultItem& item, size_t index) {
    if (!may_be_untyped(*item.expression, cursor)) return;
    values[index] = cursor.get_text(item.expression->range);
    edits.push_back({item.range, "NULL AS " + quote_identifier(columns[index].name)});
  };
  // The items before the first star, and those after the last one.
  size_t first_count = 0;
  for (; first_count < items.size() && items[first_count].expression; ++first_count)
    move_item(items[first_count], first_count);
  for (size_t count = 1; first_count + count <= items.size() && items[items.size() - count].expression;
       ++count)
    move_item(items[items.size() - count], columns.size() - count);
  if (edits.empty()) return;
  for (size_t index = 0; index < values.size(); ++index)
    values[index] += " AS " + quote_identifier(columns[index].name);
  edits.push_back({{star_index, star_index + 1}, fmt::to_string(fmt::join(values, ", "))});
  edits.push_back(
      {table.alias_range, fmt::format("AS quorate_operand ({})", format_lowered_columns(columns.size()))});
  restart_translation(cursor, std::move(edits));
}

}  // namespace quorate::sql
