#include "dialect/types/wire_format.h"

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <bit>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/endian/conversion.hpp>
#include <cmath>
#include <ranges>

#include "base/error.h"
#include "base/memory/memory_shares.h"
#include "base/sqlstate.h"
#include "base/types.h"
#include "dialect/functions/text.h"
#include "dialect/memory_size.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/datetime.h"
#include "dialect/types/decimal.h"
#include "dialect/types/interval.h"
#include "dialect/types/interval_style.h"
#include "dialect/types/network_address.h"
#include "dialect/types/non_finite.h"
#include "dialect/types/record.h"

namespace quorate::sql {
namespace {

constexpr uint8_t kJsonbVersion = 1;
constexpr uint8_t kIpv4Family = 2;
constexpr uint8_t kIpv6Family = 3;
constexpr uint16_t kNumericNegative = 0x4000;
// The other values of a binary NUMERIC's sign.
constexpr auto kNumericWords = std::to_array<std::pair<uint16_t, std::string_view>>(
    {{0xc000, kNanText}, {0xd000, "Infinity"}, {0xf000, "-Infinity"}});
constexpr int kNumericGroupDigits = 4;  // A binary NUMERIC has digits in base 10,000.

class BinaryReader {
 public:
  BinaryReader(std::string_view bytes, Type type) : rest_(bytes), type_(type) {}

  std::string_view read_bytes(size_t size) {
    check_format(size <= rest_.size());
    const std::string_view bytes = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return bytes;
  }
  std::string read_rest() { return std::string(read_bytes(rest_.size())); }

  template <typename Integer>
  Integer read_integer() {
    return boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::big>(
        reinterpret_cast<const unsigned char*>(read_bytes(sizeof(Integer)).data()));
  }

  void check_end() const { check_format(rest_.empty()); }
  void check_format(bool is_valid) const {
    if (is_valid) return;
    throw SqlException(sqlstate::kInvalidBinaryRepresentation,
                       "incorrect binary data format for type " + format_type_name({type_}));
  }

