#pragma once

// Splits the input of a date, a time or an interval into fields, as PostgreSQL does.
#include <optional>
#include <string>
#include <vector>

namespace quorate::sql {

enum class FieldKind {
  kNumber,  // 12 or 12.5
  kTime,    // 04:05:06.7
  kDate,    // 1999-01-08, 8-jan-99 or 1.8.1999; also a zone's name such as america/new_york
  kSigned,  // -08:00 or +1.5
  kWord,    // It may begin with a sign, as -infinity does.
};

struct DatetimeField {
  FieldKind kind;
  std::string text;  // In lower case.
};

// Returns nothing for too many fields, or for a character that no field can have. A word for which
// `is_keyword` holds ends before a digit or a plus sign, whereas any other continues as the name of a zone.
std::optional<std::vector<DatetimeField>> split_datetime_fields(std::string_view text,
                                                                bool (*is_keyword)(std::string_view));

// Consumes and returns the leading digits of `text`.
std::string_view consume_digits(std::string_view& text);
// Returns the value of `text` if it is empty or a decimal point with any digits, and otherwise nothing.
std::optional<double> parse_fraction(std::string_view text);

struct ClockFields {
  int64_t hours = 0;
  int64_t minutes = 0;
  int64_t microseconds = 0;  // With the seconds.
};

// Reads h:m, h:m:s[.f] or m:s.f, and with `prefers_minutes` m:s. Returns nothing for other text.
std::optional<ClockFields> parse_clock_fields(std::string_view text, bool prefers_minutes = false);

}  // namespace quorate::sql
