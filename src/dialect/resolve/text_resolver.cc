// Resolves pattern matching.
#include <fmt/format.h>

#include "dialect/resolve/resolver.h"

namespace quorate::sql {

void Resolver::type_pattern(Expression& expression) {
  const Token& symbol = cursor_.get_token(expression.token_index);
  for (Expression& operand : expression.operands) {
    coercer_.suggest_type(operand, {Type::kText});
    if (operand.type.is_strict() && !symbol.is("GLOB"))
      coercer_.convert_to(operand, {Type::kText}, CastContext::kImplicit);
  }
  if (symbol.is("ILIKE")) {
    rewriter_.replace_token(expression.token_index, "LIKE");
    for (const Expression& operand : expression.operands)
      rewriter_.wrap_range(operand.range, "quorate_fold_case(", ")");
    // ILIKE is PostgreSQL's operator, so it has PostgreSQL's default escape character.
    if (expression.operands.size() == 2)
      rewriter_.wrap_range(expression.operands.back().range, "", R"( ESCAPE '\')");
  } else if (symbol.kind == TokenKind::kOperator) {
    rewrite_call(expression,
                 fmt::format("({}quorate_match{}({{0}}, {{1}}))", symbol.text.starts_with('!') ? "NOT " : "",
                             symbol.text.ends_with('*') ? "_any_case" : ""),
                 rewriter_);
  }
}

}  // namespace quorate::sql
