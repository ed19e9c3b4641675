#include "dialect/types/conversion.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <cmath>

#include "base/error.h"
#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/calendar.h"
#include "dialect/types/datetime.h"
#include "dialect/types/decimal.h"
#include "dialect/types/json_reader.h"
#include "dialect/types/jsonb.h"
#include "dialect/types/network_address.h"
#include "dialect/types/non_finite.h"
#include "dialect/types/record.h"
#include "dialect/types/wire_format.h"

namespace quorate::sql {
namespace {

// Beyond it, a double may be the rounded form of another integer.
constexpr double kMaxExactInteger = 0x1p53;

std::string format_value(const Value& value, Type type = Type::kUnknown, TimeZone zone = {}) {
  std::string text;
  append_text_value(text, value, type, zone);
  return text;
}

[[noreturn]] void throw_out_of_range(const Value& value, Type type) {
  throw SqlException(sqlstate::kNumericValueOutOfRange,
                     fmt::format("value {} is out of range for type {}",
                                 quote_for_message(format_value(value)), format_type_name({type})));
}

std::string& get_text(Value& value, Type type) {
  if (auto* text = std::get_if<std::string>(&value)) return *text;
  throw SqlException(
      sqlstate::kDatatypeMismatch,
      fmt::format("cannot convert {} to type {}", std::holds_alternative<Blob>(value) ? "a blob" : "a number",
                  format_type_name({type})));
}

template <typename Number>
Number read_number(Value& value, Type type) {
  const std::string& text = get_text(value, type);
  std::string_view digits = strip_whitespace(text);
  if (!digits.starts_with("+-")) consume_prefix(digits, "+");
  std::optional<std::string> decimal_digits;
  if (std::is_integral_v<Number> && digits.find_first_of("_xXoObB") != std::string_view::npos)
    decimal_digits = convert_to_decimal_digits(digits);
  if (decimal_digits) digits = *decimal_digits;
  Number number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error == std::errc::invalid_argument || end != digits.end()) throw_invalid_input(text, type);
  if (error != std::errc()) throw_out_of_range(value, type);
  return number;
}

void convert_to_integer(Value& value, Type type) {
  if (const auto* real = std::get_if<double>(&value)) {
    if (!(std::abs(*real) <= kMaxExactInteger)) throw_out_of_range(value, type);
    if (*real != std::trunc(*real)) throw_invalid_input(format_value(value), type);
    value = static_cast<int64_t>(*real);
  } else if (!std::holds_alternative<int64_t>(value)) {
    value = read_number<int64_t>(value, type);
  }
  const int64_t integer = std::get<int64_t>(value);
  if ((type == Type::kInt4 && !std::in_range<int32_t>(integer)) ||
      (type == Type::kOid && !std::in_range<uint32_t>(integer)) ||
      (type == Type::kInt2 && !std::in_range<int16_t>(integer))) {
    throw_out_of_range(value, type);
  }
}

template <typename Float>
void convert_to_float(Value& value, Type type) {
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    value = double{static_cast<Float>(*integer)};
  } else if (const auto* real = std::get_if<double>(&value)) {
    value = std::is_same_v<Float, float> ? round_to_float4(*real) : *real;
  } else {
    value = double{read_number<Float>(value, type)};
  }
  value = make_float_value(std::get<double>(value));
}

// Keeps the first byte. One that is not ASCII is written as an octal escape.
void convert_to_single_char(Value& value) {
  std::string& text = get_text(value, Type::kSingleChar);
  const bool is_escape = text.size() == 4 && text[0] == '\\' && text[1] <= '3' &&
                         text.find_first_not_of("01234567", 1) == std::string::npos;
  if (size_t offset = 1; is_escape && text[1] < '2')
    text = std::string(text == "\\000" ? 0 : 1, read_backslash_escape(text, offset));
  if (text.empty() || is_escape) return;
  text =
      absl::ascii_isascii(text[0]) ? text.substr(0, 1) : fmt::format("\\{:o}", static_cast<uint8_t>(text[0]));
}

