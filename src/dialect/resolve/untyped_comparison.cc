// Comparisons of an untyped parameter with a value whose type is unknown too.
#include <fmt/format.h>

#include "dialect/resolve/resolver.h"

namespace quorate::sql {
namespace {

bool is_untyped_parameter(const Expression& operand) {
  return operand.is_flexible && operand.kind == ExpressionKind::kParameter;
}

bool is_equality(const TokenCursor& cursor, const Expression& comparison) {
  return cursor.get_token(comparison.token_index).is_any({"=", "==", "<>", "!="});
}

bool is_list_test(const TokenCursor& cursor, const Expression& comparison) {
  const Token& symbol = cursor.get_token(comparison.token_index);
  return symbol.is("IN") || (symbol.is("NOT") && cursor.get_token(comparison.token_index + 1).is("IN"));
}

}  // namespace

// An untyped parameter arrives as text, which never equals a number. So a value of unknown type, such as that
// of json_extract, is compared with both readings of the parameter; its order is ambiguous.
void Resolver::compare_untyped_parameters(Expression& comparison) {
  const Expression& left = comparison.operands.front();
  if (left.is_flexible || left.get_type() != Type::kUnknown) return;
  for (const Expression& operand : comparison.operands) {
    if (!is_untyped_parameter(operand)) continue;
    const std::string number = fmt::format(", quorate_parse_number(?{})", operand.parameter_number);
    if (is_list_test(cursor_, comparison)) {
      rewriter_.wrap_range(operand.range, "", number);
    } else if (is_equality(cursor_, comparison)) {
      const bool is_negated = !cursor_.get_token(comparison.token_index).text.starts_with('=');
      rewriter_.replace_token(comparison.token_index, is_negated ? "NOT IN" : "IN");
      rewriter_.wrap_range(operand.range, "(", number + ")");
    } else if (left.kind != ExpressionKind::kColumn) {
      coercer_.refuse_untyped_parameter(operand);
    }
  }
}

// Covers what compare_untyped_parameters does not: against a column without a type, an untyped parameter is
// read as a number in the rows where the column holds one.
void Resolver::order_untyped_parameters(const Expression& comparison, std::span<Expression* const> operands) {
  const auto untyped = std::ranges::find_if(operands, [](const Expression* operand) {
    return !operand->is_flexible && operand->get_type() == Type::kUnknown;
  });
  if (untyped == operands.end()) return;
  const bool is_left_operand = *untyped == &comparison.operands.front();
  // The field of a subquery cannot be read outside it.
  const bool is_column =
      (*untyped)->kind == ExpressionKind::kColumn && (*untyped)->range.end <= cursor_.get_token_count();
  if (is_left_operand &&
      (!is_column || is_equality(cursor_, comparison) || is_list_test(cursor_, comparison)))
    return;
  for (const Expression* operand : operands) {
    if (!is_untyped_parameter(*operand)) continue;
    if (!is_column) coercer_.refuse_untyped_parameter(*operand);
    rewriter_.wrap_range(operand->range,
                         fmt::format("iif(typeof({}) IN ('integer', 'real'), quorate_parse_number(?{}),",
                                     rewriter_.render_range((*untyped)->range), operand->parameter_number),
                         ")");
  }
}

}  // namespace quorate::sql
