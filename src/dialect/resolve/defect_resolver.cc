// The rewrites of revision 3 that avoid wrong results of SQLite 3.40 and need resolved names.
#include <fmt/format.h>

#include "dialect/functions/text.h"
#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

const Expression& skip_casts(const Expression& expression) {
  const Expression& operand = skip_parentheses(expression);
  return operand.kind == ExpressionKind::kCast ? skip_casts(operand.operands.front()) : operand;
}

bool has_partial_index(Schema& schema, const std::string& table_name) {
  return std::ranges::any_of(schema.list_objects(), [&](const SchemaObject& object) {
    if (object.type != "index" || !equals_ignoring_case(object.table_name, table_name)) return false;
    TokenCursor cursor(object.sql);
    while (!cursor.is_at_end() && !cursor.peek_token().is("WHERE")) cursor.read_token();
    return !cursor.is_at_end();
  });
}

// Whether `definition` has "RIGHT JOIN table_name" or "FULL JOIN table_name" without NOT INDEXED.
bool has_indexed_right_join(std::string_view definition, const std::string& table_name) {
  for (TokenCursor cursor(definition); !cursor.is_at_end();) {
    if (!cursor.read_token().is_any({"RIGHT", "FULL"})) continue;
    while (cursor.accept_any({"OUTER", "NATURAL"})) continue;
    if (!cursor.accept_token("JOIN")) continue;
    while (cursor.accept_token("(")) continue;
    cursor.accept_sequence({"main", "."});
    if (!equals_ignoring_case(unquote_token(cursor.peek_token()), table_name)) continue;
    const uint32_t alias_token_count = cursor.peek_token(1).is("AS")    ? 2
                                       : cursor.peek_token(1).is("NOT") ? 0
                                                                        : 1;
    if (!cursor.peek_token(alias_token_count + 2).is("INDEXED")) return true;
  }
  return false;
}

}  // namespace

// When SQLite 3.40 scans a partial index, it drops each condition that repeats the index's WHERE. That is
// wrong for the unmatched rows of a RIGHT or FULL JOIN, which do not come from the index.
void Resolver::avoid_partial_indexes(const TableReference& table) {
  if (!has_partial_index(context_.schema, table.name)) return;
  // SQLite would discard the hint.
  if (table.is_parenthesized) {
    cursor_.throw_unsupported(table.name_range.begin,
                              "a RIGHT or FULL JOIN of a parenthesized table with a partial index",
                              "Remove the parentheses.");
  }
  rewriter_.erase_range(table.index_hint_range);
  rewriter_.wrap_range({table.name_range.begin, table.index_hint_range.begin}, "", " NOT INDEXED");
}

// A view or a trigger that is older than the first partial index of its table lacks that hint.
void Resolver::check_stored_right_joins(const TableReference& table) {
  for (const SchemaObject& object : context_.schema.list_objects()) {
    if (!has_indexed_right_join(object.sql, table.name)) continue;
    const std::string dependent = fmt::format("{} {}", object.type, quote_for_message(object.name));
    cursor_.throw_unsupported(
        table.name_range.begin,
        "a new partial index on the right table of a RIGHT or FULL JOIN in " + dependent,
        fmt::format("Drop {}, create the index, and create the {} again.", dependent, object.type));
  }
}

// SQLite 3.40 ends a query at once if a constant part of an ON clause is false, although a later RIGHT or
// FULL JOIN has rows. It takes the columns of an enclosing query for constants, but no subquery.
void Resolver::wrap_constant_conditions(const Expression& condition, std::span<const Source> tables) {
  const Expression& operand = skip_parentheses(condition);
  if (!has_column_of(condition, tables)) {
    rewriter_.wrap_range(condition.range, "(SELECT ", ")");
  } else if (operand.kind == ExpressionKind::kLogical && cursor_.get_token(operand.token_index).is("AND")) {
    for (const Expression& conjunct : operand.operands) wrap_constant_conditions(conjunct, tables);
  }
}