void convert_to_boolean(Value& value) {
  if (const auto* integer = std::get_if<int64_t>(&value);
      integer != nullptr && (*integer == 0 || *integer == 1)) {
    return;
  }
  const std::string text = format_value(value);
  const std::string word = to_lower(strip_whitespace(text));
  const auto abbreviates = [&](std::string_view name) { return !word.empty() && name.starts_with(word); };
  const bool is_true = abbreviates("true") || abbreviates("yes") || word == "on" || word == "1";
  if (!is_true && !abbreviates("false") && !abbreviates("no") && word != "off" && word != "of" &&
      word != "0") {
    throw_invalid_input(text, Type::kBoolean);
  }
  value = int64_t{is_true};
}

void convert_to_numeric(Value& value, const DeclaredType& type) {
  if (const std::optional<double> real = find_non_finite(value)) {
    if (std::isinf(*real) && type.length >= 0)
      throw SqlException(sqlstate::kNumericValueOutOfRange,
                         fmt::format("numeric field overflow: type {} cannot hold an infinite value",
                                     format_type_name(type)));
    value = format_non_finite(*real);
    return;
  }
  Decimal decimal = Decimal::convert_from_value(value);
  if (type.length >= 0) {
    decimal = decimal.round_to_scale(type.scale);
    if (!decimal.is_zero() && decimal.count_integer_digits() > type.length - type.scale) {
      throw SqlException(sqlstate::kNumericValueOutOfRange,
                         fmt::format("numeric field overflow: {} does not fit type {}", decimal.format_text(),
                                     format_type_name(type)));
    }
  }
  value = type.is_exact ? decimal.format_text() : decimal.convert_to_value();
}

void convert_to_text(Value& value, const DeclaredType& type) {
  if (std::holds_alternative<int64_t>(value) || std::holds_alternative<double>(value))
    value = format_value(value);
  const std::string& text = get_text(value, type.type);
  check_utf8(text);
  if (type.length >= 0 && std::cmp_greater(text.size(), type.length) &&
      std::cmp_greater(count_characters(text), type.length)) {
    throw SqlException(sqlstate::kStringDataRightTruncation,
                       "value too long for type " + format_type_name(type));
  }
}

void convert_to_json(Value& value, Type type) {
  convert_to_text(value, {type});
  check_json(std::get<std::string>(value));
}

bool is_hexadecimal(std::string_view digits) {
  return digits.size() % 2 == 0 && std::ranges::all_of(digits, absl::ascii_isxdigit);
}

std::string parse_bytea(std::string_view text) {
  if (text.starts_with("\\x")) {
    std::string digits;
    for (const char character : text.substr(2)) {
      if (digits.size() % 2 != 0 || !contains_character(" \t\r\n", character)) digits += character;
    }
    if (!is_hexadecimal(digits)) throw_invalid_input(text, Type::kBytea);
    return boost::algorithm::unhex(digits);
  }
  std::string bytes;
  for (size_t offset = 0; offset < text.size();) {
    const char character = text[offset++];
    const std::string_view escape = text.substr(offset, 3);
    if (character == '\\' && !escape.starts_with('\\') &&
        (escape.size() < 3 || escape[0] > '3' ||
         escape.find_first_not_of("01234567") != std::string_view::npos)) {
      throw_invalid_input(text, Type::kBytea);
    }
    bytes += character == '\\' ? read_backslash_escape(text, offset) : character;
  }
  return bytes;
}

void convert_to_datetime(Value& value, const DeclaredType& type) {
  const int64_t time_us = parse_datetime(get_text(value, type.type), type.type);
  value = format_datetime(type.scale >= 0 ? round_time(time_us, type.scale, kPostgresEpochUs) : time_us,
                          type.type);
}

void convert_to_time(Value& value, const DeclaredType& type) {
  const int64_t time_us = parse_time_of_day(get_text(value, type.type));
  value = format_time_of_day(type.scale >= 0 ? round_time(time_us, type.scale, 0) : time_us);
}

// SQLite continues an integer computation in floating point after an overflow.
void check_integer_overflow(const Value& value, Type type) {
  if (is_integer_type(type) && std::holds_alternative<double>(value)) {
    throw SqlException(sqlstate::kNumericValueOutOfRange, "bigint out of range");
  }
}

