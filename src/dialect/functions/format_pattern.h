#pragma once

// The patterns of to_char, to_timestamp and to_number.
#include <span>
#include <string>
#include <vector>

namespace quorate::sql {

// A keyword, or one literal character.
struct PatternItem {
  std::string_view text;
  bool is_keyword = false;
  bool is_quoted = false;
};

// `keywords` must list a longer keyword before its prefixes. Text in double quotes is literal.
std::vector<PatternItem> split_pattern(std::string_view pattern, std::span<const std::string_view> keywords);

// The "st", "nd", "rd" or "th" of a number, in the case of the keyword `suffix`, which is "th" or "TH".
std::string format_ordinal_suffix(std::string_view digits, std::string_view suffix);

// Takes a number from 1 to 3999.
std::string format_roman_numeral(int64_t number);

}  // namespace quorate::sql
