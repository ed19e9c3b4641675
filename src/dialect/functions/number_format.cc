// to_char of numbers, and to_number, with the symbols of the locale C.
#include <fmt/format.h>

#include <cmath>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/format_pattern.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/decimal.h"

namespace quorate::sql {
namespace {

constexpr auto kKeywords = std::to_array<std::string_view>(
    {"EEEE", "eeee", "FM", "fm", "MI", "mi", "PL", "pl", "PR", "pr", "RN", "rn",
     "SG",   "sg",   "SP", "sp", "TH", "th", ",",  ".",  "0",  "9",  "B",  "b",
     "C",    "c",    "D",  "d",  "G",  "g",  "L",  "l",  "S",  "s",  "V",  "v"});

std::string get_name(const PatternItem& item) {
  return item.is_keyword ? to_upper(item.text) : "";
}

bool is_number_part(std::string_view name) {
  return name == "9" || name == "0" || name == "." || name == "D";
}

struct NumberPattern {
  explicit NumberPattern(std::string_view text) : items(split_pattern(text, kKeywords)) {
    for (const PatternItem& item : items) add_keyword(get_name(item));
    check_syntax(!(has_anchored_sign || has_brackets) ||
                     (!has_minus && !has_plus && has_anchored_sign != has_brackets),
                 "S and PR exclude each other, and MI, PL and SG");
    check_syntax(!has_point || !has_shift, "V excludes a decimal point");
    check_syntax(!is_scientific || !(is_unpadded || has_anchored_sign || has_brackets || has_minus ||
                                     has_plus || has_shift || is_roman),
                 "EEEE takes only digits and a decimal point");
    check_syntax(!is_roman || !(has_point || has_anchored_sign || has_brackets || has_minus || has_plus ||
                                has_shift || first_zero_index),
                 "RN takes only FM");
    is_sign_leading &= digits_before_sign != integer_digit_count;
  }

  static void check_syntax(bool is_valid, std::string_view rule) {
    if (!is_valid) throw SqlException(sqlstate::kSyntaxError, fmt::format("invalid number format: {}", rule));
  }

  void add_keyword(const std::string& name) {
    check_syntax(name.empty() || !is_scientific, "EEEE must be the last pattern");
    if (name == "9" || name == "0") {
      check_syntax(!has_brackets, "digits must precede PR");
      if (name == "0" && !has_point && !first_zero_index) first_zero_index = integer_digit_count;
      ++(has_shift && name == "9" ? shift_count : has_point ? fraction_digit_count : integer_digit_count);
      if (name == "0") zero_end = integer_digit_count + fraction_digit_count;
    } else if (name == "." || name == "D") {
      check_syntax(!std::exchange(has_point, true), "there are several decimal points");
    } else if (name == "S") {
      check_syntax(!std::exchange(has_anchored_sign, true), "S occurs twice");
      is_sign_leading = !has_point;
      digits_before_sign = integer_digit_count;
    }
    check_syntax(name != "RN" || !std::exchange(is_roman, true), "RN occurs twice");
    is_unpadded |= name == "FM";
    has_minus |= name == "MI" || name == "SG";
    has_plus |= name == "PL" || name == "SG";
    has_brackets |= name == "PR";
    has_shift |= name == "V";
    is_scientific |= name == "EEEE";
  }

  std::vector<PatternItem> items;
  int integer_digit_count = 0;
  int fraction_digit_count = 0;
  int shift_count = 0;
  std::optional<int> first_zero_index;  // Among the integer digits.
  int zero_end = 0;                     // The number of digits up to the last 0.
  int digits_before_sign = 0;
  bool has_point = false;
  bool is_unpadded = false;
  bool has_anchored_sign = false;  // S.
  bool is_sign_leading = false;
  bool has_minus = false;
  bool has_plus = false;
  bool has_brackets = false;
  bool has_shift = false;
  bool is_roman = false;
  bool is_scientific = false;
};

class NumberFormatter {
 public:
  // `number` has the pattern's number of fractional digits.
  NumberFormatter(const NumberPattern& pattern, std::string_view number)
      : pattern_(pattern), is_negative_(consume_prefix(number, "-")), digits_(number) {
    const int width = pattern.integer_digit_count + pattern.shift_count;
    padding_count_ = width - static_cast<int>(split_once(digits_, '.').first.size());
    if (padding_count_ < 0) {
      digits_ = std::string(width, '#') + "." + std::string(pattern.fraction_digit_count, '#');
      padding_count_ = 0;
    }
    const bool omits_plus = !is_negative_ && pattern.is_unpadded;
    has_brackets_ = pattern.has_brackets && !omits_plus;
    has_written_sign_ = pattern.has_minus || (omits_plus && !pattern.has_plus && !pattern.has_anchored_sign);
    last_position_ = width + pattern.fraction_digit_count -
                     (padding_count_ == 0 && has_written_sign_ ? 2 : 1) + (pattern.has_point ? 1 : 0);
    if (pattern.is_unpadded && pattern.has_point && contains_character(digits_, '.')) {
      last_shown_index_ = digits_.find_last_not_of('0');
      if (pattern.zero_end > padding_count_)
        last_shown_index_ = std::max(*last_shown_index_,
                                     std::min<size_t>(digits_.size() - 1, pattern.zero_end - padding_count_));
    }
  }

