#include "dialect/resolve/folding.h"

namespace quorate::sql {

Folding find_folding(const Expression& expression, const Token& token) {
  using enum ExpressionKind;
  using enum Folding;
  if (expression.kind == kColumn) return expression.folding;
  if (expression.constant) return *expression.constant == Value() ? kAnyValue : kNotNull;
  if (expression.query != nullptr || expression.window != nullptr) return kNone;
  if (expression.operands.empty()) return expression.kind != kFunction || token.is("pi") ? kNotNull : kNone;
  Folding lowest = kAnyValue;
  Folding highest = kNone;
  for (const Expression& operand : expression.operands) {
    const bool is_list = operand.kind == kRow || operand.kind == kArray;
    const Folding folding = is_list ? find_folding(operand, token) : operand.folding;
    lowest = std::min(lowest, folding);
    highest = std::max(highest, folding);
  }
  if (expression.kind == kSearchedCase || expression.kind == kSimpleCase)
    return has_constant_condition(expression) ? kAnyValue : kNone;
  // One operand can decide a logical operator, and a NULL most others.
  if (expression.kind == kLogical || highest == kAnyValue) return highest;
  return lowest == kNotNull && token.is_any({"nullif", "->", "->>"}) ? kAnyValue : lowest;
}

bool has_constant_condition(const Expression& expression) {
  const std::span<const Expression> clauses = expression.clauses;
  return std::ranges::any_of(expression.kind == ExpressionKind::kSimpleCase ? clauses.first(1) : clauses,
                             [](const Expression& clause) { return clause.folding != Folding::kNone; });
}

}  // namespace quorate::sql
