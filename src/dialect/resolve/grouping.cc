#include "dialect/resolve/grouping.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <map>

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/lowered_aliases.h"

namespace quorate::sql {
namespace {

size_t hash_token(const Token& token) {
  if (token.is("!=")) return hash_token({token.kind, "<>"});
  const std::string text = unquote_token(token);
  return token.is_identifier() ? absl::HashOf(to_lower(text)) : absl::HashOf(token.kind, text);
}

// In a procedure, "WHERE column = :parameter" leaves the column one value, so it is as good as grouped.
void add_fixed_columns(const Expression& condition, const TokenCursor& cursor,
                       absl::flat_hash_set<size_t>& identities) {
  const Expression& test = skip_parentheses(condition);
  const Token& symbol = cursor.get_token(test.token_index);
  for (size_t side = 0; side < test.operands.size(); ++side) {
    const Expression& operand = test.operands[side];
    if (symbol.is("AND")) add_fixed_columns(operand, cursor, identities);
    if (test.kind == ExpressionKind::kComparison && symbol.is("=") &&
        operand.kind == ExpressionKind::kColumn &&
        test.operands[1 - side].kind == ExpressionKind::kParameter) {
      identities.insert(operand.identity);
    }
  }
}

class GroupingCheck {
 public:
  GroupingCheck(const Scope& scope, std::span<Expression* const> keys, bool is_in_procedure,
                const TokenCursor& cursor)
      : cursor_(cursor) {
    for (Expression* key : keys) key_identities_.insert(get_identity(*key, cursor));
    for (const Expression& condition : scope.block->conditions) {
      if (is_in_procedure) add_fixed_columns(condition, cursor, key_identities_);
    }
    for (const ColumnUse& use : scope.progress.grouped_uses) {
      if (!is_key(*use.column) && !has_grouped_primary_key(*use.source))
        ungrouped_uses_.emplace(use.token_index, use);
    }
  }

  // Accepts the uses inside the parts of `expression` that equal a key.
  void accept_grouped_parts(Expression& expression) {
    if (ungrouped_uses_.empty()) return;
    if (key_identities_.contains(get_identity(expression, cursor_))) {
      ungrouped_uses_.erase(ungrouped_uses_.lower_bound(expression.range.begin),
                            ungrouped_uses_.lower_bound(expression.range.end));
      return;
    }
    for (Expression* child : list_children_and_arguments(expression)) accept_grouped_parts(*child);
  }

  void refuse_remaining_uses() const {
    if (ungrouped_uses_.empty()) return;
    const ColumnUse& use = ungrouped_uses_.begin()->second;
    cursor_.throw_error(
        use.token_index, sqlstate::kGroupingError,
        fmt::format("column {} must appear in the GROUP BY clause or be used in an aggregate function",
                    quote_for_message(use.column->name)));
  }

 private:
  bool is_key(const ResolvedColumn& column) const { return key_identities_.contains(column.get_identity()); }

  bool has_grouped_primary_key(const Source& source) const {
    return std::ranges::any_of(source.columns, &ResolvedColumn::is_key) &&
           std::ranges::all_of(source.columns, [&](const ResolvedColumn& column) {
             return !column.is_key || is_key(column);
           });
  }

  const TokenCursor& cursor_;
  absl::flat_hash_set<size_t> key_identities_;
  std::map<uint32_t, ColumnUse> ungrouped_uses_;  // By token index.
};

}  // namespace

std::vector<Expression*> list_window_terms(Window& window) {
  std::vector<Expression*> terms;
  terms.reserve(window.partition_terms.size() + window.ordering_terms.size());
  for (Expression& term : window.partition_terms) terms.push_back(&term);
  for (OrderingTerm& term : window.ordering_terms) terms.push_back(&term.expression);
  return terms;
}

std::vector<Expression*> list_children(Expression& expression) {
  std::vector<Expression*> children;
  if (expression.window != nullptr) children = list_window_terms(*expression.window);
  for (Expression& operand : expression.operands) children.push_back(&operand);
  for (Expression& clause : expression.clauses) children.push_back(&clause);
  for (OrderingTerm& term : expression.ordering_terms) children.push_back(&term.expression);
  std::ranges::sort(children, {}, [](const Expression* child) { return child->range.begin; });
  return children;
}

std::vector<Expression*> list_children_and_arguments(Expression& expression) {
  std::vector<Expression*> children = list_children(expression);
  if (expression.query == nullptr) return children;
  for (TableReference& table : expression.query->blocks.front().tables) {
    if (table.query == nullptr || !table.alias.starts_with(kArgumentsAliasPrefix)) continue;
    for (ResultItem& item : table.query->blocks.front().items) {
      if (item.expression) children.push_back(&*item.expression);
    }
  }
  return children;
}

size_t get_identity(Expression& expression, const TokenCursor& cursor) {
  if (expression.identity != 0) return expression.identity;
  if (expression.kind == ExpressionKind::kParentheses)
    return get_identity(expression.operands.front(), cursor);
  size_t hash = 0;
  uint32_t index = expression.range.begin;
  const auto add_tokens = [&](uint32_t end) {
    for (; index < end; ++index) hash = absl::HashOf(hash, hash_token(cursor.get_token(index)));
  };
  for (Expression* child : list_children(expression)) {
    add_tokens(child->range.begin);
    hash = absl::HashOf(hash, get_identity(*child, cursor));
    index = child->range.end;
  }
  add_tokens(expression.range.end);
  return expression.identity = hash;
}

bool contains_identity(Expression& expression, size_t identity, const TokenCursor& cursor) {
  return get_identity(expression, cursor) == identity ||
         std::ranges::any_of(list_children(expression),
                             [&](Expression* child) { return contains_identity(*child, identity, cursor); });
}

void check_grouping(const Scope& scope, std::span<Expression* const> keys, bool is_in_procedure,
                    const TokenCursor& cursor) {
  GroupingCheck check(scope, keys, is_in_procedure, cursor);
  QueryBlock& block = *scope.block;
  for (const OutputColumn& output : scope.outputs) check.accept_grouped_parts(*output.expression);
  for (Expression& term : block.distinct_terms) check.accept_grouped_parts(term);
  if (block.having) check.accept_grouped_parts(*block.having);
  for (OrderingTerm& term : block.ordering_terms) check.accept_grouped_parts(term.expression);
  for (Window& window : block.windows) {
    for (Expression* term : list_window_terms(window)) check.accept_grouped_parts(*term);
  }
  check.refuse_remaining_uses();
}

}  // namespace quorate::sql
