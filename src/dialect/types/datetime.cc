#include "dialect/types/datetime.h"

#include <fmt/compile.h>

#include <cmath>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/types.h"

namespace quorate::sql {
namespace {

constexpr absl::CivilSecond kEpoch(1970, 1, 1, 0, 0, 0);
constexpr int64_t kMinTimeUs = (absl::CivilSecond(1, 1, 1, 0, 0, 0) - kEpoch) * kMicrosecondsPerSecond;
constexpr int64_t kEndTimeUs = (absl::CivilSecond(10000, 1, 1, 0, 0, 0) - kEpoch) * kMicrosecondsPerSecond;

int64_t get_whole_seconds(int64_t time_us) {
  return (time_us - get_time_remainder(time_us, kMicrosecondsPerSecond)) / kMicrosecondsPerSecond;
}

class DatetimeParser {
 public:
  DatetimeParser(std::string_view text, Type type)
      : text_(text), rest_(strip_whitespace(text)), type_(type) {}

  int64_t parse_text(TimeZone zone) {
    const int64_t date_us = read_date();
    const bool has_separator = accept_text("T") || accept_text("t");
    skip_spaces();
    const int64_t time_of_day_us = has_separator || is_at_digit() ? read_time_of_day() : 0;
    skip_spaces();
    const std::optional<int64_t> offset_us = read_offset();
    if (!rest_.empty()) throw_syntax_error();
    if (type_ == Type::kDate) return date_us;
    if (type_ == Type::kTimestamp) return add_time_units(date_us, time_of_day_us, 1);
    if (offset_us) return add_time_units(date_us, time_of_day_us - *offset_us, 1);
    return convert_to_utc(date_us + time_of_day_us, zone);
  }

  int64_t parse_time() {
    if (rest_.find_first_of("-/") == 4 && rest_.find(':') > 4 && rest_.size() > 9) {
      read_date();
      if (accept_text("T")) throw_syntax_error();
      skip_spaces();
    }
    const int64_t time_us = read_time_of_day();
    skip_spaces();
    read_offset();
    if (!rest_.empty()) throw_syntax_error();
    return time_us;
  }

 private:
  bool accept_text(std::string_view prefix) { return consume_prefix(rest_, prefix); }
  bool is_at_digit() const { return !rest_.empty() && absl::ascii_isdigit(rest_.front()); }
  void skip_spaces() { rest_ = strip_leading_whitespace(rest_); }

  int read_number(int min_digit_count, int max_digit_count, int max_value) {
    int number = 0;
    int digit_count = 0;
    for (; digit_count < max_digit_count && is_at_digit(); ++digit_count) {
      number = number * 10 + (rest_.front() - '0');
      rest_.remove_prefix(1);
    }
    if (digit_count < min_digit_count) throw_syntax_error();
    if (number > max_value) throw_field_overflow();
    return number;
  }

  int64_t read_date() {
    const int year = read_number(4, 4, 9999);
    const std::string_view separator = rest_.starts_with('/') ? "/" : "-";
    const bool is_compact = !accept_text(separator);
    const int month = read_number(is_compact ? 2 : 1, 2, 12);
    if (!is_compact && !accept_text(separator)) throw_syntax_error();
    const int day = read_number(is_compact ? 2 : 1, 2, 31);
    if (is_at_digit() || rest_.starts_with(separator)) throw_syntax_error();
    const absl::CivilDay date(year, month, day);
    if (date.month() != month || date.day() != day) throw_field_overflow();
    return get_time_us(date);
  }

  int64_t read_time_of_day() {
    int64_t time_us = read_number(1, 2, 24) * kMicrosecondsPerHour;
    const bool is_compact = !accept_text(":");
    if (is_compact && type_ != Type::kTime) throw_syntax_error();
    time_us += read_number(2, 2, 59) * kMicrosecondsPerMinute;
    if (is_compact ? is_at_digit() : accept_text(":")) {
      time_us += read_number(2, 2, 60) * kMicrosecondsPerSecond;
      if (accept_text(".")) time_us += read_fraction();
    }
    if (time_us > kMicrosecondsPerDay) throw_field_overflow();
    return time_us;
  }

  int64_t read_fraction() {
    const std::string_view digits = rest_.substr(0, rest_.find_first_not_of("0123456789"));
    rest_.remove_prefix(digits.size());
    // PostgreSQL rounds the nearest double, which decides the ties.
    double fraction = 0;
    parse_number(std::string("0.").append(digits), fraction);
    return std::llrint(fraction * kMicrosecondsPerSecond);
  }

  std::optional<int64_t> read_offset() {
    if (accept_text("Z") || accept_text("z") || accept_text("UTC") || accept_text("GMT")) return 0;
    const bool is_negative = accept_text("-");
    if (!is_negative && !accept_text("+")) return std::nullopt;
    int64_t offset_us = read_number(1, 2, 15) * kMicrosecondsPerHour;
    if (accept_text(":") || is_at_digit()) offset_us += read_number(2, 2, 59) * kMicrosecondsPerMinute;
    if (accept_text(":")) offset_us += read_number(2, 2, 59) * kMicrosecondsPerSecond;
    return is_negative ? -offset_us : offset_us;
  }

