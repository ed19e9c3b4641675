#include "dialect/functions/key_casts.h"

#include <fmt/format.h>

#include <cmath>

#include "dialect/functions/arguments.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// Each function takes a child's value, or else a parent's value and -1 or 1 for a bound of its children.
bool is_bound(Arguments arguments) {
  return arguments.size() > 1;
}

bool is_upper_bound(Arguments arguments) {
  return is_bound(arguments) && get_integer_argument(arguments[1]) > 0;
}

Value cast_char_key(Arguments arguments) {
  std::string text = get_text_argument(arguments[0]);
  text.resize(text.find_last_not_of(' ') + 1);
  return is_upper_bound(arguments) ? text + "!" : text;  // It follows the space in ASCII.
}

Value cast_float_key(Arguments arguments) {
  const double real = get_float_argument(arguments[0]);
  return is_bound(arguments) ? get_integer_bound(real, is_upper_bound(arguments)) : real;
}

Value cast_numeric_key(Arguments arguments) {
  convert_to_exact_numeric(arguments[0], 0);
  if (!is_bound(arguments)) return std::move(arguments[0]);
  const std::string& text = std::get<std::string>(arguments[0]);
  const auto [whole, fraction] = split_once(text, '.');
  if (int64_t integer = 0;
      fraction.find_first_not_of('0') == std::string_view::npos && parse_number(whole, integer))
    return integer;
  double real = 0;
  return parse_number(text, real) ? make_float_value(real) : Value();
}

// A double refers to the NUMERIC of its shortest text.
Value cast_real_key(Arguments arguments) {
  if (double real = 0; is_bound(arguments))
    return parse_number(get_text_argument(arguments[0]), real) ? make_float_value(real) : Value();
  if (const auto* real = std::get_if<double>(arguments.data()); real != nullptr && std::isfinite(*real)) {
    arguments[0] = fmt::to_string(*real);
  } else if (!std::holds_alternative<int64_t>(arguments[0])) {
    return std::move(arguments[0]);
  }
  convert_to_exact_numeric(arguments[0], 0);
  return std::move(arguments[0]);
}

// The child may hold a number or text, so the bounds include all of them.
Value cast_untyped_key(Arguments arguments) {
  if (!is_bound(arguments)) return cast_real_key(arguments);
  return is_upper_bound(arguments) ? Value(Blob()) : Value(-std::numeric_limits<double>::infinity());
}

// The child holds exact text. The bounds include each value that rounds to the parent's double.
Value cast_exact_key(Arguments arguments) {
  constexpr double kRelativeMargin = 1e-13;
  constexpr double kAbsoluteMargin = 1e-30;
  if (!is_bound(arguments)) {
    convert_value(arguments[0], Type::kNumeric);
    return std::move(arguments[0]);
  }
  const double real = get_float_argument(arguments[0]);
  if (!std::isfinite(real)) return Value();
  const double margin = std::abs(real) * kRelativeMargin + kAbsoluteMargin;
  constexpr double kMax = std::numeric_limits<double>::max();
  Value bound = std::clamp(is_upper_bound(arguments) ? real + margin : real - margin, -kMax, kMax);
  convert_to_exact_numeric(bound, 0);
  return bound;
}

