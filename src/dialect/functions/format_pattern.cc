#include "dialect/functions/format_pattern.h"

#include "dialect/execution_host.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {

std::vector<PatternItem> split_pattern(std::string_view pattern, std::span<const std::string_view> keywords) {
  ExecutionHost::reserve_growth(pattern.size() * sizeof(PatternItem));
  std::vector<PatternItem> items;
  bool is_quoted = false;
  while (!pattern.empty()) {
    if (consume_prefix(pattern, "\"")) {
      is_quoted = !is_quoted;
      continue;
    }
    const auto keyword =
        is_quoted ? keywords.end() : std::ranges::find_if(keywords, [&](std::string_view word) {
          return pattern.starts_with(word);
        });
    if (pattern.size() > 1 && pattern[0] == '\\' && (is_quoted || pattern[1] == '"'))
      pattern.remove_prefix(1);
    items.push_back({keyword != keywords.end() ? *keyword : get_text_prefix(pattern, 1),
                     keyword != keywords.end(), is_quoted});
    pattern.remove_prefix(items.back().text.size());
  }
  return items;
}

std::string format_ordinal_suffix(std::string_view digits, std::string_view suffix) {
  const char last = digits.size() > 1 && digits[digits.size() - 2] == '1' ? '0' : digits.back();
  const std::string_view letters = last == '1' ? "st" : last == '2' ? "nd" : last == '3' ? "rd" : "th";
  return suffix == "TH" ? to_upper(letters) : std::string(letters);
}

std::string format_roman_numeral(int64_t number) {
  constexpr std::pair<int, const char*> kNumerals[] = {
      {1000, "M"}, {900, "CM"}, {500, "D"}, {400, "CD"}, {100, "C"}, {90, "XC"}, {50, "L"},
      {40, "XL"},  {10, "X"},   {9, "IX"},  {5, "V"},    {4, "IV"},  {1, "I"}};
  std::string text;
  for (const auto& [value, numeral] : kNumerals) {
    for (; number >= value; number -= value) text += numeral;
  }
  return text;
}

}  // namespace quorate::sql
