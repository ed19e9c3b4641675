// Locale-independent helpers for std::string_view. Debian builds Abseil's for a string_view of its own.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <string>
#include <string_view>

namespace quorate::sql {

inline bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, {}, absl::ascii_tolower, absl::ascii_tolower);
}

inline std::string to_lower(std::string_view text) {
  return absl::AsciiStrToLower({text.data(), text.size()});
}

inline std::string to_upper(std::string_view text) {
  return absl::AsciiStrToUpper({text.data(), text.size()});
}

inline bool contains_character(std::string_view text, char character) {
  return text.find(character) != std::string_view::npos;
}

inline std::string_view strip_leading_whitespace(std::string_view text) {
  return {std::ranges::find_if_not(text, absl::ascii_isspace), text.end()};
}

inline std::string_view strip_whitespace(std::string_view text) {
  while (!text.empty() && absl::ascii_isspace(text.back())) text.remove_suffix(1);
  return strip_leading_whitespace(text);
}

inline bool consume_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

inline bool consume_suffix(std::string_view& text, std::string_view suffix) {
  if (!text.ends_with(suffix)) return false;
  text.remove_suffix(suffix.size());
  return true;
}

// Returns false unless all of `text` is a decimal number in the range of `number`.
template <typename Number>
bool parse_number(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end();
}

// Splits at the first `separator`. The second part is empty if there is none.
inline std::pair<std::string_view, std::string_view> split_once(std::string_view text, char separator) {
  const size_t offset = std::min(text.find(separator), text.size());
  return {text.substr(0, offset), text.substr(std::min(offset + 1, text.size()))};
}

}  // namespace quorate::sql