void prepare_text_source(std::string& text, Type source, const DeclaredType& declared_target, TimeZone zone) {
  const Type target = declared_target.type;
  // As the standard requires, the spaces that do not fit a VARCHAR(n) are dropped.
  if (target == Type::kVarchar && declared_target.length >= 0 && text.ends_with(' '))
    text.resize(
        std::max(text.find_last_not_of(' ') + 1, get_text_prefix(text, declared_target.length).size()));
  if (source == Type::kChar || target == Type::kChar) text.resize(text.find_last_not_of(' ') + 1);
  if (source == Type::kInterval && target == Type::kTime)
    text = format_time_of_day(
        get_time_remainder(parse_interval(text).duration_us % kMicrosecondsPerDay, kMicrosecondsPerDay));
  if (source == Type::kInet && is_text_type(target)) text = parse_network_address(text).format_with_prefix();
  if (source == Type::kInet && target == Type::kCidr)
    text = parse_network_address(text).get_network().format_with_prefix();
  if (source == Type::kJsonb || target == Type::kJsonb) {
    text = normalize_jsonb(text);
    if (source != Type::kJsonb) check_no_escaped_nul(text);
  }
  if (!is_zone_dependent(source, target)) return;
  if (source == Type::kTimestampTz) {
    if (zone.is_utc() && is_datetime_type(target) && !text.starts_with(kYear10000Prefix)) return;
    text = format_local_timestamp(parse_datetime(text, source), zone);
    // The logs of earlier releases record this SQLSTATE.
    if (is_datetime_type(target) && (text.starts_with("10000") || text.ends_with("BC"))) {
      throw SqlException(sqlstate::kInvalidDatetimeFormat,
                         fmt::format("local time {} is outside the years 1 to 9999", text));
    }
  } else if (target == Type::kTimestampTz && !zone.is_utc()) {
    text = format_timestamp(parse_datetime(text, target, zone));
  } else if (target == Type::kTimestampTzArray && !text.starts_with('[')) {
    std::vector<Value> elements = parse_array(text, Type::kText);
    for (Value& element : elements) assign_value(element, source, {Type::kTimestampTz}, zone);
    text = format_array(elements, Type::kTimestampTz);
  }
}

// A NUMERIC rounds half away from zero, and a double half to even. The result may be text.
void round_to_integer(Value& value, Type source) {
  if (source == Type::kNumeric) {
    value = Decimal::convert_from_value(value).round_to_scale(0).convert_to_value();
  } else if (is_float_type(source) && is_nan_text(value)) {
    throw_out_of_range(value, Type::kInt8);
  } else if (const auto* real = std::get_if<double>(&value)) {
    if (std::isinf(*real)) throw_out_of_range(value, Type::kInt8);
    value = fmt::format("{:.0f}", *real);
  }
}

// A REAL becomes a NUMERIC with the digits that any float preserves.
std::string format_float4_digits(Value value) {
  convert_value(value, Type::kFloat4);
  return fmt::format("{:.{}g}", get_stored_float(value), std::numeric_limits<float>::digits10);
}

// Replaces a value whose stored form would be misread as `target`.
void prepare_source(Value& value, Type source, const DeclaredType& target, TimeZone zone) {
  check_integer_overflow(value, source);
  if (std::holds_alternative<Null>(value)) return;
  if (is_number_type(source) && is_integer_type(target.type)) round_to_integer(value, source);
  if (auto* text = std::get_if<std::string>(&value)) prepare_text_source(*text, source, target, zone);
  if (source == Type::kFloat4 && target.type == Type::kNumeric) value = format_float4_digits(value);
  if (!is_text_type(target.type) && !is_json_type(target.type)) return;
  if (source == Type::kFloat4) {
    value = format_value(value, source);
  } else if (source == Type::kBoolean) {
    value = value == Value(int64_t{0}) ? "false" : "true";
  } else if (source == Type::kNumeric) {
    convert_result_value(value, {source, -1, target.scale});
  } else if (get_element_type(source) != Type::kUnknown || source == Type::kRecord) {
    value = format_value(value, source, zone);
  }
}

