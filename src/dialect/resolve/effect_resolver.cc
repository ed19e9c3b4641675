// Refuses a volatile call wherever the number of its evaluations would depend on the query plan, or would
// differ from PostgreSQL's. patches/sqlite/volatile-calls.patch makes the other positions exact.
#include <fmt/format.h>

#include "dialect/resolve/grouping.h"
#include "dialect/resolve/resolver.h"
#include "dialect/syntax/table_names.h"

namespace quorate::sql {

void Resolver::refuse_effect(uint32_t token_index, std::string_view position) const {
  cursor_.throw_unsupported(
      token_index, fmt::format("a call of a job function or setval {}", position),
      "Choose the rows in a subquery, and call the function in the outer select list. To filter its "
      "results, put that query in a WITH clause.");
}

void Resolver::record_volatile_call(Volatility volatility, uint32_t token_index, const Scope& scope) {
  if (volatility != Volatility::kNone) ++call_counts_.volatile_count;
  if (volatility != Volatility::kEffect) return;
  ++call_counts_.effect_count;
  for (const Scope* owner = &scope; owner != nullptr; owner = owner->parent) {
    const Clause clause = owner->progress.clause;
    if (clause != Clause::kOther && clause != Clause::kItems && !owner->sources.empty())
      refuse_effect(token_index, "in a condition, GROUP BY, ORDER BY or WINDOW");
  }
}

// `before` holds the counts before the arguments of `call` were resolved.
void Resolver::check_aggregated_calls(Expression& call, const CallCounts& before, const Scope& scope) {
  if (call_counts_.volatile_count == before.volatile_count) return;
  if (call_counts_.effect_count != before.effect_count) {
    if (call.window != nullptr) refuse_effect(call.token_index, "in a window function");
    scope.progress.has_eager_effect = true;
  }
  // SQLite computes equal aggregates once. PostgreSQL does so only for a key of ORDER BY.
  if (scope.progress.clause != Clause::kOrderBy &&
      !scope.progress.volatile_aggregate_identities.insert(get_identity(call, cursor_)).second) {
    cursor_.throw_unsupported(call.token_index, "repeating an aggregate of a volatile function",
                              "Compute the aggregate in a subquery.");
  }
}

bool Resolver::has_varying_value(const Expression& expression) const {
  const std::string_view text = cursor_.get_text(expression.range);
  const auto begins_query = [](const Token& token, const Token&) {
    return token.is_any({"SELECT", "VALUES"});
  };
  return draws_value(expression, cursor_) ||
         (has_token(text, begins_query) && find_volatility(text, context_.schema) != Volatility::kNone);
}

// PostgreSQL evaluates the first operand of BETWEEN and IN again for each comparison, and computes all
// elements of an array before it compares one. SQLite does neither. split_comparison corrects the other
// forms.
void Resolver::check_compared_calls(Expression& comparison, std::span<const Expression> others,
                                    const Scope& scope) {
  if (others.size() < 2 || call_counts_.volatile_count == 0 || !has_strict_typing()) return;
  Expression& first = comparison.operands.front();
  const bool is_list = cursor_.get_token(others.front().range.end).is(",");
  const bool has_rows = std::ranges::any_of(comparison.operands, [](const Expression& operand) {
    return skip_parentheses(operand).kind == ExpressionKind::kRow;
  });
  const auto is_in_first = [&](size_t identity) { return contains_identity(first, identity, cursor_); };
  const bool misses_repetition =
      has_rows || (is_list ? comparison.kind == ExpressionKind::kComparison &&
                                 std::ranges::any_of(others, &Expression::reads_own_row)
                           : std::ranges::any_of(scope.progress.volatile_aggregate_identities, is_in_first));
  const auto has_inexact_call_count = [&](const Expression& other) {
    if (!draws_value(other, cursor_)) return false;
    // A skipped call of a random function does not show.
    const auto has_state = [](const Token& token, const Token& next) {
      if (!next.is("(") || !token.is_identifier()) return false;
      const std::string name = to_lower(unquote_token(token));
      return name == "nextval" || get_function_volatility(name) == Volatility::kEffect;
    };
    return has_rows ||
           ((is_list || first.is_flexible) && has_token(cursor_.get_text(other.range), has_state));
  };
  if ((misses_repetition && has_varying_value(first)) ||
      std::ranges::any_of(others, has_inexact_call_count)) {
    cursor_.throw_unsupported(comparison.token_index,
                              "a volatile function in this operand of BETWEEN, IN or ANY",
                              "Compute the value in a subquery, or write each comparison separately.");
  }
}

// SQLite reuses the value of a key only for a result column that is the key itself.
void Resolver::check_volatile_key(Expression& key, const Scope& scope) {
  const size_t identity = get_identity(key, cursor_);
  const auto is_other_use = [&](const OutputColumn& output) {
    return output.expression != &key && contains_identity(*output.expression, identity, cursor_);
  };
  const auto is_in_term = [&](OrderingTerm& term) {
    return contains_identity(term.expression, identity, cursor_);
  };
  QueryBlock& block = *scope.block;
  if (scope.progress.window_call_count != 0 || std::ranges::any_of(scope.outputs, is_other_use) ||
      std::ranges::any_of(block.ordering_terms, is_in_term) ||
      (block.having && contains_identity(*block.having, identity, cursor_))) {
    cursor_.throw_unsupported(key.range.begin,
                              "a volatile key of GROUP BY that is repeated, or beside a window function,",
                              "Refer to the result column by its position, or compute it in a subquery.");
  }
}

// PostgreSQL may apply a condition on such a column before the subquery's calls, or after them.
void Resolver::check_filtered_column(const ResolvedColumn& column, uint32_t token_index) const {
  if (column.is_beside_effect) refuse_effect(token_index, "in a subquery or view whose rows are filtered");
}

// `query` has been resolved, and calls a function with an effect or reads the rows of one that does.
void Resolver::check_effect_query(const Query& query, bool has_eager_effect) const {
  const QueryBlock& last = query.blocks.back();
  for (const QueryBlock& block : query.blocks) {
    if (block.set_operator != SetOperator::kUnionAll)
      refuse_effect(block.range.begin, "in UNION, INTERSECT or EXCEPT");
  }
  if (last.offset) refuse_effect(last.offset->range.begin, "in a query with OFFSET");
  const bool is_count_uncertain =
      has_eager_effect || last.is_distinct || query.blocks.size() > 1 || !last.rows.empty();
  if (last.limit && is_count_uncertain && !query.has_at_most_one_row)
    refuse_effect(last.limit->range.begin, "for rows that LIMIT may discard");
}

}  // namespace quorate::sql
