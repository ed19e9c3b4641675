// The text forms of one-dimensional arrays.

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>

#include "base/error.h"
#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/functions/text.h"
#include "dialect/memory_size.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/jsonb.h"
#include "dialect/types/wire_format.h"

namespace quorate::sql {
namespace {

// Consumes one element, and the white space around it.
std::optional<Value> read_element(std::string_view& rest) {
  rest = strip_leading_whitespace(rest);
  const bool is_quoted = consume_prefix(rest, "\"");
  std::string element;
  size_t literal_size = 0;  // Of the prefix that ends in the last escaped character.
  while (!rest.empty() && !contains_character(is_quoted ? "\"" : ",{}\"", rest.front())) {
    if (rest.size() > 1 && consume_prefix(rest, "\\")) literal_size = element.size() + 1;
    element += rest.front();
    rest.remove_prefix(1);
  }
  if (is_quoted) {
    if (!consume_prefix(rest, "\"")) return std::nullopt;
    rest = strip_leading_whitespace(rest);
    return element;
  }
  element.resize(std::max(literal_size, strip_whitespace(element).size()));
  if (element.empty()) return std::nullopt;
  return literal_size == 0 && equals_ignoring_case(element, "NULL") ? Value() : Value(std::move(element));
}

std::optional<std::vector<Value>> parse_array_literal(std::string_view text) {
  if (!consume_prefix(text, "{") || !consume_suffix(text, "}")) return std::nullopt;
  std::vector<Value> elements;
  if (strip_whitespace(text).empty()) return elements;
  if (strip_leading_whitespace(text).starts_with('{'))
    throw SqlException(sqlstate::kFeatureNotSupported, "an array of several dimensions is not supported");
  do {
    std::optional<Value> element = read_element(text);
    if (!element) return std::nullopt;
    elements.push_back(std::move(*element));
    check_array_size(elements.size());
  } while (consume_prefix(text, ","));
  return text.empty() ? std::optional(std::move(elements)) : std::nullopt;
}

// Reads the usual output of format_array, which has only integers and ASCII strings without escapes.
std::optional<std::vector<Value>> parse_plain_array(std::string_view text) {
  if (!consume_prefix(text, "[") || !consume_suffix(text, "]")) return std::nullopt;
  std::vector<Value> elements;
  elements.reserve(std::min<size_t>(text.size() / 2 + 1, 8));
  do {
    if (consume_prefix(text, "\"")) {
      const auto end = std::ranges::find_if(text, [](char character) {
        return character == '"' || character == '\\' || static_cast<signed char>(character) < ' ';
      });
      if (end == text.end() || *end != '"') return std::nullopt;
      elements.emplace_back(std::in_place_type<std::string>, text.begin(), end);
      text = {end + 1, text.end()};
    } else {
      int64_t integer = 0;
      const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
      if (error != std::errc() || (text[text.starts_with('-') ? 1 : 0] == '0' && end != text.begin() + 1))
        return std::nullopt;
      elements.emplace_back(integer);
      text = {end, text.end()};
    }
  } while (consume_prefix(text, ","));
  return text.empty() ? std::optional(std::move(elements)) : std::nullopt;
}

}  // namespace

std::optional<std::vector<Value>> parse_stored_array(std::string_view text) {
  if (std::optional<std::vector<Value>> elements = parse_plain_array(text)) return elements;
  boost::json::error_code error;
  const boost::json::value document = boost::json::parse(text, error);
  if (error || !document.is_array()) return std::nullopt;
  std::vector<Value> elements;
  elements.reserve(document.get_array().size());
  for (const boost::json::value& element : document.get_array()) {
    if (element.is_null()) {
      elements.emplace_back();
    } else if (element.is_int64()) {
      elements.emplace_back(element.get_int64());
    } else if (element.is_string()) {
      elements.emplace_back(std::string(element.get_string()));
    } else {
      return std::nullopt;
    }
  }
  return elements;
}

bool resembles_stored_array(std::string_view text) {
  return strip_leading_whitespace(text).starts_with('[');
}

void check_array_input(std::string_view text, Type type) {
  if (resembles_stored_array(text) && get_element_type(type) != Type::kUnknown)
    throw_invalid_input(text, type);
}

void check_array_size(size_t element_count) {
  if (element_count > limits::kMaxArrayElements) {
    throw SqlException(sqlstate::kProgramLimitExceeded,
                       fmt::format("array exceeds the limit of {} elements", limits::kMaxArrayElements));
  }
  ExecutionHost::reserve_growth(element_count * sizeof(Value));
}

std::vector<Value> parse_array(std::string_view text, Type element_type) {
  text = strip_whitespace(text);
  std::optional<std::vector<Value>> elements =
      resembles_stored_array(text) ? parse_stored_array(text) : parse_array_literal(text);
  if (!elements) throw_invalid_input(text, get_array_type(element_type));
  check_array_size(elements->size());
  const DeclaredType type{.type = element_type, .is_exact = element_type == Type::kNumeric};
  // A short NUMERIC such as 1e1960 is slow to convert, and grows to thousands of bytes.
  constexpr size_t kBytesBetweenChecks = 64 * kKiB;
  size_t byte_count = 0;
  size_t checked_bytes = 0;
  for (Value& element : *elements) {
    convert_value(element, type);
    if (auto* json = std::get_if<std::string>(&element); json != nullptr && element_type == Type::kJsonb)
      *json = normalize_jsonb(*json);
    byte_count += sizeof element + count_content_bytes({&element, 1});
    if (byte_count - checked_bytes < kBytesBetweenChecks) continue;
    checked_bytes = byte_count;
    ExecutionHost::reserve_memory(byte_count);
    ExecutionHost::check_interrupt();
  }
  return std::move(*elements);
}

// Fractions are JSON strings, because SQLite's JSON parser does not always round them correctly.
std::string format_array(std::span<const Value> elements, Type element_type) {
  boost::json::array array;
  for (const Value& element : elements) {
    if (std::holds_alternative<Null>(element)) {
      array.emplace_back(nullptr);
    } else if (const auto* integer = std::get_if<int64_t>(&element)) {
      array.emplace_back(*integer);
    } else {
      std::string text;
      append_text_value(text, element, element_type == Type::kNumeric ? element_type : Type::kUnknown);
      if (int64_t number = 0; element_type == Type::kNumeric && parse_number(text, number)) {
        array.emplace_back(number);
      } else {
        array.emplace_back(text);
      }
    }
  }
  std::string text = boost::json::serialize(array);
  check_value_size(text.size());
  return text;
}

}  // namespace quorate::sql