 private:
  std::string_view rest_;
  Type type_;
};

template <typename Integer>
void append_integer(std::string& output, std::type_identity_t<Integer> integer) {
  const Integer big_endian = boost::endian::native_to_big(integer);
  output.append(reinterpret_cast<const char*>(&big_endian), sizeof(big_endian));
}

// Returns the text of the number.
std::string read_numeric(BinaryReader& reader) {
  const auto group_count = reader.read_integer<uint16_t>();
  const auto weight = reader.read_integer<int16_t>();
  const auto sign = reader.read_integer<uint16_t>();
  const auto display_scale = reader.read_integer<uint16_t>();
  for (const auto& [word_sign, word] : kNumericWords) {
    if (sign == word_sign) return std::string(word);
  }
  if (sign != 0 && sign != kNumericNegative)
    throw SqlException(sqlstate::kInvalidBinaryRepresentation, "invalid sign in a binary numeric");
  std::string digits;
  for (uint16_t index = 0; index < group_count; ++index) {
    const auto group = reader.read_integer<uint16_t>();
    reader.check_format(group < 10'000);
    digits += fmt::format("{:04}", group);
  }
  // Arithmetic would take a millisecond for a number such as 1e1960, and an array holds many.
  const int point = (weight + 1) * kNumericGroupDigits;
  if (std::max<int>(point, display_scale) > limits::kMaxComputedDigits + kNumericGroupDigits)
    throw_numeric_overflow();
  if (point < 0) digits.insert(0, std::min<int>(-point, display_scale), '0');
  digits.resize(std::max(point, 0) + display_scale, '0');
  const size_t first_nonzero = digits.find_first_not_of('0');
  std::string_view whole = std::string_view(digits).substr(0, std::max(point, 0));
  whole.remove_prefix(std::min(first_nonzero, whole.size()));
  if (std::max<size_t>(whole.size(), display_scale) > limits::kMaxComputedDigits) throw_numeric_overflow();
  return fmt::format("{}{}{}{}", sign == kNumericNegative && first_nonzero != std::string::npos ? "-" : "",
                     whole.empty() ? "0" : whole, display_scale == 0 ? "" : ".",
                     std::string_view(digits).substr(std::max(point, 0)));
}

// Whether Decimal would format the number `text` as the same text.
bool is_formatted_numeric(std::string_view text) {
  const bool is_negative = consume_prefix(text, "-");
  const auto is_digit_string = [](std::string_view digits) {
    return !digits.empty() && digits.size() <= limits::kMaxComputedDigits &&
           std::ranges::all_of(digits, absl::ascii_isdigit);
  };
  const auto [whole, fraction] = split_once(text, '.');
  return is_digit_string(whole) && (whole == text || is_digit_string(fraction)) &&
         (whole == "0" || whole.front() != '0') &&
         !(is_negative && text.find_first_not_of("0.") == std::string_view::npos);
}

// The text of a NUMERIC keeps the scale that convert_result_value gave it.
std::string format_numeric(const Value& value) {
  if (const auto* text = std::get_if<std::string>(&value); text != nullptr && is_formatted_numeric(*text))
    return *text;
  if (const std::optional<double> real = find_non_finite(value)) return format_non_finite(*real);
  return Decimal::convert_from_value(value).format_text();
}

void append_numeric(std::string& output, std::string_view text) {
  for (const auto& [sign, word] : kNumericWords) {
    if (text == word) return append_integer<uint64_t>(output, uint64_t{sign} << 16);
  }
  const bool is_negative = consume_prefix(text, "-");
  const auto parts = split_once(text, '.');
  const auto make_padding = [](std::string_view digits) {
    return std::string(-digits.size() % kNumericGroupDigits, '0');
  };
  const std::string digits = fmt::format("{}{}{}{}", make_padding(parts.first), parts.first, parts.second,
                                         make_padding(parts.second));
  int weight = static_cast<int>(parts.first.size() - 1) / kNumericGroupDigits;
  std::string_view groups = digits;
  while (consume_prefix(groups, "0000")) --weight;
  while (groups.ends_with("0000")) groups.remove_suffix(kNumericGroupDigits);
  append_integer<uint16_t>(output, groups.size() / kNumericGroupDigits);
  append_integer<uint16_t>(output, groups.empty() ? 0 : weight);
  append_integer<uint16_t>(output, is_negative ? kNumericNegative : 0);
  append_integer<uint16_t>(output, parts.second.size());
  for (; !groups.empty(); groups.remove_prefix(kNumericGroupDigits)) {
    append_integer<uint16_t>(output, std::stoi(std::string(groups.substr(0, kNumericGroupDigits))));
  }
}

// A date or a timestamp is a count of days or microseconds since PostgreSQL's epoch, whose extremes are the
// infinities.
template <typename Integer>
int64_t read_time(BinaryReader& reader, Type type) {
  const auto count = reader.read_integer<Integer>();
  if (count == std::numeric_limits<Integer>::max()) return kInfiniteFutureUs;
  if (count == std::numeric_limits<Integer>::min()) return kInfinitePastUs;
  if (type == Type::kTimestampTz)
    return check_instant(std::min<int64_t>(count, INT64_MAX / 2) + kPostgresEpochUs);
  return add_time_units(kPostgresEpochUs, count, type == Type::kDate ? kMicrosecondsPerDay : 1);
}

template <typename Integer>
void append_time(std::string& output, int64_t time_us, int64_t unit_us) {
  using Limits = std::numeric_limits<Integer>;
  append_integer<Integer>(output, !is_infinite_time(time_us)
                                      ? static_cast<Integer>((time_us - kPostgresEpochUs) / unit_us)
                                  : time_us < 0 ? Limits::min()
                                                : Limits::max());
}

std::string read_interval(BinaryReader& reader) {
  const auto duration_us = reader.read_integer<int64_t>();
  const auto day_count = reader.read_integer<int32_t>();
  const auto month_count = reader.read_integer<int32_t>();
  return format_interval(Interval::make_checked(month_count, day_count, duration_us));
}

void append_binary_interval(std::string& output, const Interval& interval) {
  append_integer<int64_t>(output, interval.duration_us);
  append_integer<int32_t>(output, interval.day_count);
  append_integer<int32_t>(output, interval.month_count);
}

std::string read_array(BinaryReader& reader, Type element_type) {
  const auto dimension_count = reader.read_integer<uint32_t>();
  reader.read_integer<uint32_t>();  // Whether an element is NULL.
  reader.check_format(get_type_from_oid(reader.read_integer<uint32_t>()) == element_type);
  if (dimension_count > 1)
    throw SqlException(sqlstate::kFeatureNotSupported, "an array must have one dimension");
  std::vector<Value> elements;
  if (dimension_count == 1) {
    const auto element_count = reader.read_integer<uint32_t>();
    check_array_size(element_count);
    reader.read_integer<int32_t>();  // The lower bound.
    for (size_t byte_count = 0; elements.size() < element_count;) {
      const auto size = reader.read_integer<int32_t>();
      const auto decode = element_type == Type::kNumeric ? decode_binary_parameter : decode_binary_value;
      elements.push_back(size == -1 ? Value() : decode(reader.read_bytes(size), element_type));
      // A NUMERIC of 14 bytes can have thousands of digits.
      byte_count += count_content_bytes({&elements.back(), 1});
      if (const size_t max_bytes = get_memory_shares().max_command_bytes; byte_count > max_bytes) {
        throw SqlException(
            sqlstate::kProgramLimitExceeded,
            fmt::format("an array parameter exceeds the limit of {} bytes for a command", max_bytes));
      }
    }
  }
  return format_array(elements, element_type);
}

void append_binary_field(std::string& output, const Value& value, Type type) {
  const bool is_null = std::holds_alternative<Null>(value);
  std::string bytes;
  if (!is_null) append_binary_value(bytes, value, type);
  append_integer<int32_t>(output, is_null ? -1 : static_cast<int32_t>(bytes.size()));
  output += bytes;
}

void append_binary_array(std::string& output, const std::vector<Value>& elements, Type element_type) {
  append_integer<uint32_t>(output, elements.empty() ? 0 : 1);
  append_integer<uint32_t>(output, std::ranges::count(elements, Value()) > 0 ? 1 : 0);
  append_integer<uint32_t>(output, get_type_oid(element_type));
  if (elements.empty()) return;
  append_integer<uint32_t>(output, elements.size());
  append_integer<uint32_t>(output, 1);
  for (const Value& element : elements) append_binary_field(output, element, element_type);
}

void append_binary_record(std::string& output, const std::vector<RecordField>& fields) {
  append_integer<uint32_t>(output, fields.size());
  for (const RecordField& field : fields) {
    append_integer<uint32_t>(output, get_type_oid(field.type));
    append_binary_field(output, field.value, field.type);
  }
}

void append_text_array(std::string& output, const std::vector<Value>& elements, Type element_type,
                       TimeZone zone) {
  output += '{';
  for (const Value& element : elements) {
    if (&element != elements.data()) output += ',';
    if (std::holds_alternative<Null>(element)) {
      output += "NULL";
      continue;
    }
    std::string text;
    append_text_value(text, element, element_type, zone);
    const bool needs_quotes = text.empty() || equals_ignoring_case(text, "NULL") ||
                              text.find_first_of("{},\"\\ \t\n\r\v\f") != std::string::npos;
    boost::replace_all(text, "\\", "\\\\");
    boost::replace_all(text, "\"", "\\\"");
    output += needs_quotes ? "\"" + text + "\"" : text;
  }
  output += '}';
}

std::string read_network_address(BinaryReader& reader) {
  const auto family = reader.read_integer<uint8_t>();
  NetworkAddress address{family == kIpv4Family ? 32 : 128, reader.read_integer<uint8_t>()};
  reader.read_bytes(1);  // Whether it is a cidr. PostgreSQL ignores it too.
  const auto byte_count = reader.read_integer<uint8_t>();
  reader.check_format((family == kIpv4Family || family == kIpv6Family) &&
                      byte_count == address.bit_count / 8 && address.prefix_length <= address.bit_count);
  std::ranges::copy(reader.read_bytes(byte_count), address.bytes.begin());
  return address.format_with_prefix();
}

void append_network_address(std::string& output, const NetworkAddress& address, Type type) {
  append_integer<uint8_t>(output, address.bit_count == 32 ? kIpv4Family : kIpv6Family);
  append_integer<uint8_t>(output, address.prefix_length);
  append_integer<uint8_t>(output, type == Type::kCidr ? 1 : 0);
  append_integer<uint8_t>(output, address.bit_count / 8);
  output.append(address.bytes.begin(), address.bytes.begin() + address.bit_count / 8);
}

Value read_value(BinaryReader& reader, Type type) {
  switch (type) {
    case Type::kBoolean:
      return int64_t{reader.read_integer<uint8_t>() != 0};
    case Type::kInt2:
      return int64_t{reader.read_integer<int16_t>()};
    case Type::kOid:
      return int64_t{reader.read_integer<uint32_t>()};
    case Type::kInt4:
      return int64_t{reader.read_integer<int32_t>()};
    case Type::kInt8:
      return reader.read_integer<int64_t>();
    case Type::kFloat4:
      return double{std::bit_cast<float>(reader.read_integer<uint32_t>())};
    case Type::kFloat8:
      return std::bit_cast<double>(reader.read_integer<uint64_t>());
    case Type::kSingleChar:
      return std::string(split_once(reader.read_bytes(1), '\0').first);
    case Type::kNumeric:
      return read_numeric(reader);
    case Type::kBytea:
      return Blob{reader.read_rest()};
    case Type::kInet:
    case Type::kCidr:
      return read_network_address(reader);
    case Type::kUuid:
      return format_uuid(reader.read_bytes(16));
    case Type::kDate:
      return format_datetime(read_time<int32_t>(reader, type), type);
    case Type::kTimestamp:
    case Type::kTimestampTz:
      return format_datetime(read_time<int64_t>(reader, type), type);
    case Type::kTime:
      return format_time_of_day(reader.read_integer<int64_t>());
    case Type::kInterval:
      return read_interval(reader);
    case Type::kJsonb:
      reader.check_format(reader.read_integer<uint8_t>() == kJsonbVersion);
      return reader.read_rest();
    default:
      if (is_object_name_type(type)) return read_value(reader, Type::kOid);
      const Type element_type = get_element_type(type);
      return element_type == Type::kUnknown ? reader.read_rest() : read_array(reader, element_type);
  }
}

Value get_converted_value(Value value, Type type) {
  convert_value(value, type);
  return value;
}

// Whether the large number `text`, in scientific notation, lies halfway between two values of type Float.
template <typename Float>
bool is_between_floats(std::string_view text) {
  constexpr absl::uint128 kSignificandLimit = uint64_t{1} << std::numeric_limits<Float>::digits;
  const auto [mantissa, exponent_text] = split_once(text, '+');
  int exponent = 0;
  parse_number(exponent_text, exponent);
  uint64_t digits = 0;
  for (const char character : mantissa | std::views::filter(absl::ascii_isdigit)) {
    if (digits != 0) --exponent;
    digits = digits * 10 + (character - '0');
  }
  absl::uint128 odd_part = digits >> std::countr_zero(digits);
  for (; exponent > 0 && odd_part < 2 * kSignificandLimit; --exponent) odd_part *= 5;
  return exponent == 0 && odd_part / kSignificandLimit == 1;
}

// PostgreSQL's shortest text is nearer to `real` than to any other Float, whereas that of to_chars may tie.
// It has an exponent from 1e15 for a double, and from 1e6 for a float.
template <typename Float>
std::string format_float(Float real) {
  if (!std::isfinite(real)) return format_non_finite(real);
  if (std::abs(real) < (std::is_same_v<Float, float> ? 1e6 : 1e15)) return fmt::to_string(real);
  std::array<char, 32> buffer{};
  std::string text(buffer.begin(),
                   std::to_chars(buffer.begin(), buffer.end(), real, std::chars_format::scientific).ptr);
  // Rounding to more digits never moves the text away from `real`.
  for (auto precision = std::ranges::count_if(split_once(text, 'e').first, absl::ascii_isdigit);
       is_between_floats<Float>(text); ++precision)
    text = fmt::format("{:.{}e}", real, precision);
  return text;
}

void append_storage_class(std::string& output, const Value& value) {
  std::visit(Overloaded{[](Null) {},
                        [&](int64_t integer) {
                          const fmt::format_int digits(integer);
                          output.append(digits.data(), digits.size());
                        },
                        [&](double real) { output += format_float(real); },
                        [&](const std::string& text) { output += text; },
                        [&](const Blob& blob) {
                          output += "\\x";
                          boost::algorithm::hex_lower(blob.bytes, std::back_inserter(output));
                        }},
             value);
}

}  // namespace

Value decode_binary_value(std::string_view bytes, Type type) {
  BinaryReader reader(bytes, type);
  Value value = read_value(reader, type);
  reader.check_end();
  return get_converted_value(std::move(value), type == Type::kUnknown ? Type::kText : type);
}

Value decode_binary_parameter(std::string_view bytes, Type type) {
  if (type == Type::kTimestampTz) {
    std::string text;
    append_text_value(text, decode_binary_value(bytes, type), type);
    return text;
  }
  const bool is_numeric_array = get_element_type(type) == Type::kNumeric;
  if (type != Type::kNumeric && !is_numeric_array) return decode_binary_value(bytes, type);
  BinaryReader reader(bytes, type);
  std::string text = is_numeric_array ? read_array(reader, Type::kNumeric) : read_numeric(reader);
  reader.check_end();
  return text;
}

void append_text_value(std::string& output, const Value& value, Type type, TimeZone zone) {
  if (type == Type::kBoolean) {
    output += get_converted_value(value, type) == Value(int64_t{1}) ? 't' : 'f';
  } else if (type == Type::kNumeric) {
    output += format_numeric(value);
  } else if (is_float_type(type) && is_nan_text(value)) {
    output += kNanText;
  } else if (type == Type::kFloat4) {
    output += format_float(static_cast<float>(get_stored_float(get_converted_value(value, type))));
  } else if (!is_storage_class_allowed(type, value.index())) {
    append_text_value(output, get_converted_value(value, type), type);
  } else if (type == Type::kInterval) {
    append_styled_interval(output, std::get<std::string>(value));
  } else if (type == Type::kRecord) {
    output += format_record_text(std::get<std::string>(value), zone);
  } else if (is_vector_type(type)) {
    std::string_view separator;
    for (const Value& element : parse_array(std::get<std::string>(value), get_element_type(type)))
      append_storage_class(output += std::exchange(separator, " "), element);
  } else if (const Type element_type = get_element_type(type); element_type != Type::kUnknown) {
    append_text_array(output, parse_array(std::get<std::string>(value), element_type), element_type, zone);
  } else if (type == Type::kTimestampTz &&
             (!zone.is_utc() || std::get<std::string>(value).ends_with("infinity") ||
              std::get<std::string>(value).starts_with(kYear10000Prefix))) {
    output += format_local_timestamp(parse_datetime(std::get<std::string>(value), type), zone);
  } else {
    append_storage_class(output, value);
    if (type == Type::kTimestampTz) output += "+00";
  }
}

void append_binary_value(std::string& output, const Value& value, Type type) {
  if (type == Type::kNumeric) return append_numeric(output, format_numeric(value));
  if (!is_float_type(type) && !is_storage_class_allowed(type, value.index())) {
    return append_binary_value(output, get_converted_value(value, type), type);
  }
  const auto get_integer = [&] { return std::get<int64_t>(get_converted_value(value, type)); };
  const auto get_real = [&] { return get_stored_float(get_converted_value(value, type)); };
  const auto get_time = [&] { return parse_datetime(std::get<std::string>(value), type); };
  switch (type) {
    case Type::kBoolean:
      return append_integer<uint8_t>(output, get_integer());
    case Type::kInt2:
      return append_integer<uint16_t>(output, get_integer());
    case Type::kInt4:
    case Type::kOid:
      return append_integer<uint32_t>(output, get_integer());
    case Type::kInt8:
      return append_integer<int64_t>(output, std::get<int64_t>(value));
    case Type::kFloat4:
      return append_integer<uint32_t>(output, std::bit_cast<uint32_t>(static_cast<float>(get_real())));
    case Type::kFloat8:
      return append_integer<uint64_t>(output, std::bit_cast<uint64_t>(get_real()));
    case Type::kDate:
      return append_time<int32_t>(output, get_time(), kMicrosecondsPerDay);
    case Type::kTimestamp:
    case Type::kTimestampTz:
      return append_time<int64_t>(output, get_time(), 1);
    case Type::kTime:
      return append_integer<int64_t>(output, parse_time_of_day(std::get<std::string>(value)));
    case Type::kSingleChar: {
      const auto& text = std::get<std::string>(value);
      size_t offset = 1;
      output += text.size() > 1 ? read_backslash_escape(text, offset) : text.c_str()[0];
      return;
    }
    case Type::kBytea:
      output += std::get<Blob>(value).bytes;
      return;
    case Type::kInet:
    case Type::kCidr:
      return append_network_address(output, parse_network_address(std::get<std::string>(value)), type);
    case Type::kUuid:
      output += parse_uuid(std::get<std::string>(value));
      return;
    case Type::kInterval:
      return append_binary_interval(output, parse_interval(std::get<std::string>(value)));
    case Type::kRecord:
      return append_binary_record(output, parse_record(std::get<std::string>(value)));
    case Type::kJsonb:
      append_integer<uint8_t>(output, kJsonbVersion);
      return append_storage_class(output, value);
    default:
      if (is_object_name_type(type)) {
        throw SqlException(
            sqlstate::kFeatureNotSupported,
            fmt::format("the binary format of type {} is not supported: cast it to oid or text",
                        format_type_name({type})));
      }
      const Type element_type = get_element_type(type);
      if (element_type == Type::kUnknown) return append_storage_class(output, value);
      append_binary_array(output, parse_array(std::get<std::string>(value), element_type), element_type);
  }
}

}  // namespace quorate::sql
