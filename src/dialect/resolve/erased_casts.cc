// Release 279b3df stored a definition without the casts that changed no stored form, and without the trailing
// zeros of its constants. The stored text cannot show whether they were there, so such a definition keeps the
// rules under which they made no difference.
#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum Type;

constexpr int32_t kMaxEarlierScale = 100;

int32_t get_earlier_scale(const Expression& value) {
  return is_number_type(value.get_type()) ? std::max({value.type.earlier_scale, value.type.declared.scale, 0})
                                          : 0;
}

int32_t compute_call_scale(const Expression& call, std::string_view name) {
  if (Token{.text = name}.is_any({"ceil", "ceiling", "floor", "trunc"})) return 0;
  if (name == "round") {
    const int64_t scale = call.operands.size() == 2 ? get_integer_constant(call.operands[1]).value_or(0) : 0;
    return static_cast<int32_t>(std::clamp<int64_t>(scale, 0, kMaxEarlierScale));
  }
  int32_t scale = 0;
  for (const Expression& operand : call.operands)
    scale = name == "*" ? scale + get_earlier_scale(operand) : std::max(scale, get_earlier_scale(operand));
  return std::min(scale, kMaxEarlierScale);
}

}  // namespace

// A CHAR without a length ignores trailing spaces in comparisons, and is never padded.
void Resolver::keep_earlier_type(Expression& expression) {
  ValueType& type = expression.type;
  if (expression.kind == ExpressionKind::kColumn && expression.get_type() == kChar &&
      type.declared != kPaddedCharType) {
    type.declared.length = -1;
    type.modifier = {};
  }
  if (expression.get_type() != kNumeric) return;
  const bool is_call =
      expression.kind == ExpressionKind::kFunction || expression.kind == ExpressionKind::kOperator;
  type.earlier_scale = is_call ? compute_call_scale(expression, to_lower(get_name(expression)))
                               : get_earlier_scale(expression);
}

// All integer arithmetic had 64 bits, and || had no meaning for JSONB.
void Resolver::keep_earlier_arguments(Expression& call, std::string_view name) {
  if (Token{.text = name}.is_any({"min", "max", "nullif", "lag", "lead", "first_value", "last_value"}))
    return;
  for (Expression& argument : call.operands) {
    if (argument.get_type() == kInt2 || argument.get_type() == kInt4) argument.type.declared = kIntegerType;
    if (name == "||" && argument.get_type() == kJsonb) argument.type.declared = {kText};
  }
}

// Alternative values were all shown with the largest of their scales.
int32_t Coercer::restore_constant_scales(std::span<Expression* const> values) {
  int32_t scale = 0;
  for (const Expression* value : values) scale = std::max(scale, get_earlier_scale(*value));
  // An index and its conflict targets need one spelling, which is more often that without zeros.
  if (cursor_.get_token(1).is_any({"INDEX", "UNIQUE"})) return scale;
  for (Expression* value : values) {
    if (value->constant && is_number_type(value->get_type()) && !is_float_type(value->get_type()) &&
        get_earlier_scale(*value) < scale && !is_in_conflict_target(cursor_, value->range.begin))
      fold_constant(*value, {kNumeric, -1, scale}, CastContext::kExplicit);
  }
  return scale;
}

}  // namespace quorate::sql
