// PostgreSQL compares a TIMESTAMP with a TIMESTAMPTZ by converting the former, which would hide its column's
// indexes. Converting the latter is wrong near a change of offset, so it only gives a slightly wider range.
#include <fmt/format.h>

#include "dialect/resolve/resolver.h"

namespace quorate::sql {
namespace {

// Whether `expression` has one value throughout its statement.
bool is_invariant(const Expression& expression, const TokenCursor& cursor) {
  using enum ExpressionKind;
  const ExpressionKind kind = expression.kind;
  const bool is_stable_call =
      kind == kFunction && cursor.get_token(expression.token_index)
                               .is_any({"now", "current_timestamp", "transaction_timestamp", "date_trunc"});
  return (is_stable_call || kind == kLiteral || kind == kParameter || kind == kCast || kind == kOperator ||
          kind == kParentheses) &&
         std::ranges::all_of(expression.operands,
                             [&](const Expression& operand) { return is_invariant(operand, cursor); });
}

}  // namespace

std::string Resolver::format_local_time_range(const Expression& comparison) {
  const Token& symbol = cursor_.get_token(comparison.token_index);
  const auto column = std::ranges::find(comparison.operands, ExpressionKind::kColumn, &Expression::kind);
  if (column == comparison.operands.end() || column->get_type() != Type::kTimestamp || coercer_.runs_in_utc())
    return "";
  const bool is_column_first = column == comparison.operands.begin();
  const bool has_both_bounds =
      symbol.is("=") || (is_column_first && cursor_.get_token(column->range.end).is("BETWEEN"));
  std::string conditions;
  const auto add_bound = [&](const Expression& bound, bool is_upper) {
    const bool applies = has_both_bounds || (is_upper == is_column_first ? symbol.is_any({"<", "<="})
                                                                         : symbol.is_any({">", ">="}));
    if (!applies || bound.get_type() != Type::kTimestampTz || !is_invariant(bound, cursor_)) return;
    conditions +=
        fmt::format(" AND {} {} quorate_local_bound({}, {:d})", rewriter_.render_range(column->range),
                    is_upper ? "<=" : ">=", rewriter_.render_range(bound.range), is_upper);
  };
  if (comparison.operands.size() < 2) return "";
  add_bound(is_column_first ? comparison.operands[1] : comparison.operands.front(), /*is_upper=*/false);
  add_bound(is_column_first ? comparison.operands.back() : comparison.operands.front(), /*is_upper=*/true);
  return conditions;
}

}  // namespace quorate::sql
