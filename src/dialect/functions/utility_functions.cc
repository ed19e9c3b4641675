// Functions on UUIDs, encodings and domains, and calls with VARIADIC.

#include <boost/endian/conversion.hpp>

#include "base/sqlstate.h"
#include "dialect/catalog/domains.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/text.h"
#include "dialect/types/conversion.h"
#include "dialect/types/datetime.h"
#include "dialect/types/wire_format.h"

namespace quorate::sql {
namespace {

// NULL for a UUID that is not of the variant of RFC 9562.
Value extract_uuid_version(Arguments arguments) {
  const std::string bytes = parse_uuid(get_text_argument(arguments[0]));
  return (bytes[8] & 0xc0) == 0x80 ? Value(int64_t{bytes[6] >> 4 & 0x0f}) : Value();
}

Value extract_uuid_time(Arguments arguments) {
  constexpr int64_t kGregorianEpochUs = -12'219'292'800 * kMicrosecondsPerSecond;
  const std::string bytes = parse_uuid(get_text_argument(arguments[0]));
  const uint64_t word = boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
  const Value version = extract_uuid_version(arguments);
  if (version == Value(int64_t{7}))
    return format_timestamp(add_time_units(0, static_cast<int64_t>(word >> 16), 1000));
  if (version != Value(int64_t{1})) return {};
  const auto tick_count =
      static_cast<int64_t>(word >> 32 | (word >> 16 & 0xffff) << 32 | (word & 0xfff) << 48);
  return format_timestamp(kGregorianEpochUs + tick_count / 10);
}

Value decode_escapes(Arguments arguments) {
  return decode_unicode_escapes(get_text_argument(arguments[0]), '\\', /*allows_letter_forms=*/true);
}

// Takes a value and the OID of its type.
Value encode_binary(Arguments arguments) {
  const Type type = get_type_from_oid(static_cast<uint32_t>(get_integer_argument(arguments[1])));
  convert_value(arguments[0], type);
  Blob blob;
  append_binary_value(blob.bytes, arguments[0], type);
  return blob;
}

Value call_function(const Value& name, Arguments arguments) {
  for (const ScalarFunction& function : get_scalar_functions()) {
    if (name == Value(function.name) && function.name != std::string_view("quorate_spread") &&
        (function.argument_count < 0 || function.argument_count == std::ssize(arguments)))
      return function.call(arguments);
  }
  throw SqlException(sqlstate::kUndefinedFunction, "the function of a VARIADIC call does not exist");
}

// Takes a function's name, its first arguments, an array of its further ones and that array's OID. The
// function takes JSON if its name says so, and otherwise text.
Value spread_array(Arguments arguments) {
  if (arguments.size() < 3 || is_null(arguments[0]) || is_null(arguments.back())) return {};
  const std::string& name = get_text_argument(arguments[0]);
  Value& array = arguments[arguments.size() - 2];
  if (is_null(array) && name != "quorate_format") return {};
  const Type element_type = get_element_type(static_cast<Type>(get_integer_argument(arguments.back())));
  std::vector<Value> values(arguments.begin() + 1, arguments.end() - 2);
  for (Value& element : get_array_argument(array, element_type)) {
    if (!is_null(element) && name.starts_with("quorate_json")) {
      std::array<Value, 2> operands = {std::move(element), int64_t{get_type_oid(element_type)}};
      element = call_function("quorate_json_value", operands);
    } else if (!is_null(element)) {
      std::string text;
      append_text_value(text, element, element_type, get_session_time_zone());
      element = std::move(text);
    }
    values.push_back(std::move(element));
  }
  return call_function(arguments[0], values);
}

// Takes a value, the result of a check, and the names of the domain and of that check.
Value check_domain_value(Arguments arguments) {
  if (arguments[1] != Value(int64_t{0}) || is_null(arguments[2]) || is_null(arguments[3]))
    return std::move(arguments[0]);
  throw SqlException(make_domain_violation(get_text_argument(arguments[2]), get_text_argument(arguments[3])));
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_uuid_extract_version", 1, call_strict<extract_uuid_version>},
    {"quorate_uuid_extract_timestamp", 1, call_strict<extract_uuid_time>},

    {"quorate_unistr", 1, call_strict<decode_escapes>},
    {"quorate_send", 2, call_strict<encode_binary>},
    {"quorate_check_domain", 4, check_domain_value},
    {"quorate_spread", -1, spread_array, /*uses_time_zone=*/true},
});

}  // namespace

std::span<const ScalarFunction> get_utility_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
