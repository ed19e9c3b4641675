// Types literals, and converts constants during translation.
#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/resolve/coercer.h"
#include "dialect/types/conversion.h"
#include "dialect/types/wire_format.h"

namespace quorate::sql {
namespace {

using enum Type;

// Whether SQLite is sure to read `number` as the nearest double.
bool is_parsed_exactly(std::string_view number) {
  return number.find_first_not_of("-.0123456789") == std::string_view::npos &&
         std::cmp_less_equal(number.size(), limits::kMaxNumericDigits);
}

std::string format_constant(const Value& value) {
  if (std::holds_alternative<Null>(value)) return "NULL";
  if (const auto* blob = std::get_if<Blob>(&value)) return "x'" + boost::algorithm::hex(blob->bytes) + "'";
  if (const auto* text = std::get_if<std::string>(&value)) return quote_literal(*text);
  std::string number;
  append_text_value(number, value, kUnknown);
  if (std::holds_alternative<int64_t>(value)) return number;
  if (is_parsed_exactly(number)) return contains_character(number, '.') ? number : number + ".0";
  return fmt::format("quorate_float({})", quote_literal(number));
}

DeclaredType get_literal_type(int64_t integer, TypeNames type_names) {
  if (!std::in_range<int32_t>(integer)) return {kInt8};
  return type_names == TypeNames::kSqlite ? kIntegerType : DeclaredType{kInt4};
}

// Whether `text`, which is valid input for `target` in some zone, has another value in another zone.
bool depends_on_zone(const Value& text, const DeclaredType& target) {
  const auto convert_text = [&](std::string_view zone_name) {
    Value value = text;
    try {
      cast_value(value, kText, target, *TimeZone::parse_name(zone_name));
    } catch (const SqlException&) {
      value = Null();  // Out of range in this zone.
    }
    return value;
  };
  return convert_text("0") != convert_text("1");
}

// Whether the token at `index` lies between ON CONFLICT and DO.
bool is_in_conflict_target(const TokenCursor& cursor, uint32_t index) {
  for (; index > 0 && !cursor.get_token(index).is_any({"DO", ";"}); --index) {
    if (cursor.get_token(index - 1).is("ON") && cursor.get_token(index).is("CONFLICT") &&
        cursor.get_token(index + 1).is("("))
      return true;
  }
  return false;
}

}  // namespace

void Coercer::type_literal(Expression& expression) {
  const Token& token = cursor_.get_token(expression.token_index);
  const auto keep_literal = [&](Value value, const DeclaredType& type, bool is_flexible = false) {
    expression.constant = std::move(value);
    expression.type = {type};
    expression.is_flexible = is_flexible;
  };
  // The parser has read the field of EXTRACT.
  if (expression.constant) return keep_literal(*expression.constant, {kText});
  if (token.kind == TokenKind::kString) return keep_literal(unquote_token(token), {kText}, true);
  if (token.is("NULL")) return keep_literal(Null(), {kText}, true);
  if (token.kind == TokenKind::kWord) return keep_literal(int64_t{token.is("TRUE")}, {kBoolean});
  if (token.kind == TokenKind::kBlob) {
    expression.type = {{kBytea}};
    return;
  }
  std::string text(token.text);
  if (expression.range.begin != expression.token_index) text.insert(0, 1, '-');
  if (text.find_first_of("_xXoObB") != std::string::npos) {
    const std::optional<std::string> digits = convert_to_decimal_digits(text);
    if (!digits)
      cursor_.throw_error(expression.token_index, sqlstate::kSyntaxError,
                          "trailing junk after numeric literal");
    rewriter_.replace_range(expression.range, text = *digits);
  }
  if (int64_t integer = 0; parse_number(text, integer))
    return keep_literal(integer, get_literal_type(integer, cursor_.get_type_names()));
  keep_literal(std::move(text), {kText});
  fold_constant(expression, {kNumeric}, CastContext::kExplicit);
}

void Coercer::fold_constant(Expression& expression, const DeclaredType& target, CastContext context) {
  if (expression.type.declared == target && expression.type.is_stored_form) {
    expression.type.declared = target;
    expression.is_flexible = false;
    return;
  }
  Value value = *expression.constant;
  try {
    const Type source = expression.get_type();
    if (context == CastContext::kAssignment) {
      assign_value(value, source, target, get_session_time_zone());
    } else if (source == kJsonb && value == Value("null") && target.type == kNumeric) {
      value = Null();
    } else if (target != DeclaredType{kNumeric} || source == kFloat4) {
      cast_value(value, source, target, get_session_time_zone());
    }
    if (target.type == kNumeric) convert_to_exact_numeric(value, target.scale);
  } catch (const SqlException& exception) {
    cursor_.throw_error(expression.range.begin, exception.get_error());
  }
  set_constant(expression, std::move(value), target);
}

void Coercer::convert_local_literal(Expression& literal, const DeclaredType& target, CastContext context) {
  const Value text = *literal.constant;
  fold_constant(literal, target, context);
  // The predicate of a conflict target must equal that of its partial index.
  if (!depends_on_zone(text, target) || is_in_conflict_target(cursor_, literal.range.begin)) return;
  const Typing typing = std::exchange(literal.type.typing, Typing::kStrict);
  set_constant(literal, text, {kText});
  wrap_conversion(literal, target, CastContext::kExplicit);
  literal.type.typing = typing;
}

bool Coercer::convert_relative_time(Expression& literal, const DeclaredType& target) {
  const auto* text = std::get_if<std::string>(&*literal.constant);
  if (text == nullptr || (!is_datetime_type(target.type) && target.type != kTime)) return false;
  const Token word{.text = strip_whitespace(*text)};
  const bool is_now = word.is("now");
  if (!is_now && (target.type == kTime || !word.is_any({"today", "tomorrow", "yesterday"}))) return false;
  rewriter_.replace_range(
      literal.range, is_now
                         ? "now()"
                         : fmt::format("quorate_add_days(quorate_local_cast(now(), 1184, 1082, -1, -1), {})",
                                       word.is("today")      ? 0
                                       : word.is("tomorrow") ? 1
                                                             : -1));
  literal.type = {.declared = {is_now ? kTimestampTz : kDate}, .is_not_null = true};
  literal.is_flexible = false;
  literal.constant.reset();
  cast_to(literal, target);
  return true;
}

// The `value` of a NUMERIC is its exact form. Its translation is the stored form, if it has one.
void Coercer::set_constant(Expression& expression, Value value, const DeclaredType& type) {
  expression.type = {.declared = type, .typing = expression.type.typing};
  expression.is_flexible = false;
  std::string text = format_constant(value);
  if (const auto* number = std::get_if<std::string>(&value); number != nullptr && type.type == kNumeric) {
    Value stored = value;
    convert_value(stored, kNumeric);
    expression.type.is_stored_form = !std::holds_alternative<std::string>(stored);
    expression.type.declared = {kNumeric, -1, static_cast<int32_t>(split_once(*number, '.').second.size())};
    if (expression.type.is_stored_form) text = is_parsed_exactly(*number) ? *number : format_constant(stored);
  }
  rewriter_.replace_range(expression.range, std::move(text));
  expression.constant = std::move(value);
}

}  // namespace quorate::sql