// Applies `convert` to each element of an array, or of the text of one.
void convert_elements(Value& value, Type source, const DeclaredType& target, TimeZone zone,
                      decltype(assign_value) convert) {
  if (std::holds_alternative<Null>(value)) return;
  if (get_element_type(source) == Type::kUnknown) {
    if (is_text_type(source)) check_array_input(get_text(value, target.type), target.type);
    prepare_source(value, source, target, zone);
    convert_value(value, target);
    source = target.type;
  }
  const Type source_element = get_element_type(source);
  const DeclaredType target_element{get_element_type(target.type), target.length, target.scale};
  std::vector<Value> elements = parse_array(get_text(value, source), source_element);
  for (Value& element : elements) {
    if (target_element.type == Type::kNumeric) {
      prepare_source(element, source_element, target_element, zone);
      convert_value(element, {Type::kNumeric, target.length, target.scale, false, /*is_exact=*/true});
    } else {
      convert(element, source_element, target_element, zone);
    }
  }
  value = format_array(elements, target_element.type);
}

// A BYTEA holds an integer in two's complement, with its most significant byte first.
void convert_integer_bytes(Value& value, Type integer_type) {
  const auto size = static_cast<size_t>(get_type_size(integer_type));
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    std::string bytes(size, '\0');
    for (size_t index = 0; index < size; ++index)
      bytes[size - 1 - index] = static_cast<char>(*integer >> 8 * index);
    value = Blob{std::move(bytes)};
  } else if (const auto* blob = std::get_if<Blob>(&value)) {
    if (blob->bytes.size() > size) throw_out_of_range(value, integer_type);
    uint64_t word = blob->bytes.size() == size && (blob->bytes[0] & 0x80) != 0 ? UINT64_MAX : 0;
    for (const char byte : blob->bytes) word = word << 8 | static_cast<uint8_t>(byte);
    value = static_cast<int64_t>(word);
  }
}

// Converts a JSONB number or boolean to the SQL value, and returns that value's type.
Type unwrap_jsonb_scalar(Value& value, Type target) {
  const JsonKind kind = JsonReader(get_text(value, Type::kJsonb)).peek_kind();
  if (kind == JsonKind::kNull) {
    value = Null();
  } else if (kind != (target == Type::kBoolean ? JsonKind::kBoolean : JsonKind::kNumber)) {
    throw SqlException(sqlstate::kDataException,
                       fmt::format("cannot cast jsonb value {} to type {}",
                                   quote_for_message(format_value(value)), format_type_name({target})));
  }
  return target == Type::kBoolean ? Type::kBoolean : Type::kNumeric;
}

}  // namespace

void convert_value(Value& value, const DeclaredType& type) {
  if (std::holds_alternative<Null>(value)) return;
  switch (type.type) {
    case Type::kUnknown:
      if (const auto* text = std::get_if<std::string>(&value)) check_utf8(*text);
      return;
    case Type::kInt2:
    case Type::kInt4:
    case Type::kOid:
    case Type::kInt8:
      return convert_to_integer(value, type.type);
    case Type::kText:
    case Type::kName:
    case Type::kVarchar:
    case Type::kChar:
      return convert_to_text(value, type);
    case Type::kInterval:
      value = format_interval(parse_interval(get_text(value, type.type)));
      return;
    case Type::kFloat4:
      return convert_to_float<float>(value, type.type);
    case Type::kFloat8:
      return convert_to_float<double>(value, type.type);
    case Type::kSingleChar:
      return convert_to_single_char(value);
    case Type::kBoolean:
      return convert_to_boolean(value);
    case Type::kNumeric:
      return convert_to_numeric(value, type);
    case Type::kJson:
    case Type::kJsonb:
      return convert_to_json(value, type.type);
    case Type::kDate:
    case Type::kTimestamp:
    case Type::kTimestampTz:
      return convert_to_datetime(value, type);
    case Type::kTime:
      return convert_to_time(value, type);
    case Type::kBytea:
      if (!std::holds_alternative<Blob>(value)) value = Blob{parse_bytea(get_text(value, type.type))};
      return;
    case Type::kRecord:
      parse_record(get_text(value, type.type));
      return;
    case Type::kInet:
    case Type::kCidr:
      value = parse_network_address(get_text(value, type.type), type.type).format_value(type.type);
      return;
    case Type::kUuid:
      value = format_uuid(parse_uuid(get_text(value, type.type)));
      return;
    default:
      // The translation looks a label or an object's name up.
      if (is_enum_type(type.type) || is_object_name_type(type.type))
        return convert_to_text(value, {Type::kText});
      const Type element_type = get_element_type(type.type);
      if (element_type == Type::kUnknown) {
        throw SqlException(sqlstate::kUndefinedObject,
                           fmt::format("there is no type with OID {}", get_type_oid(type.type)));
      }
      std::string& text = get_text(value, type.type);
      if (is_vector_type(type.type) && !resembles_stored_array(text))
        text = "{" + absl::StrJoin(absl::StrSplit(text, ' ', absl::SkipEmpty()), ",") + "}";
      value = format_array(parse_array(text, element_type), element_type);
  }
}

