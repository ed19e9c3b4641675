// The types of + - * / %, and their exact forms for NUMERIC and for dates.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/resolve/coercer.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

constexpr int32_t kMaxDisplayScale = 100;

bool is_integral(const Expression& expression) {
  return is_integer_type(expression.get_type()) || expression.get_type() == Type::kBoolean;
}

bool is_interval(const Expression& expression) {
  return expression.kind == ExpressionKind::kInterval || expression.get_type() == Type::kInterval;
}

// An operand that cannot be the result of an overflow.
bool is_plain_integer(const Expression& expression) {
  return expression.type.is_stored_form && !expression.type.may_overflow;
}

}  // namespace

void Coercer::type_arithmetic(Expression& expression) {
  Expression& left = expression.operands[0];
  Expression& right = expression.operands[1];
  if (is_datetime_type(left.get_type()) || is_datetime_type(right.get_type()) || is_interval(right)) {
    return rewrite_date_arithmetic(expression);
  }
  if (is_formatted_type(left.get_type()) || is_formatted_type(right.get_type()))
    throw_undefined_operator(expression);
  refuse_jsonb_operand(expression);
  const auto get_suggestion = [](const Expression& operand) {
    if (is_integral(operand)) return Type::kInt8;
    return is_number_type(operand.get_type()) ? operand.get_type() : Type::kUnknown;
  };
  // A decimal literal is a float, unless the other operand is a NUMERIC.
  const Type left_type = get_suggestion(left);
  const Type right_type = get_suggestion(right);
  if (left_type != Type::kFloat8 || right_type == Type::kNumeric) suggest_type(left, right_type);
  if (right_type != Type::kFloat8 || left_type == Type::kNumeric) suggest_type(right, left_type);
  derive_arithmetic(expression);
}

void Coercer::derive_arithmetic(Expression& expression) {
  const auto has_operand = [&](auto predicate) {
    return std::ranges::any_of(expression.operands, predicate, &Expression::get_type);
  };
  expression.is_flexible = false;
  if (has_operand(is_float_type)) {
    expression.type = {{Type::kFloat8}, true};
    expression.is_flexible = std::ranges::all_of(expression.operands, [](const Expression& operand) {
      return operand.is_flexible || is_integral(operand);
    });
  } else if (has_operand([](Type type) { return type == Type::kNumeric; })) {
    rewrite_numeric_arithmetic(expression);
  } else if (std::ranges::all_of(expression.operands, is_integral)) {
    expression.type = {{Type::kInt8}, std::ranges::all_of(expression.operands, is_plain_integer), true};
  } else {
    // An operand is text or untyped, so the result may be either kind of number.
    expression.is_flexible = std::ranges::all_of(expression.operands, &Expression::is_flexible);
    expression.type = {{expression.is_flexible ? Type::kUnknown : Type::kFloat8}};
  }
}

void Coercer::rewrite_numeric_arithmetic(Expression& expression) {
  Expression& left = expression.operands[0];
  Expression& right = expression.operands[1];
  for (Expression& operand : expression.operands) {
    if (is_integral(operand) && !is_plain_integer(operand)) wrap_conversion(operand, {Type::kInt8}, false);
    widen_numeric(operand);
  }
  const Token& symbol = cursor_.get_token(expression.token_index);
  rewrite_as_call(expression, symbol.is("+")   ? "quorate_add"
                              : symbol.is("-") ? "quorate_subtract"
                              : symbol.is("*") ? "quorate_multiply"
                              : symbol.is("/") ? "quorate_divide"
                                               : "quorate_modulo");

  const int32_t left_scale = std::max(left.type.declared.scale, 0);
  const int32_t right_scale = std::max(right.type.declared.scale, 0);
  narrow_numeric(expression,
                 symbol.is("*") ? std::min(left_scale + right_scale, kMaxDisplayScale)
                                : std::max(left_scale, right_scale),
                 symbol.is("/") || left.type.is_quotient || right.type.is_quotient);
}

void Coercer::rewrite_date_arithmetic(Expression& expression) {
  Expression& left = expression.operands[0];
  Expression& right = expression.operands[1];
  const Token& symbol = cursor_.get_token(expression.token_index);
  if (!symbol.is_any({"+", "-"})) throw_undefined_operator(expression);
  const bool is_sum = symbol.is("+");
  if (is_interval(right)) {
    if (left.get_type() == Type::kTime) throw_undefined_operator(expression);
    suggest_type(left, Type::kTimestampTz);
    rewrite_as_call(expression, "quorate_add_interval", ",", is_sum ? ", 1)" : ", -1)");
    const bool has_zone = left.get_type() == Type::kTimestampTz;
    expression.type = {{has_zone ? Type::kTimestampTz : Type::kTimestamp}, true};
    return;
  }
  if (left.get_type() != Type::kDate && right.get_type() != Type::kDate) throw_undefined_operator(expression);
  for (Expression& operand : expression.operands) suggest_type(operand, is_sum ? Type::kInt8 : Type::kDate);
  expression.type = {{Type::kDate}, true};
  if (left.get_type() == Type::kDate && is_integral(right)) {
    rewrite_as_call(expression, "quorate_add_days", is_sum ? "," : ", -(", is_sum ? ")" : "))");
  } else if (is_sum && is_integral(left)) {
    rewrite_as_call(expression, "quorate_add_to_days");
  } else if (!is_sum && left.get_type() == right.get_type()) {
    rewrite_as_call(expression, "quorate_subtract_dates");
    expression.type = {{Type::kInt8}, true};
  } else {
    throw_undefined_operator(expression);
  }
}

void Coercer::rewrite_as_call(Expression& expression, std::string_view function, std::string_view separator,
                              std::string_view suffix) {
  rewriter_.replace_token(expression.token_index, std::string(separator));
  rewriter_.wrap_range(expression.range, fmt::format("{}(", function), std::string(suffix));
}

void Coercer::refuse_jsonb_operand(const Expression& expression) const {
  const Expression& left = expression.operands[0];
  const Expression& right = expression.operands[1];
  if (left.get_type() != Type::kJsonb) return;
  if (expression.kind == ExpressionKind::kConcatenation && !right.is_flexible &&
      !is_json_type(right.get_type()))
    return;
  cursor_.throw_error(
      expression.token_index, sqlstate::kUndefinedFunction,
      fmt::format("operator {} does not exist for jsonb", cursor_.get_token(expression.token_index).text),
      "Use json_patch or json_remove, or cast the value to text.");
}

void Coercer::throw_undefined_operator(const Expression& expression) const {
  const std::string left =
      expression.operands.size() == 2 ? format_type_name({expression.operands[0].get_type()}) + " " : "";
  cursor_.throw_error(
      expression.token_index, sqlstate::kUndefinedFunction,
      fmt::format("operator does not exist: {}{} {}", left, cursor_.get_token(expression.token_index).text,
                  format_type_name({expression.operands.back().get_type()})),
      "Add days to a date, add an INTERVAL to a timestamp, or use extract(epoch FROM value).");
}

}  // namespace quorate::sql