  std::string format_number() {
    const std::string_view space = pattern_.is_unpadded ? "" : " ";
    for (const PatternItem& item : pattern_.items) {
      const std::string name = get_name(item);
      if (is_number_part(name)) {
        write_position(name == "0");
      } else if (name == "," || name == "G") {
        text_ += follows_digit_ ? "," : space;
      } else if (name == "MI" || name == "PL" || name == "SG") {
        text_ += name == (is_negative_ ? "PL" : "MI") ? space : is_negative_ ? "-" : "+";
      } else if (name == "TH") {
        if (!is_negative_ && !pattern_.has_point && !digits_.starts_with('#'))
          text_ += format_ordinal_suffix(digits_, item.text);
      } else if (name == "L" || name.empty()) {
        text_ += name.empty() ? item.text : " ";
      }
    }
    // The output ends where the pattern has a position for which the number has no character.
    return text_.substr(0, text_.find('\0'));
  }

 private:
  // Whether the next digit is the zero before the point, which only a 0 of the pattern shows.
  bool is_at_omitted_zero() const {
    return !pattern_.first_zero_index && digit_index_ == 0 && digits_.starts_with('0') &&
           pattern_.fraction_digit_count != 0;
  }
  bool ends_at_point() const { return last_shown_index_ && digits_[*last_shown_index_] == '.'; }

  void write_leading_sign() {
    if (has_written_sign_ || (position_ < padding_count_ && pattern_.first_zero_index != position_) ||
        (is_at_omitted_zero() && !ends_at_point()))
      return;
    if (pattern_.has_anchored_sign && !pattern_.is_sign_leading) return;
    text_ += is_negative_                 ? (has_brackets_ ? "<" : "-")
             : pattern_.has_anchored_sign ? "+"
             : pattern_.is_unpadded       ? ""
                                          : " ";
    has_written_sign_ = true;
  }

  void write_position(bool is_zero) {
    write_leading_sign();
    follows_digit_ = false;
    if (position_ < padding_count_) {
      follows_digit_ = pattern_.first_zero_index.value_or(INT32_MAX) <= position_;
      text_ += follows_digit_ ? "0" : pattern_.is_unpadded ? "" : " ";
    } else {
      const char character = digits_[digit_index_];
      const bool is_dropped =
          character != '.' && last_shown_index_ && digit_index_ > *last_shown_index_ && !is_zero;
      if (is_at_omitted_zero() && !is_dropped) {
        text_ += !pattern_.is_unpadded ? " " : ends_at_point() ? "0" : "";
      } else if (!is_dropped) {
        text_ += character;
        follows_digit_ = character != '.';
      }
      digit_index_ = std::min(digit_index_ + 1, digits_.size());
    }
    if (position_++ == last_position_ && last_shown_index_ != digit_index_) write_trailing_sign();
  }

  void write_trailing_sign() {
    if (has_written_sign_ && has_brackets_) {
      text_ += is_negative_ ? '>' : ' ';
    } else if (pattern_.has_anchored_sign && !pattern_.is_sign_leading) {
      text_ += is_negative_ ? '-' : '+';
    }
  }

  const NumberPattern& pattern_;
  bool is_negative_;
  std::string digits_;
  int padding_count_ = 0;  // The integer positions that the number does not fill.
  int last_position_ = 0;
  std::optional<size_t> last_shown_index_;  // With FM: in `digits_`, before the zeros that are dropped.
  bool has_brackets_ = false;
  bool has_written_sign_ = false;
  std::string text_;
  int position_ = 0;
  size_t digit_index_ = 0;
  bool follows_digit_ = false;
};

std::string format_roman(const NumberPattern& pattern, double number) {
  const std::string numeral =
      number < 1 || number > 3999
          ? std::string(15, '#')
          : fmt::format("{:>{}}", format_roman_numeral(std::llrint(number)), pattern.is_unpadded ? 0 : 15);
  std::string text;
  for (const PatternItem& item : pattern.items)
    text += !item.is_keyword    ? std::string(item.text)
            : item.text == "RN" ? numeral
            : item.text == "rn" ? to_lower(numeral)
                                : "";
  return text;
}

// `significant_count` is that of a float's type, or 0 for an exact number.
template <int significant_count>
Value format_argument(Arguments arguments) {
  NumberPattern pattern(get_text_argument(arguments[1]));
  if (significant_count == 0) {
    const Decimal number = Decimal::convert_from_value(arguments[0]);
    if (pattern.is_roman)
      return format_roman(pattern, static_cast<double>(number.round_to_scale(0).get_integer().value_or(0)));
    if (!pattern.is_scientific)
      return NumberFormatter(pattern, number.shift_point(pattern.shift_count)
                                          .round_to_scale(pattern.fraction_digit_count)
                                          .format_text())
          .format_number();
    const int exponent = number.is_zero() ? 0 : number.count_integer_digits() - 1;
    return fmt::format(
        "{}{}e{:+03}", number.get_sign() < 0 ? "" : " ",
        number.shift_point(-exponent).round_to_scale(pattern.fraction_digit_count).format_text(), exponent);
  }
  double number = get_float_argument(arguments[0]);
  for (int index = 0; index < pattern.shift_count; ++index) number *= 10;
  if (std::isinf(number))
    throw SqlException(sqlstate::kFeatureNotSupported, "to_char of an infinite number is not supported");
  if (pattern.is_roman) return format_roman(pattern, std::rint(number));
  if (pattern.is_scientific) return fmt::format("{: .{}e}", number, pattern.fraction_digit_count);
  const auto integer_digit_count = static_cast<int>(fmt::formatted_size("{:.0f}", std::abs(number)));
  pattern.fraction_digit_count =
      std::clamp(significant_count - integer_digit_count, 0, pattern.fraction_digit_count);
  return NumberFormatter(pattern, fmt::format("{:.{}f}", number, pattern.fraction_digit_count))
      .format_number();
}

class NumberParser {
 public:
  NumberParser(const NumberPattern& pattern, std::string_view text) : pattern_(pattern), rest_(text) {}