// Whether `expression`, outside its subqueries, refers to a column of one of `tables`.
bool Resolver::has_column_of(const Expression& expression, std::span<const Source> tables) const {
  if (expression.kind != ExpressionKind::kColumn) {
    const auto has_column = [&](const Expression& child) { return has_column_of(child, tables); };
    return std::ranges::any_of(expression.operands, has_column) ||
           std::ranges::any_of(expression.clauses, has_column);
  }
  if (expression.range.begin != expression.token_index)
    return find_by_name(tables, unquote_token(cursor_.get_token(expression.token_index - 2))) != nullptr;
  const std::string name = unquote_token(cursor_.get_token(expression.token_index));
  return std::ranges::any_of(
      tables, [&](const Source& table) { return find_by_name(table.columns, name) != nullptr; });
}

// SQLite 3.40 folds `c IS NULL` to false for a NOT NULL column, although c is NULL in an aggregate of no
// rows.
void Resolver::hide_not_null_constraint(const Expression& comparison, const Scope& scope) {
  const Expression* operand = &comparison.operands.front();
  const bool is_null_test = comparison.operands.size() == 1 || cursor_.get_token(operand->range.end).is("IS");
  if (!is_null_test || !cursor_.has_revision(Revision::k3)) return;
  if (comparison.operands.size() > 1 &&
      !cursor_.get_token(skip_parentheses(comparison.operands.back()).token_index).is("NULL"))
    return;
  while (operand->kind == ExpressionKind::kParentheses || operand->kind == ExpressionKind::kNegation ||
         operand->kind == ExpressionKind::kCast)
    operand = &operand->operands.front();
  if (operand->kind != ExpressionKind::kColumn) return;
  const Scope* owner = &scope;
  while (owner != nullptr && !has_column_of(*operand, owner->sources)) owner = owner->parent;
  if ((owner != nullptr ? *owner : scope).may_have_no_row)
    rewriter_.wrap_range(comparison.operands.front().range, "ifnull(", ", NULL)");
}

// When SQLite 3.40 flattens a subquery into an outer join, an item that is a bare column of an enclosing
// query stays a constant. Any other expression becomes NULL with its row. Both forms keep the column's
// affinity.
void Resolver::hide_outer_columns(QueryBlock& block, const Scope& scope) {
  for (ResultItem& item : block.items) {
    if (!item.expression) continue;
    const Expression* operand = &skip_casts(*item.expression);
    if (operand->kind != ExpressionKind::kColumn || has_column_of(*operand, scope.sources) ||
        find_column(*operand, *scope.parent) == nullptr)
      continue;
    const bool is_text = is_text_type(item.expression->get_type());
    rewriter_.wrap_range(item.expression->range, is_text ? "CAST(" : "(SELECT ", is_text ? " AS TEXT)" : ")");
    if (item.name) continue;
    item.name = get_column_name(*operand, scope);
    rewriter_.wrap_range(item.expression->range, "", " AS " + quote_identifier(*item.name));
  }
}

// SQLite 3.40 computes an uncorrelated subquery once. If it is a column of the right side of a LEFT JOIN, the
// first row without a match overwrites that value with NULL for all later rows, unless the column is a copy.
void Resolver::copy_subquery_values(const QueryBlock& block) {
  for (const ResultItem& item : block.items) {
    if (!item.expression) continue;
    const Expression* operand = &skip_casts(*item.expression);
    if (operand->kind != ExpressionKind::kSubquery && operand->kind != ExpressionKind::kExists) continue;
    // The cast keeps the affinity, by which text equals the number that it spells.
    const bool is_text = is_text_type(item.expression->get_type());
    rewriter_.wrap_range(item.expression->range, is_text ? "CAST(" : "ifnull(",
                         is_text ? " AS TEXT)" : ", NULL)");
  }
}

// SQLite 3.40's window function takes an empty text for an empty frame, and so returns NULL or loses
// separators. A suffix that cannot occur in UTF-8 keeps each value non-empty, and is removed from the result.
void Resolver::mark_concatenated_values(const Expression& call) {
  constexpr std::string_view kSuffix = "x'c0fff5'";
  rewriter_.wrap_range(call.operands.front().range, "(", fmt::format(") || {}", kSuffix));
  rewriter_.wrap_range(call.range, "replace(", fmt::format(", {}, '')", kSuffix));
}

}  // namespace quorate::sql
