#include "dialect/resolve/coercer.h"

#include <fmt/format.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/catalog/typed_literals.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum Type;

// Whether the stored form of `source` differs from that of `target`, or may not fit it.
bool needs_conversion(const ValueType& source, const DeclaredType& target, CastContext context) {
  if (source.is_untyped() || !source.is_stored_form) return true;
  // ARRAY[] and array_agg do not know the element type, so they keep an integral NUMERIC as text.
  if (context == CastContext::kAssignment && get_element_type(target.type) == kNumeric) return true;
  if (source.declared == target) return false;
  if (target.length >= 0 || target.scale >= 0) return true;
  const Type type = source.declared.type;
  if (is_integer_type(type) && is_integer_type(target.type))
    return target.type != kInt8 && context != CastContext::kImplicit;
  if (type == kFloat4 && target.type == kFloat8) return false;
  if (source.declared == kPaddedCharType || (target.type == kChar && type != kChar)) return true;
  if (is_text_type(target.type)) return !is_text_type(type) && type != kJson;
  if (type == kTimestamp && target.type == kTimestampTz) return false;
  return type != target.type;
}

bool is_mutable_cast(Type source, Type target) {
  const auto has_styles = [](Type type) { return is_datetime_type(type) || type == kInterval; };
  return (has_styles(source) && is_text_type(target)) ||
         (is_text_type(source) && (has_styles(target) || target == kTime));
}

ValueType change_type(ValueType type, const DeclaredType& declared, bool is_stored_form = true) {
  type.typing = type.is_strict() ? Typing::kStrict : Typing::kLoose;
  type.is_inexact &= !is_stored_form;
  type.is_error = false;
  type.declared = declared;
  type.is_stored_form = is_stored_form;
  return type;
}

// A quotient is already rounded. A literal or a parameter may be meant as a double, as it is in SQLite.
RequiredDigits limit_required_digits(const Expression& number, RequiredDigits digits) {
  using enum RequiredDigits;
  if (number.type.is_inexact) return std::min(digits, kIntegerPart);
  if (!number.constant && number.parameter_number == 0) return digits;
  return digits < kAllInText ? kNone : kAllInText;
}

}  // namespace

DeclaredType remove_modifiers(const DeclaredType& type) {
  return {.type = type.type, .resolves_as_int4 = type.resolves_as_int4};
}

std::string describe_type(const Expression& expression) {
  return expression.is_flexible ? "unknown"
                                : format_type_name({get_signature_type(expression.type.declared)});
}

TextCollation derive_collation(std::span<const Expression> operands) {
  TextCollation collation = TextCollation::kDefault;
  for (const Expression& operand : operands) collation = std::max(collation, operand.collation);
  return collation;
}

std::optional<int64_t> get_integer_constant(const Expression& expression) {
  const auto* integer = expression.constant ? std::get_if<int64_t>(&*expression.constant) : nullptr;
  return integer != nullptr && is_integer_type(expression.get_type()) ? std::optional(*integer)
                                                                      : std::nullopt;
}

std::vector<Expression*> get_pointers(std::span<Expression> expressions) {
  std::vector<Expression*> pointers;
  pointers.reserve(expressions.size());
  for (Expression& expression : expressions) pointers.push_back(&expression);
  return pointers;
}

void Coercer::type_parameter(Expression& expression) {
  const DeclaredType& type = parameters_[expression.parameter_number - 1];
  expression.type = {type, type.type != kNumeric};
  expression.is_flexible = type.type == kUnknown;
}

void Coercer::infer_parameter(Expression& expression, const DeclaredType& type) {
  DeclaredType& parameter = parameters_[expression.parameter_number - 1];
  if (parameter.type != kUnknown && parameter.type != type.type) {
    cursor_.throw_error(expression.range.begin,
                        Error{.sqlstate = sqlstate::kAmbiguousParameter,
                              .message = fmt::format("inconsistent types deduced for parameter ${}",
                                                     expression.parameter_number),
                              .detail = fmt::format("{} versus {}", format_type_name(parameter),
                                                    format_type_name({type.type}))});
  }
  parameter = remove_modifiers(type);
  type_parameter(expression);
}

void Coercer::suggest_type(Expression& expression, const DeclaredType& type) {
  if (expression.is_flexible) convert_to(expression, remove_modifiers(type), CastContext::kImplicit);
}