  std::string parse_text() {
    for (const PatternItem& item : pattern_.items) {
      if (rest_.empty()) break;
      const std::string name = get_name(item);
      if (is_number_part(name)) {
        read_position(name == "9" || name == "0");
      } else if (name == "," || name == "G") {
        if (!pattern_.is_unpadded) consume_prefix(rest_, ",");
      } else if (name == "MI" || name == "PL" || name == "SG") {
        if (!accept_sign(name == "MI" ? "-" : name == "PL" ? "+" : "+-")) skip_symbols(1);
      } else if (name == "L" || (name == "TH" && !pattern_.has_point)) {
        skip_symbols(name == "L" ? 1 : 2);
      } else if (name.empty()) {
        rest_.remove_prefix(get_text_prefix(rest_, 1).size());
      }
    }
    const std::optional<Decimal> number = Decimal::parse_text(digits_);
    if (!number) throw_invalid_input(digits_, Type::kNumeric);
    if (!number->is_zero() && number->count_integer_digits() > pattern_.integer_digit_count)
      throw SqlException(sqlstate::kNumericValueOutOfRange,
                         "numeric field overflow: the number has more digits than its pattern");
    return (sign_ == '-' || sign_ == '<' ? -*number : *number).format_text();
  }

 private:
  bool accept_sign(std::string_view signs) {
    if (rest_.empty() || !contains_character(signs, rest_.front())) return false;
    sign_ = rest_.front();
    rest_.remove_prefix(1);
    return true;
  }

  void skip_symbols(int count) {
    for (; count > 0 && !rest_.empty() && !contains_character("0123456789.,+-", rest_.front()); --count)
      rest_.remove_prefix(get_text_prefix(rest_, 1).size());
  }

  void read_position(bool is_digit_position) {
    consume_prefix(rest_, " ");
    const auto has_digit = [&] { return digits_.find_first_not_of('.') != std::string::npos; };
    if (sign_ == 0 && is_digit_position && !has_digit()) accept_sign(pattern_.has_brackets ? "+-<" : "+-");
    if (rest_.empty()) return;
    const char character = rest_.front();
    rest_.remove_prefix(get_text_prefix(rest_, 1).size());
    const size_t point_index = digits_.find('.');
    const bool is_digit = absl::ascii_isdigit(character);
    if (is_digit && point_index != std::string::npos &&
        std::cmp_equal(digits_.size() - point_index - 1, pattern_.fraction_digit_count))
      return;
    const bool is_read =
        is_digit || (character == '.' && pattern_.has_point && point_index == std::string::npos);
    if (is_read) digits_ += character;
    if (sign_ != 0 || !has_digit()) return;
    if (pattern_.has_anchored_sign && is_read) accept_sign("+-");
    if (!is_read && (pattern_.has_minus || pattern_.has_plus) && contains_character("+-", character))
      sign_ = character;
  }

  const NumberPattern& pattern_;
  std::string_view rest_;
  std::string digits_;
  char sign_ = 0;
};

Value parse_argument(Arguments arguments) {
  const NumberPattern pattern(get_text_argument(arguments[1]));
  if (pattern.items.empty()) return {};
  if (pattern.is_scientific || pattern.is_roman || pattern.has_shift)
    throw SqlException(sqlstate::kFeatureNotSupported, "EEEE, RN and V are not supported in to_number");
  return NumberParser(pattern, get_text_argument(arguments[0])).parse_text();
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_format_numeric", 2, call_strict<format_argument<0>>},
    {"quorate_format_float4", 2, call_strict<format_argument<std::numeric_limits<float>::digits10>>},
    {"quorate_format_float8", 2, call_strict<format_argument<std::numeric_limits<double>::digits10>>},
    {"quorate_to_number", 2, call_strict<parse_argument>},
});

}  // namespace

std::span<const ScalarFunction> get_number_format_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