// As in the imported file, an exact NUMERIC refers to its text without trailing zeros.
Value cast_digits_key(Arguments arguments) {
  std::string text = get_text_argument(arguments[0]);
  text.resize(text.find_last_not_of(' ') + 1);  // The parent may have the collation RTRIM.
  if (contains_character(text, '.')) text.resize(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text;
}

// An untyped parent may hold the number that the child's exact text spells. Without such an integer or
// double, the text is returned.
Value cast_number_key(Arguments arguments) {
  Value& value = arguments[0];
  if (!is_bound(arguments)) {
    std::array bound_arguments = {value, Value(int64_t{1})};
    Value number = cast_numeric_key(bound_arguments);
    if (!std::holds_alternative<double>(number)) return number == Value() ? value : number;
    std::array digits = {number};
    digits[0] = cast_real_key(digits);
    return std::isfinite(std::get<double>(number)) && cast_digits_key(digits) == cast_digits_key(arguments)
               ? number
               : value;
  }
  if (auto* text = std::get_if<std::string>(&value)) {
    text->resize(text->find_last_not_of(' ') + 1);  // The parent may have the collation RTRIM.
  } else if (const auto* real = std::get_if<double>(&value);
             real != nullptr && std::abs(*real) < 0x1p63 && std::trunc(*real) == *real) {
    value = static_cast<int64_t>(*real);
  }
  return cast_real_key(arguments.first(1));
}

// Takes the parent's value, and the declared types of the child and the parent.
Value cast_cascaded_key(Arguments arguments) {
  const DeclaredType child = parse_declared_type(get_text_argument(arguments[1]));
  if (child.is_exact)
    convert_to_exact_numeric(arguments[0],
                             std::max(parse_declared_type(get_text_argument(arguments[2])).scale, 0));
  convert_value(arguments[0],
                child.is_exact || is_float_type(child.type) ? child : DeclaredType{Type::kNumeric});
  return std::move(arguments[0]);
}

Value cast_timestamp_key(Arguments arguments) {
  if (is_bound(arguments)) {
    arguments[1] = int64_t{is_upper_bound(arguments)};
    return get_local_bound(arguments);
  }
  assign_value(arguments[0], Type::kTimestamp, {Type::kTimestampTz}, get_session_time_zone());
  return std::move(arguments[0]);
}

constexpr const char* kCharCast = "quorate_char_reference";
constexpr const char* kFloatCast = "quorate_float_reference";
constexpr const char* kNumericCast = "quorate_numeric_reference";
constexpr const char* kRealCast = "quorate_real_reference";
constexpr const char* kUntypedCast = "quorate_untyped_reference";
constexpr const char* kExactCast = "quorate_exact_reference";
constexpr const char* kDigitsCast = "quorate_digits_reference";
constexpr const char* kNumberCast = "quorate_number_reference";
constexpr const char* kCascadeCast = "quorate_cascaded_key";
constexpr const char* kTimestampCast = "quorate_local_reference";
constexpr bool kUsesTimeZone = true;

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {kCharCast, 1, call_strict<cast_char_key>},
    {kCharCast, 2, call_strict<cast_char_key>},
    {kFloatCast, 1, call_strict<cast_float_key>},
    {kFloatCast, 2, call_strict<cast_float_key>},
    {kNumericCast, 1, call_strict<cast_numeric_key>},
    {kNumericCast, 2, call_strict<cast_numeric_key>},
    {kRealCast, 1, call_strict<cast_real_key>},
    {kRealCast, 2, call_strict<cast_real_key>},
    {kUntypedCast, 1, call_strict<cast_untyped_key>},
    {kUntypedCast, 2, call_strict<cast_untyped_key>},
    {kExactCast, 1, call_strict<cast_exact_key>},
    {kExactCast, 2, call_strict<cast_exact_key>},
    {kDigitsCast, 1, call_strict<cast_digits_key>},
    {kDigitsCast, 2, call_strict<cast_digits_key>},
    {kNumberCast, 1, call_strict<cast_number_key>},
    {kNumberCast, 2, call_strict<cast_number_key>},
    {kCascadeCast, 3, call_strict<cast_cascaded_key>},
    {kTimestampCast, 1, call_strict<cast_timestamp_key>, kUsesTimeZone},
    {kTimestampCast, 2, call_strict<cast_timestamp_key>, kUsesTimeZone},
});

}  // namespace

const char* find_key_cast(const DeclaredType& child, const DeclaredType& parent) {
  if (parent.type == Type::kChar && child.type != Type::kChar && is_text_type(child.type)) return kCharCast;
  if (is_float_type(parent.type) && child.type == Type::kInt8) return kFloatCast;
  if (parent.is_exact && !child.is_exact && (is_integer_type(child.type) || child.type == Type::kNumeric))
    return kNumericCast;
  if (parent.is_exact && is_float_type(child.type)) return kRealCast;
  if (parent.is_exact && child.type == Type::kUnknown) return kUntypedCast;
  if (child.is_exact && !parent.is_exact && is_number_type(parent.type)) return kExactCast;
  if (child.is_exact && is_text_type(parent.type)) return kDigitsCast;
  return parent.type == Type::kTimestampTz && child.type == Type::kTimestamp ? kTimestampCast : nullptr;
}

const char* find_optional_cast(const DeclaredType& child, const DeclaredType& parent) {
  return child.is_exact && parent.type == Type::kUnknown ? kNumberCast : nullptr;
}

const char* find_bound_collation(const DeclaredType& child, const DeclaredType& /*parent*/) {
  return child.is_exact ? "quorate_numeric" : nullptr;
}

const char* find_cascade_cast(const DeclaredType& child, const DeclaredType& parent) {
  if (child.is_exact && parent.is_exact)
    return child.length >= 0 && child.scale != parent.scale ? kCascadeCast : nullptr;
  if (child.is_exact)
    return find_key_cast(child, parent) != nullptr || parent.type == Type::kUnknown ? kCascadeCast : nullptr;
  return parent.is_exact &&
                 (is_float_type(child.type) || child.type == Type::kInt8 || child.type == Type::kUnknown)
             ? kCascadeCast
             : nullptr;
}

std::span<const ScalarFunction> get_key_cast_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
