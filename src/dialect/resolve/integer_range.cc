// PostgreSQL compares an integer with a double by rounding the former, which hides its column's indexes.
// An additional range on the unconverted column, wider than the rounding error, lets SQLite use them.
#include <fmt/format.h>

#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// Whether copies of `expression` have the same value. Predicates are excluded, because they may contain
// copies themselves.
bool is_repeatable(const Expression& expression, const TokenCursor& cursor) {
  using enum ExpressionKind;
  const ExpressionKind kind = expression.kind;
  const bool is_stable_call =
      kind == kFunction && expression.clauses.empty() &&
      get_function_volatility(unquote_token(cursor.get_token(expression.token_index))) == Volatility::kNone;
  return (is_stable_call || kind == kLiteral || kind == kParameter || kind == kColumn || kind == kCast ||
          kind == kOperator || kind == kParentheses) &&
         std::ranges::all_of(expression.operands,
                             [&](const Expression& operand) { return is_repeatable(operand, cursor); });
}

bool is_integer_column(const Expression& operand) {
  return operand.kind == ExpressionKind::kColumn && operand.get_type() == Type::kInt8 &&
         operand.type.is_strict();
}

// A constant or a bare parameter needs no range: see Coercer::convert_float_operands.
bool is_computed_float(const Expression& operand) {
  return is_float_type(operand.get_type()) && operand.type.is_strict() && !operand.constant &&
         operand.parameter_number == 0;
}

}  // namespace

std::string Resolver::format_integer_range(const Expression& comparison, const Scope& scope) {
  if (scope.progress.clause != Clause::kWhere && scope.progress.clause != Clause::kJoinCondition) return "";
  // The predicate of ON CONFLICT must equal that of its partial index, which has no range.
  if (std::ranges::count(scope.sources, "excluded", &Source::name) != 0) return "";
  const std::vector<Expression>& operands = comparison.operands;
  if (operands.size() < 2) return "";
  const bool is_column_first = is_integer_column(operands.front());
  const Expression& column = is_column_first ? operands.front() : operands.back();
  if (!is_integer_column(column)) return "";
  const Token& symbol = cursor_.get_token(comparison.token_index);
  const bool has_both_bounds =
      symbol.is("=") || (is_column_first && cursor_.get_token(column.range.end).is("BETWEEN"));
  std::string conditions;
  for (const bool is_upper : {false, true}) {
    const Expression& bound = operands[!is_column_first ? 0 : is_upper ? operands.size() - 1 : 1];
    const bool applies = has_both_bounds || (is_upper == is_column_first ? symbol.is_any({"<", "<="})
                                                                         : symbol.is_any({">", ">="}));
    if (!applies || !is_computed_float(bound) || !is_repeatable(bound, cursor_)) continue;
    // The relative rounding error is at most 2^-53. The sign of the bound decides which product is larger.
    conditions += fmt::format(" AND {0} {1}(({2}) * 0.999999999999999, ({2}) * 1.000000000000001)",
                              rewriter_.render_range(column.range), is_upper ? "<= max" : ">= min",
                              rewriter_.render_range(bound.range));
  }
  return conditions;
}

}  // namespace quorate::sql