  [[noreturn]] void throw_syntax_error() const {
    throw SqlException(Error{.sqlstate = sqlstate::kInvalidDatetimeFormat,
                             .message = fmt::format("invalid input syntax for type {}: {}",
                                                    format_type_name({type_}), quote_for_message(text_)),
                             .hint = type_ == Type::kTime
                                         ? "Use the 24-hour clock, such as 23:30 or 23:30:00.25."
                                         : "Use ISO 8601, such as 2026-04-15 or 2026-04-15 23:30:00-04:00."});
  }

  [[noreturn]] void throw_field_overflow() const {
    throw SqlException(sqlstate::kDatetimeFieldOverflow,
                       "date/time field value out of range: " + quote_for_message(text_));
  }

  std::string_view text_;
  std::string_view rest_;
  Type type_;
};

}  // namespace

int64_t parse_datetime(std::string_view text, Type type, TimeZone zone) {
  return DatetimeParser(text, type).parse_text(zone);
}

std::string format_datetime(int64_t time_us, Type type) {
  const absl::CivilSecond time = get_civil_time(time_us);
  std::string text = fmt::format(FMT_COMPILE("{:04}-{:02}-{:02}"), time.year(), time.month(), time.day());
  if (type == Type::kDate) return text;
  fmt::format_to(std::back_inserter(text), FMT_COMPILE(" {:02}:{:02}:{:02}.{:06}"), time.hour(),
                 time.minute(), time.second(), get_time_remainder(time_us, kMicrosecondsPerSecond));
  while (text.back() == '0') text.pop_back();
  if (text.back() == '.') text.pop_back();
  return text;
}

std::string format_local_timestamp(int64_t time_us, TimeZone zone) {
  const int32_t offset_s = zone.get_offset_at_utc(get_whole_seconds(time_us));
  std::string text =
      format_timestamp(time_us + offset_s * kMicrosecondsPerSecond) + format_utc_offset(offset_s);
  if (text.starts_with("0000")) text.append(" BC")[3] = '1';
  return text;
}

int64_t parse_time_of_day(std::string_view text) {
  return DatetimeParser(text, Type::kTime).parse_time();
}

std::string format_time_of_day(int64_t time_us) {
  if (time_us < 0 || time_us > kMicrosecondsPerDay)
    throw SqlException(sqlstate::kDatetimeFieldOverflow, "time is outside 00:00:00 to 24:00:00");
  if (time_us == kMicrosecondsPerDay) return "24:00:00";
  return std::string(split_once(format_timestamp(time_us), ' ').second);
}

std::string format_timestamp(int64_t unix_time_us) {
  return format_datetime(unix_time_us, Type::kTimestamp);
}

int64_t add_time_units(int64_t time_us, int64_t count, int64_t unit_us) {
  int64_t result = 0;
  if (__builtin_mul_overflow(count, unit_us, &result) || __builtin_add_overflow(result, time_us, &result) ||
      result < kMinTimeUs || result >= kEndTimeUs) {
    throw SqlException(sqlstate::kDatetimeFieldOverflow, "date or timestamp is outside the years 1 to 9999");
  }
  return result;
}

int64_t round_time(int64_t time_us, int digit_count, int64_t origin_us) {
  int64_t unit_us = 1;
  for (; digit_count < 6; ++digit_count) unit_us *= 10;
  const int64_t half_us = (time_us < origin_us ? -unit_us : unit_us) / 2;
  return add_time_units(origin_us, (time_us - origin_us + half_us) / unit_us, unit_us);
}

int64_t convert_to_local(int64_t time_us, TimeZone zone) {
  return time_us + zone.get_offset_at_utc(get_whole_seconds(time_us)) * kMicrosecondsPerSecond;
}

int64_t convert_to_utc(int64_t local_us, TimeZone zone) {
  return add_time_units(local_us, -zone.get_offset_at_local(get_whole_seconds(local_us)),
                        kMicrosecondsPerSecond);
}

std::string format_instant_key(int64_t local_us, TimeZone zone) {
  std::string key = format_timestamp(local_us - zone.get_offset_at_local(get_whole_seconds(local_us)) *
                                                    kMicrosecondsPerSecond);
  return key.starts_with("10000-01") ? key.replace(0, 8, "9999-13") : key;
}

int64_t get_time_remainder(int64_t time_us, int64_t unit_us) {
  const int64_t remainder = (time_us - kMinTimeUs) % unit_us;
  return remainder < 0 ? remainder + unit_us : remainder;  // A local time may precede the year 1.
}

absl::CivilSecond get_civil_time(int64_t time_us) {
  return kEpoch + get_whole_seconds(time_us);
}

int64_t get_time_us(absl::CivilSecond civil_time) {
  return add_time_units(0, civil_time - kEpoch, kMicrosecondsPerSecond);
}

}  // namespace quorate::sql