void Coercer::check_cast(const Expression& expression, const DeclaredType& target,
                         CastContext context) const {
  if (expression.is_flexible || !expression.type.is_strict() ||
      has_cast(get_signature_type(expression.type.declared), get_signature_type(target), context)) {
    return;
  }
  const std::string target_name = format_type_name({get_signature_type(target)});
  if (context == CastContext::kExplicit) {
    cursor_.throw_error(expression.range.begin, sqlstate::kCannotCoerce,
                        fmt::format("cannot cast type {} to {}", describe_type(expression), target_name));
  }
  cursor_.throw_error(expression.range.begin, sqlstate::kDatatypeMismatch,
                      fmt::format("expected type {}, but the expression is of type {}", target_name,
                                  describe_type(expression)),
                      "Rewrite or cast the expression.");
}

bool Coercer::runs_in_utc() const {
  return get_session_time_zone().is_utc() && !is_definition();
}

bool Coercer::needs_session_zone(const Expression& expression, Type target) const {
  // SQLite's own text, such as datetime('now'), is in UTC.
  const bool is_sqlite_text = !expression.type.is_strict() && is_text_type(expression.get_type());
  return !expression.is_flexible && !is_sqlite_text && is_zone_dependent(expression.get_type(), target) &&
         !runs_in_utc();
}

void Coercer::convert_to(Expression& expression, const DeclaredType& target, CastContext context) {
  if (target.type == kUnknown) return expose_to_sqlite(expression);
  check_cast(expression, target, context);
  if (expression.is_flexible)
    report_literal_type(cursor_.get_token(skip_parentheses(expression).token_index), target);
  if (convert_catalog_value(expression, target.type)) return;
  // PostgreSQL casts a CHAR(n) through its output, and the input of these types does not ignore the padding.
  if (target.type == kBytea || target.type == kJson || target.type == kUuid) restore_padding(expression);
  if (target.is_exact) {
    cast_to(expression, {kNumeric, target.length, target.scale});
    return widen_numeric(expression);
  }
  // PostgreSQL folds the cast of a NULL before it checks for immutability.
  if (!expression.is_flexible && expression.type.is_strict() && expression.constant != Value() &&
      is_mutable_cast(expression.get_type(), target.type))
    ++mutable_conversion_count_;
  if (context == CastContext::kAssignment && expression.type.is_strict() && expression.get_type() == kBytea &&
      is_text_type(target.type)) {
    cast_to(expression, {kText});
  }
  // PostgreSQL would fix the time of a definition for ever.
  if (expression.is_flexible && expression.constant && !is_definition() &&
      convert_relative_time(expression, target))
    return;
  if (defers_local_literals_ && expression.is_flexible && expression.constant &&
      is_zone_dependent(kText, target.type))
    return convert_local_literal(expression, target, context);
  // As in PostgreSQL, a definition fixes the zone of a string, but not that of a cast.
  if (expression.constant && !(is_definition() && needs_session_zone(expression, target.type)))
    return fold_constant(expression, target, context);
  if (expression.is_flexible) infer_parameter(expression, target);
  if (target == DeclaredType{kNumeric} && context != CastContext::kAssignment) {
    convert_to_numeric(expression);
  } else if (needs_conversion(expression.type, target, context) ||
             needs_session_zone(expression, target.type)) {
    wrap_conversion(expression, target, context);
  } else {
    expression.type.declared = target;
  }
}

void Coercer::cast_to_unbounded_char(Expression& expression) {
  if (expression.get_type() == kChar) return;
  const auto* text = expression.constant ? std::get_if<std::string>(&*expression.constant) : nullptr;
  const bool may_end_in_space =
      expression.constant ? text != nullptr && text->ends_with(' ') : is_text_type(expression.get_type());
  cast_to(expression, {may_end_in_space ? kText : kChar});
  if (may_end_in_space) expression.type.declared = kPaddedCharType;
}

