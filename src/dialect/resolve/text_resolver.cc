// Resolves pattern matching.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/functions/locale_collations.h"
#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum Type;

// Whether `like` tests a text column against a pattern that is fixed for the statement and may have a prefix.
bool may_use_index(const Expression& like) {
  const Expression& subject = like.operands.front();
  const auto is_fixed = [](const Expression& operand) {
    return operand.constant || operand.parameter_number != 0;
  };
  const bool is_concatenation = like.operands[1].kind == ExpressionKind::kOperator;
  const auto parts =
      is_concatenation ? std::span(like.operands[1].operands) : std::span(&like.operands[1], 1);
  const auto* text = parts.front().constant ? std::get_if<std::string>(&*parts.front().constant) : nullptr;
  const Expression& column = subject.kind == ExpressionKind::kCast ? subject.operands.front() : subject;
  return column.kind == ExpressionKind::kColumn && subject.type.is_strict() &&
         (subject.get_type() == kText || subject.get_type() == kVarchar) &&
         std::ranges::all_of(parts, is_fixed) && (text == nullptr || text->find_first_of("%_") != 0) &&
         (like.operands.size() == 2 || is_fixed(like.operands[2]));
}

// Adds the range of the pattern's prefix, which an index can serve. No UTF-8 text has the byte 0xff.
void add_prefix_range(const Expression& like, Rewriter& rewriter) {
  const auto render_operand = [&](size_t index) { return rewriter.render_range(like.operands[index].range); };
  const std::string prefix = fmt::format("quorate_like_prefix({}{})", render_operand(1),
                                         like.operands.size() == 3 ? ", " + render_operand(2) : "");
  rewriter.wrap_range(like.range, "(",
                      fmt::format(" AND {0} >= {1} AND {0} < {1} || x'ff')", render_operand(0), prefix));
}

}  // namespace

void Resolver::type_pattern(Expression& expression, const Scope& scope) {
  const Token& symbol = cursor_.get_token(expression.token_index);
  std::vector<Expression>& operands = expression.operands;
  const bool is_negated = symbol.text.starts_with('!') != cursor_.get_token(operands[0].range.end).is("NOT");
  // A stored condition stays as it is written, so that queries imply it and plain SQLite can read it. So does
  // the predicate of ON CONFLICT, which must equal that of its partial index.
  const bool is_like = symbol.is_any({"LIKE", "~~", "!~~"});
  const bool has_range = is_like && !is_negated && !coercer_.is_definition() && may_use_index(expression) &&
                         std::ranges::count(scope.sources, "excluded", &Source::name) == 0;
  const bool is_binary = is_like && std::ranges::count(operands, kBytea, &Expression::get_type) != 0;
  // PostgreSQL types a pattern and its escape character without regard to the subject.
  if (operands.size() == 3 && operands[2].is_flexible) coercer_.suggest_type(operands[1], {kText});
  const Type type = is_binary ? kBytea : kText;
  for (Expression& operand : operands) {
    coercer_.suggest_type(operand, {type});
    if (!operand.type.is_strict() || symbol.is("GLOB") ||
        has_cast(operand.get_type(), type, CastContext::kImplicit))
      continue;
    cursor_.throw_error(expression.token_index, sqlstate::kUndefinedFunction,
                        fmt::format("operator does not exist: {} {} {}", describe_type(operands[0]),
                                    symbol.text, describe_type(operands[1])),
                        "Cast the operands to text.");
  }
  const bool has_c_collation = ValueType{.collation = derive_collation(operands)}.has_c_collation();
  if (get_locale_code(derive_collation(operands)) != 0 && !symbol.is_any({"LIKE", "~~", "!~~"}))
    cursor_.throw_unsupported(expression.token_index, "this match under the collation of a locale",
                              R"(Add COLLATE "default".)");
  coercer_.restore_padding(operands[0]);
  const std::string_view negation = is_negated ? "NOT " : "";
  if (is_like) {
    if (symbol.kind == TokenKind::kOperator)
      rewrite_call(expression, fmt::format("(({{0}}) {}LIKE ({{1}}))", negation), rewriter_);
    if (has_range) add_prefix_range(expression, rewriter_);
  } else if (symbol.is_any({"ILIKE", "~~*", "!~~*"})) {
    rewrite_call(expression,
                 fmt::format("({0}{1}({{0}}) LIKE {1}({2}))", negation,
                             has_c_collation ? "quorate_ascii_lower" : "lower",
                             operands.size() == 3 ? "quorate_like_escape({1}, {2})" : "{1}"),
                 rewriter_);
  } else if (symbol.kind == TokenKind::kOperator) {
    rewrite_call(expression,
                 fmt::format("({}quorate_{}match{}({{0}}, {{1}}))", negation, has_c_collation ? "ascii_" : "",
                             symbol.text.ends_with('*') ? "_any_case" : ""),
                 rewriter_);
  }
}

}  // namespace quorate::sql
