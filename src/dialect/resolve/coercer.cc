#include "dialect/resolve/coercer.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/types/conversion.h"
#include "dialect/types/decimal.h"
#include "dialect/types/wire_format.h"

namespace quorate::sql {
namespace {

// SQLite divides a literal's digits by a power of ten in extended precision and rounds again. The two
// roundings cannot disagree with one if the divisor is at most 10^4.
bool is_parsed_exactly(std::string_view number) {
  return number.find_first_not_of("-.0123456789") == std::string_view::npos &&
         std::cmp_less_equal(number.size(), limits::kMaxNumericDigits) &&
         split_once(number, '.').second.size() <= 4;
}

std::string format_real(std::string_view number, Type type) {
  if (is_parsed_exactly(number))
    return fmt::format("{}{}", number, contains_character(number, '.') ? "" : ".0");
  const auto [prefix, suffix] = format_conversion({Type::kText}, {type}, false);
  return prefix + quote_literal(number) + suffix;
}

std::string format_constant(const Value& value, Type type) {
  if (std::holds_alternative<Null>(value)) return "NULL";
  if (const auto* blob = std::get_if<Blob>(&value)) return "x'" + boost::algorithm::hex(blob->bytes) + "'";
  std::string text;
  append_text_value(text, value, Type::kUnknown);
  if (std::holds_alternative<double>(value)) return format_real(text, type);
  return std::holds_alternative<int64_t>(value) ? text : quote_literal(text);
}

bool is_decimal_literal(const Expression& expression) {
  return expression.constant && expression.is_flexible && expression.get_type() == Type::kFloat8;
}

// The number of digits after the point in a constant's text.
int32_t get_written_scale(const Value& constant) {
  const auto* text = std::get_if<std::string>(&constant);
  if (text == nullptr || text->find_first_of("eE") != std::string::npos) return 0;
  return static_cast<int32_t>(std::min<size_t>(split_once(strip_whitespace(*text), '.').second.size(), 100));
}

bool is_textual(Type type) {
  return is_text_type(type) || is_json_type(type);
}

// Within a category, a type of higher rank can hold the values of the lower ones.
int get_number_rank(Type type) {
  if (type == Type::kBoolean) return 1;
  if (is_integer_type(type)) return 2;
  if (type == Type::kNumeric) return 3;
  return is_float_type(type) ? 4 : 0;
}

// Returns nothing if the types belong to different categories.
std::optional<DeclaredType> merge_types(const DeclaredType& left, const DeclaredType& right) {
  if (left == right || right.type == Type::kUnknown) return left;
  if (left.type == Type::kUnknown) return right;
  if (get_number_rank(left.type) > 0 && get_number_rank(right.type) > 0) {
    const Type type = std::ranges::max(left.type, right.type, {}, get_number_rank);
    if (type == Type::kNumeric) return DeclaredType{type, -1, std::max(left.scale, right.scale)};
    return DeclaredType{is_float_type(type) ? Type::kFloat8 : Type::kInt8};
  }
  if (left.type == right.type) return DeclaredType{left.type};
  if (is_textual(left.type) && is_textual(right.type)) return DeclaredType{Type::kText};
  if (!is_datetime_type(left.type) || !is_datetime_type(right.type)) return std::nullopt;
  const bool has_zone = left.type == Type::kTimestampTz || right.type == Type::kTimestampTz;
  return DeclaredType{has_zone ? Type::kTimestampTz : Type::kTimestamp};
}

// The type that the operands should take: a fixed type before a flexible one, and most others before text.
Type choose_context_type(std::span<Expression* const> operands) {
  DeclaredType fixed;
  Type fixed_text = Type::kUnknown;
  bool has_decimal = false;
  bool has_text_expression = false;
  for (const Expression* operand : operands) {
    if (operand->is_flexible) {
      has_decimal |= operand->get_type() == Type::kFloat8;
    } else if (is_textual(operand->get_type())) {
      fixed_text = operand->get_type();
      has_text_expression |= operand->parameter_number == 0;
    } else {
      fixed = merge_types(fixed, operand->type.declared).value_or(fixed);
    }
  }
  // SQLite compares a text column with a number as text.
  if (has_text_expression && (fixed.type == Type::kUnknown || get_number_rank(fixed.type) > 0))
    return fixed_text;
  if (has_decimal && (fixed.type == Type::kUnknown || is_integer_type(fixed.type))) return Type::kFloat8;
  return fixed.type != Type::kUnknown ? fixed.type : fixed_text;
}

ValueType get_common_type(std::span<Expression* const> values) {
  ValueType common{.is_stored_form = true};
  for (const Expression* value : values) {
    const std::optional<DeclaredType> merged = merge_types(common.declared, value->type.declared);
    if (!merged || (value->get_type() == Type::kUnknown && !value->is_flexible)) return {};
    common = {*merged, common.is_stored_form && value->type.is_stored_form,
              common.may_overflow || value->type.may_overflow, common.is_quotient || value->type.is_quotient};
  }
  return common;
}

// Whether an operand that has not taken the context's type must be converted to it.
bool needs_promotion(const Expression& operand, Type context) {
  if (operand.get_type() == Type::kDate) return context == Type::kTimestamp || context == Type::kTimestampTz;
  if (!is_text_type(operand.get_type()) || context == Type::kUnknown || is_textual(context)) return false;
  if (operand.is_flexible || operand.range.is_empty()) return false;
  if (operand.parameter_number != 0) return true;
  // A text column is compared with a date or a UUID as text, which keeps its indexes usable.
  const bool is_column = operand.kind == ExpressionKind::kColumn;
  return context == Type::kDate || context == Type::kUuid ? !is_column : is_formatted_type(context);
}

}  // namespace

bool needs_conversion(const ValueType& source, const DeclaredType& target) {
  if (target.type == Type::kUnknown) return false;
  if (!source.is_stored_form) return true;
  if (source.declared == target) return false;
  if (target.length >= 0 || target.scale >= 0) return true;
  const Type type = source.declared.type;
  if (target.type == Type::kInt8) return !is_integer_type(type);
  if (is_text_type(target.type)) return !is_textual(type);
  return type != target.type;
}

std::pair<std::string, std::string> format_conversion(const DeclaredType& source, const DeclaredType& target,
                                                      bool is_cast) {
  const int32_t scale =
      source.type == Type::kNumeric && is_textual(target.type) ? source.scale : target.scale;
  return {is_cast ? "quorate_cast(" : "quorate_assign(",
          fmt::format(", {}, {}, {}, {})", static_cast<uint32_t>(source.type),
                      static_cast<uint32_t>(target.type), target.length, scale)};
}

std::vector<Expression*> get_pointers(std::span<Expression> expressions) {
  std::vector<Expression*> pointers;
  pointers.reserve(expressions.size());
  for (Expression& expression : expressions) pointers.push_back(&expression);
  return pointers;
}

void Coercer::type_literal(Expression& expression) {
  const Token& token = cursor_.get_token(expression.token_index);
  const auto set_constant = [&](Value value, Type type, bool is_flexible) {
    expression.constant = std::move(value);
    expression.type = {{type}, true};
    expression.is_flexible = is_flexible;
  };
  if (token.kind == TokenKind::kString) return set_constant(unquote_token(token), Type::kText, true);
  if (token.is("NULL")) return set_constant(Null(), Type::kUnknown, true);
  if (token.kind == TokenKind::kWord) return set_constant(int64_t{token.is("TRUE")}, Type::kBoolean, false);
  if (token.text.find_first_of("xX") != std::string_view::npos) {
    expression.type = {{token.kind == TokenKind::kBlob ? Type::kBytea : Type::kInt8}, true};
    return;
  }
  std::string text(token.text);
  if (expression.range.begin != expression.token_index) text.insert(0, 1, '-');
  if (int64_t integer = 0; parse_number(text, integer)) return set_constant(integer, Type::kInt8, false);
  if (!is_parsed_exactly(text)) rewriter_.replace_range(expression.range, format_real(text, Type::kFloat8));
  set_constant(std::move(text), Type::kFloat8, true);
}

void Coercer::type_parameter(Expression& expression) {
  const DeclaredType& type = parameters_[expression.parameter_number - 1];
  expression.type = {type, true};
  expression.is_flexible = type.type == Type::kUnknown;
  if (type.type == Type::kNumeric && type.length < 0) narrow_numeric(expression, -1);
}

void Coercer::type_alternatives(Expression& expression) {
  unify_operands(get_pointers(expression.operands));
  derive_from_operands(expression);
}

void Coercer::derive_from_operands(Expression& expression) {
  expression.type = get_common_type(get_pointers(expression.operands));
  const bool is_float = expression.get_type() == Type::kFloat8;
  expression.is_flexible = std::ranges::all_of(expression.operands, [&](const Expression& operand) {
    return operand.is_flexible || (is_float && is_integer_type(operand.get_type()));
  });

  if (expression.kind == ExpressionKind::kNegation) {
    const Type type = expression.get_type();
    if (type == Type::kBoolean || is_integer_type(type)) expression.type = {{Type::kInt8}};
    if (is_textual(type) || type == Type::kBytea) expression.type = {};
    if (is_formatted_type(type)) throw_undefined_operator(expression);
  }
}

void Coercer::suggest_type(Expression& expression, Type type) {
  if (!expression.is_flexible || type == Type::kUnknown) return;
  if (expression.kind == ExpressionKind::kParameter) {
    DeclaredType& parameter = parameters_[expression.parameter_number - 1];
    if (parameter.type == Type::kUnknown) parameter = {type};
    type_parameter(expression);
  } else if (expression.kind == ExpressionKind::kLiteral) {
    suggest_to_literal(expression, type);
  } else if (expression.kind != ExpressionKind::kArithmetic) {
    // As text, the decimals in greatest(9.5, 10.5) would compare wrongly.
    const bool computes_on_decimals =
        expression.get_type() == Type::kFloat8 &&
        (expression.kind == ExpressionKind::kFunction || expression.kind == ExpressionKind::kNegation);
    if (computes_on_decimals && is_text_type(type)) return;
    for (Expression& operand : expression.operands) suggest_type(operand, type);
    derive_from_operands(expression);
  } else if (is_number_type(type)) {
    for (Expression& operand : expression.operands) suggest_type(operand, type);
    derive_arithmetic(expression);
  }
}

void Coercer::suggest_to_literal(Expression& expression, Type type) {
  if (is_decimal_literal(expression) && is_text_type(type))
    return fold_constant(expression, {Type::kText}, false);
  const auto* text = std::get_if<std::string>(&*expression.constant);
  if (text == nullptr || (is_decimal_literal(expression) && type != Type::kNumeric)) return;
  if (is_text_type(type) || (is_json_type(type) && !is_valid_json(*text))) return;
  if (!is_number_type(type)) return fold_constant(expression, {type}, false);
  // SQLite compares other text with a number, so it is not an error.
  const std::optional<Decimal> number = Decimal::parse_text(strip_whitespace(*text));
  if (!number) return;
  if (!is_integer_type(type) || !number->get_integer()) {
    if (type != Type::kNumeric) return fold_constant(expression, {Type::kFloat8}, false);
    if (std::holds_alternative<std::string>(number->convert_to_value())) {
      const int32_t scale = get_written_scale(*expression.constant);
      rewriter_.replace_range(expression.range, quote_literal(number->format_text()));
      expression.constant.reset();
      return narrow_numeric(expression, scale);
    }
    return fold_constant(expression, {type}, false);
  }
  expression.constant = *number->get_integer();
  rewriter_.replace_range(expression.range, number->format_text());
  expression.type = {{Type::kInt8}, true};
  expression.is_flexible = false;
}

void Coercer::unify_operands(std::span<Expression* const> operands) {
  const Type context = choose_context_type(operands);
  const bool has_only_literals = std::ranges::all_of(
      operands, [](const Expression* operand) { return operand->kind == ExpressionKind::kLiteral; });
  for (Expression* operand : operands) {
    if (!has_only_literals) suggest_type(*operand, context);
    if (!needs_promotion(*operand, context)) continue;
    if (operand->range.is_empty()) {
      throw SqlException(sqlstate::kDatatypeMismatch,
                         "a subquery's date column cannot be matched with a timestamp without a cast");
    }
    assign_to(*operand, {context});
  }
}

ValueType Coercer::unify_values(std::span<Expression* const> values) {
  unify_operands(values);
  return get_common_type(values);
}

void Coercer::assign_to(Expression& expression, const DeclaredType& target) {
  if (target.type == Type::kUnknown) return;
  if (expression.constant) return fold_constant(expression, target, false);
  const bool is_decimal = expression.get_type() == Type::kFloat8;
  suggest_type(expression, is_decimal && is_integer_type(target.type) ? Type::kNumeric : target.type);
  if (needs_conversion(expression.type, target)) wrap_conversion(expression, target, false);
}

void Coercer::cast_to(Expression& expression, const DeclaredType& target, bool may_fold) {
  if (target.type == Type::kUnknown) return;
  // A cast to NUMERIC without a precision does not round.
  const bool may_round = target.type != Type::kNumeric || target.length >= 0;
  if (expression.constant && may_fold) return fold_constant(expression, target, may_round);
  const bool was_flexible = expression.is_flexible;
  // A decimal rounds half away from zero, and a double half to even.
  const bool rounds_decimal = expression.get_type() == Type::kFloat8 && is_integer_type(target.type);
  if (!expression.constant) suggest_type(expression, rounds_decimal ? Type::kNumeric : target.type);
  if (needs_conversion(expression.type, target) || (was_flexible && !may_fold)) {
    wrap_conversion(expression, target, may_round);
  }
  expression.type.declared.type = target.type;
}

void Coercer::fold_constant(Expression& expression, const DeclaredType& target, bool is_cast) {
  Value value = *expression.constant;
  const bool is_decimal = is_decimal_literal(expression);
  Type source = expression.get_type();
  if (is_decimal) source = is_integer_type(target.type) ? Type::kNumeric : Type::kText;
  DeclaredType effective_target = target;
  if (source == Type::kNumeric && is_textual(target.type))
    effective_target.scale = expression.type.declared.scale;
  try {
    if (is_decimal && is_text_type(target.type)) value = format_written_decimal(std::get<std::string>(value));
    (is_cast ? cast_value : assign_value)(value, source, effective_target, get_session_time_zone());
  } catch (const SqlException& exception) {
    cursor_.throw_error(expression.range.begin, exception.get_error());
  }
  if (is_decimal || value != *expression.constant) {
    rewriter_.replace_range(expression.range, format_constant(value, target.type));
  }
  expression.type = {target, true};
  if (target.type == Type::kNumeric && target.length < 0) {
    expression.type.declared.scale = get_written_scale(*expression.constant);
  }
  expression.constant = std::move(value);
  expression.is_flexible = false;
}

void Coercer::wrap_conversion(Expression& expression, const DeclaredType& target, bool is_cast) {
  if (target.type != Type::kNumeric || target.length >= 0) widen_numeric(expression);
  auto [prefix, suffix] = format_conversion(expression.type.declared, target, is_cast);
  rewriter_.wrap_range(expression.range, std::move(prefix), std::move(suffix));
  expression.type = {target, true};
  expression.is_flexible = false;

  expression.parameter_number = 0;
  expression.constant.reset();
  expression.narrowing.reset();
}

void Coercer::narrow_numeric(Expression& expression, int32_t scale, bool is_quotient) {
  expression.type = {
      .declared = {Type::kNumeric, -1, scale}, .is_stored_form = true, .is_quotient = is_quotient};
  expression.is_flexible = false;
  auto [prefix, suffix] = format_conversion(expression.type.declared, expression.type.declared, is_quotient);
  expression.narrowing = rewriter_.wrap_range(expression.range, std::move(prefix), std::move(suffix));
}

void Coercer::widen_numeric(Expression& expression) {
  if (expression.narrowing) {
    rewriter_.remove_wrap(*expression.narrowing);
    expression.narrowing.reset();
  } else if (expression.kind == ExpressionKind::kParentheses) {
    widen_numeric(expression.operands.front());
  }
}

}  // namespace quorate::sql