double round_to_float4(double real) {
  const auto rounded = static_cast<float>(real);
  const bool has_overflow = std::isinf(rounded) && !std::isinf(real);
  if (has_overflow || (rounded == 0 && real != 0)) {
    throw SqlException(sqlstate::kNumericValueOutOfRange,
                       fmt::format("value out of range: {}", has_overflow ? "overflow" : "underflow"));
  }
  return rounded;
}

bool is_inexact_integer(double real) {
  return std::abs(real) >= kMaxExactInteger && std::abs(real) <= 0x1p63;
}

void convert_input_value(Value& value, const DeclaredType& type) {
  if (auto* text = std::get_if<std::string>(&value))
    prepare_text_source(*text, Type::kText, type, get_session_time_zone());
  convert_value(value, type);
}

void convert_parameter_value(Value& value, Type type) {
  if (type == Type::kNumeric) return convert_to_exact_numeric(value, 0);
  convert_input_value(value, {type});
}

std::optional<std::string> convert_to_decimal_digits(std::string_view text) {
  static const RE2 kDecimal(R"((?:\d+(?:_\d+)*)?\.?(?:\d+(?:_\d+)*)?(?:[eE][-+]?\d+(?:_\d+)*)?)");
  static const RE2 kPrefixed("0(?:[xX](?:_?[[:xdigit:]])+|[oO](?:_?[0-7])+|[bB](?:_?[01])+)");
  const std::string sign = consume_prefix(text, "-") ? "-" : "";
  std::string digits(text);
  std::erase(digits, '_');
  if (RE2::FullMatch(text, kDecimal)) return sign + digits;
  if (!RE2::FullMatch(text, kPrefixed)) return std::nullopt;
  const char prefix = absl::ascii_tolower(digits[1]);
  Decimal number;
  for (const char digit : to_lower(digits.substr(2)))
    number = number * Decimal(prefix == 'x'   ? 16
                              : prefix == 'o' ? 8
                                              : 2) +
             Decimal(digit <= '9' ? digit - '0' : digit - 'a' + 10);
  return sign + number.format_text();
}

void convert_to_exact_numeric(Value& value, int32_t min_scale) {
  if (std::holds_alternative<Null>(value)) return;
  const std::optional<double> real = find_non_finite(value);
  value = real ? format_non_finite(*real) : Decimal::convert_from_value(value).format_text(min_scale);
}

void convert_result_value(Value& value, const DeclaredType& type) {
  if (auto* text = std::get_if<std::string>(&value)) {
    check_utf8(*text);
    if (type.type == Type::kJsonb) *text = normalize_jsonb(*text);
    if (type.type == Type::kChar) pad_with_spaces(*text, type.length);
  }
  check_integer_overflow(value, type.type);
  // Arithmetic on a value of unknown type is described as a float, but may give any integer.
  if (const auto* integer = std::get_if<int64_t>(&value);
      integer != nullptr && is_float_type(type.type) &&
      static_cast<__int128>(static_cast<double>(*integer)) != *integer) {
    throw SqlException(
        Error{.sqlstate = sqlstate::kNumericValueOutOfRange,
              .message = fmt::format("integer {} does not fit the result's type, double precision", *integer),
              .hint = "Cast the operands, for example with ::bigint."});
  }
  if (type.type == Type::kNumeric) convert_to_exact_numeric(value, type.scale);
}