void Coercer::convert_to_numeric(Expression& expression) {
  if (!expression.type.is_untyped() && expression.get_type() == kNumeric) return;
  if (!expression.type.is_untyped() && is_integer_type(expression.get_type())) {
    expression.type.declared = {kNumeric, -1, 0};
  } else {
    if (expression.get_type() == kFloat4 && !expression.type.is_untyped())
      wrap_conversion(expression, {kNumeric}, CastContext::kExplicit);
    if (expression.get_type() == kJsonb) wrap_value(expression, "nullif(", ", 'null')", expression.type);
    wrap_value(expression, "quorate_numeric(", ", 0)", change_type(expression.type, {kNumeric}, false));
  }
}

void Coercer::wrap_conversion(Expression& expression, const DeclaredType& target, CastContext context) {
  if (!is_number_type(target.type)) widen_numeric(expression);
  const Type source = expression.type.is_untyped() ? kUnknown : expression.get_type();
  const ValueType result = change_type(expression.type, target);
  if (is_integer_type(source) && target.type == kFloat8)
    return wrap_value(expression, "CAST(", " AS REAL)", result);
  // A cast also rounds a quotient to the digits that a NUMERIC column holds.
  const bool is_cast = context == CastContext::kExplicit ||
                       (expression.type.is_inexact && source == kNumeric && target.type == kNumeric);
  wrap_value(expression,
             fmt::format("quorate_{}{}(", needs_session_zone(expression, target.type) ? "local_" : "",
                         is_cast ? "cast" : "assign"),
             fmt::format(", {}, {}, {}, {})", static_cast<uint32_t>(source),
                         static_cast<uint32_t>(target.type), target.length, target.scale),
             result);
  if (target.length > limits::kMaxNumericDigits) widen_numeric(expression);
}

void Coercer::wrap_value(Expression& expression, std::string prefix, std::string suffix,
                         const ValueType& type) {
  rewriter_.wrap_range(expression.range, std::move(prefix), std::move(suffix));
  expression.type = type;
  expression.is_flexible = false;
  expression.parameter_number = 0;
  expression.constant.reset();
}

void Coercer::require_boolean(Expression& expression, std::string_view construct) {
  suggest_type(expression, {kBoolean});
  if (expression.get_type() != kBoolean && expression.type.is_strict()) {
    cursor_.throw_error(expression.range.begin, sqlstate::kDatatypeMismatch,
                        fmt::format("argument of {} must be type boolean, not type {}", construct,
                                    describe_type(expression)));
  }
}

void Coercer::widen_numeric(Expression& expression) {
  if (expression.get_type() != kNumeric || !expression.type.is_stored_form) return;
  const ValueType exact = change_type(expression.type, {kNumeric}, false);
  if (!expression.constant) {
    return wrap_value(expression, "quorate_numeric(",
                      fmt::format(", {})", std::max(expression.type.declared.scale, 0)), exact);
  }
  if (const auto* text = std::get_if<std::string>(&*expression.constant))
    rewriter_.replace_range(expression.range, quote_literal(*text));
  expression.type = exact;
}

void Coercer::restore_padding(Expression& expression) {
  const int32_t length = expression.type.declared.length;
  if (expression.get_type() != kChar) return;
  if (length > 0) wrap_value(expression, "quorate_pad(", fmt::format(", {})", length), expression.type);
  expression.type.declared = {kText};
}

void Coercer::convert_to_output(Expression& expression) {
  ++mutable_conversion_count_;
  const bool is_boolean = expression.get_type() == kBoolean;
  refuse_untyped_parameter(expression);
  restore_padding(expression);
  // Its output is its stored form, whereas a cast adds the prefix length.
  if (expression.get_type() == kInet) expression.type.declared = {kText};
  cast_to(expression, {kText});
  if (is_boolean) wrap_value(expression, "substr(", ", 1, 1)", expression.type);
}

void Coercer::expose_to_sqlite(Expression& expression, RequiredDigits digits) {
  if (expression.type.is_stored_form) return;
  digits = has_strict_typing() ? limit_required_digits(expression, digits) : RequiredDigits::kNone;
  const ValueType result{
      .declared = {kFloat8}, .typing = Typing::kDynamic, .is_inexact = digits < RequiredDigits::kAllInText};
  // Like a literal in SQLite, '2.0' becomes a double and '2' an integer.
  if (digits == RequiredDigits::kNone) return wrap_value(expression, "(", " + 0)", result);
  wrap_value(expression, "quorate_untyped_number(", fmt::format(", {})", static_cast<int>(digits)), result);
}

}  // namespace quorate::sql
