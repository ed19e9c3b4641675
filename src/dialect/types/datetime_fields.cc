#include "dialect/types/datetime_fields.h"

#include <cmath>

#include "dialect/syntax/ascii.h"
#include "dialect/types/datetime.h"

namespace quorate::sql {
namespace {

constexpr size_t kMaxFieldCount = 25;  // PostgreSQL's.

class FieldSplitter {
 public:
  FieldSplitter(std::string_view text, bool (*is_keyword)(std::string_view))
      : rest_(text), is_keyword_(is_keyword) {}

  std::optional<std::vector<DatetimeField>> split_text() {
    std::vector<DatetimeField> fields;
    while (!rest_.empty()) {
      const char first = rest_.front();
      if (absl::ascii_isspace(first) || (absl::ascii_ispunct(first) && !contains_character("+-.", first))) {
        rest_.remove_prefix(1);
        continue;
      }
      const std::optional<FieldKind> kind = read_field();
      if (!kind || fields.size() == kMaxFieldCount) return std::nullopt;
      fields.push_back({*kind, std::exchange(field_, {})});
    }
    return fields;
  }

 private:
  bool is_at(bool (*is_member)(unsigned char)) const { return !rest_.empty() && is_member(rest_.front()); }
  bool is_at_any(std::string_view characters) const {
    return !rest_.empty() && contains_character(characters, rest_.front());
  }

  void take_character() {
    field_ += absl::ascii_tolower(rest_.front());
    rest_.remove_prefix(1);
  }

  void take_while(bool (*is_member)(unsigned char), std::string_view others = "") {
    while (is_at(is_member) || is_at_any(others)) take_character();
  }

  std::optional<FieldKind> read_field() {
    if (is_at(absl::ascii_isdigit)) return read_numeric_field();
    if (is_at(absl::ascii_isalpha)) {
      take_while(absl::ascii_isalpha);
      if (!is_at_any("-/.") && (!(is_at(absl::ascii_isdigit) || is_at_any("+")) || is_keyword_(field_)))
        return FieldKind::kWord;
      take_while(absl::ascii_isalnum, "+-/_.:");
      return FieldKind::kDate;
    }
    if (!is_at_any("+-.")) return std::nullopt;
    take_character();
    if (field_ == ".") {
      take_while(absl::ascii_isdigit);
      return FieldKind::kNumber;
    }
    rest_ = strip_leading_whitespace(rest_);
    if (is_at(absl::ascii_isdigit)) {
      take_while(absl::ascii_isdigit, ":.-");
      return FieldKind::kSigned;
    }
    take_while(absl::ascii_isalpha);
    return field_.size() > 1 ? std::optional(FieldKind::kWord) : std::nullopt;
  }

  FieldKind read_numeric_field() {
    take_while(absl::ascii_isdigit);
    if (is_at_any(":")) {
      take_while(absl::ascii_isdigit, ":.");
      return FieldKind::kTime;
    }
    if (!is_at_any("-/.")) return FieldKind::kNumber;
    const std::string_view delimiter = rest_.substr(0, 1);
    take_character();
    if (!is_at(absl::ascii_isdigit)) {
      take_while(absl::ascii_isalnum, delimiter);
      return FieldKind::kDate;
    }
    take_while(absl::ascii_isdigit);
    if (delimiter == "." && !is_at_any(delimiter)) return FieldKind::kNumber;
    if (is_at_any(delimiter)) take_while(absl::ascii_isdigit, delimiter);
    return FieldKind::kDate;
  }

  std::string_view rest_;
  bool (*is_keyword_)(std::string_view);
  std::string field_;
};

}  // namespace

std::optional<std::vector<DatetimeField>> split_datetime_fields(std::string_view text,
                                                                bool (*is_keyword)(std::string_view)) {
  return FieldSplitter(text, is_keyword).split_text();
}

std::string_view consume_digits(std::string_view& text) {
  const std::string_view digits(text.begin(), std::ranges::find_if_not(text, absl::ascii_isdigit));
  text.remove_prefix(digits.size());
  return digits;
}

std::optional<double> parse_fraction(std::string_view text) {
  double fraction = 0;
  if (text.empty()) return fraction;
  if (!consume_prefix(text, ".") || !std::ranges::all_of(text, absl::ascii_isdigit)) return std::nullopt;
  parse_number(std::string("0.").append(text), fraction);
  return fraction;
}

std::optional<ClockFields> parse_clock_fields(std::string_view text, bool prefers_minutes) {
  std::array<int64_t, 3> numbers{};
  size_t number_count = 0;
  do {
    const std::string_view digits = consume_digits(text);
    // A number that is too large for any field must fail the caller's range check.
    if (!digits.empty() && !parse_number(digits, numbers[number_count])) numbers[number_count] = INT64_MAX;
  } while (++number_count < numbers.size() && consume_prefix(text, ":"));
  const std::optional<double> fraction = parse_fraction(text);
  if (!fraction || number_count < 2) return std::nullopt;
  if (number_count == 2 && (prefers_minutes || !text.empty())) numbers = {0, numbers[0], numbers[1]};
  return ClockFields{numbers[0], numbers[1],
                     std::min<int64_t>(numbers[2], INT32_MAX) * kMicrosecondsPerSecond +
                         std::llrint(*fraction * kMicrosecondsPerSecond)};
}

}  // namespace quorate::sql