void assign_value(Value& value, Type source, const DeclaredType& target, TimeZone zone) {
  if (get_element_type(target.type) != Type::kUnknown)
    return convert_elements(value, source, target, zone, assign_value);
  prepare_source(value, source, target, zone);
  convert_value(value, target);
  if (const auto* text = std::get_if<std::string>(&value);
      text != nullptr && target.type == Type::kNumeric && *text != kNanText) {
    throw SqlException(Error{.sqlstate = sqlstate::kNumericValueOutOfRange,
                             .message = fmt::format("numeric value {} exceeds the limit of {} digits", *text,
                                                    limits::kMaxNumericDigits),
                             .hint = "Round it with round(value, scale)."});
  }
}

void cast_value(Value& value, Type source, const DeclaredType& target, TimeZone zone) {
  check_integer_overflow(value, source);
  if (std::holds_alternative<Null>(value)) return;
  if (get_element_type(target.type) != Type::kUnknown)
    return convert_elements(value, source, target, zone, cast_value);
  if (source == Type::kJsonb && (is_number_type(target.type) || target.type == Type::kBoolean))
    return cast_value(value, unwrap_jsonb_scalar(value, target.type), target);
  if ((source == Type::kBytea && is_integer_type(target.type)) ||
      (is_integer_type(source) && target.type == Type::kBytea))
    return convert_integer_bytes(value, source == Type::kBytea ? target.type : source);
  if (source == Type::kFloat4 && target.type == Type::kNumeric)
    return cast_value(value = format_float4_digits(value), Type::kText, target);
  if (target.type == Type::kNumeric && target.length < 0 && !find_non_finite(value)) {
    value = Decimal::convert_from_value(value).round_to_storable().convert_to_value();
  } else if (target.type == Type::kNumeric) {
    return convert_value(value, target);
  } else if (is_integer_type(target.type)) {
    round_to_integer(value, source);
  } else if (target.type == Type::kBoolean && std::holds_alternative<int64_t>(value)) {
    value = int64_t{std::get<int64_t>(value) != 0};
  } else if (is_text_type(target.type)) {
    if (std::holds_alternative<Blob>(value)) value = format_value(value, source);
    assign_value(value, source, {target.type, -1, target.scale}, zone);
    auto& text = std::get<std::string>(value);
    if (target.length >= 0) text.resize(get_text_prefix(text, target.length).size());
    source = Type::kText;
  }
  assign_value(value, source, target, zone);
}

bool is_zone_dependent(Type source, Type target) {
  if (get_element_type(source) != Type::kUnknown && get_element_type(target) != Type::kUnknown)
    return is_zone_dependent(get_element_type(source), get_element_type(target));
  const auto is_local = [](Type type) {
    return is_text_type(type) || type == Type::kDate || type == Type::kTimestamp || type == Type::kTime;
  };
  const auto has_zone = [](Type type) {
    return type == Type::kTimestampTz || type == Type::kTimestampTzArray;
  };
  return ((has_zone(source) || source == Type::kRecord || source == Type::kRecordArray) &&
          is_local(target)) ||
         (is_local(source) && has_zone(target));
}

std::string parse_uuid(std::string_view text) {
  std::string digits(text.starts_with('{') && text.ends_with('}') ? text.substr(1, text.size() - 2) : text);
  for (size_t offset = 4; offset + 1 < digits.size() && offset < 32; offset += 4) {
    if (digits[offset] == '-') digits.erase(offset, 1);
  }
  if (digits.size() != 32 || !is_hexadecimal(digits)) throw_invalid_input(text, Type::kUuid);
  return boost::algorithm::unhex(digits);
}

std::string format_uuid(std::string_view bytes) {
  std::string text;
  text.reserve(36);
  for (size_t index = 0; index < bytes.size(); ++index) {
    if (index == 4 || index == 6 || index == 8 || index == 10) text += '-';
    const auto byte = static_cast<uint8_t>(bytes[index]);
    text += "0123456789abcdef"[byte / 16];
    text += "0123456789abcdef"[byte % 16];
  }
  return text;
}

void throw_invalid_input(std::string_view text, Type type) {
  throw SqlException(
      sqlstate::kInvalidTextRepresentation,
      fmt::format("invalid input syntax for type {}: {}", format_type_name({type}), quote_for_message(text)));
}

}  // namespace quorate::sql
