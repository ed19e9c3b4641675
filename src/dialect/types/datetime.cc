#include "dialect/types/datetime.h"

#include <absl/strings/str_split.h>
#include <absl/time/civil_time.h>
#include <fmt/compile.h>

#include <array>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/decimal.h"

namespace quorate::sql {
namespace {

constexpr absl::CivilSecond kEpoch(1970, 1, 1, 0, 0, 0);
constexpr int64_t kMinTimeUs = (absl::CivilSecond(1, 1, 1, 0, 0, 0) - kEpoch) * kMicrosecondsPerSecond;
constexpr int64_t kEndTimeUs = (absl::CivilSecond(10000, 1, 1, 0, 0, 0) - kEpoch) * kMicrosecondsPerSecond;
constexpr int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
constexpr int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;

// A unit has a fixed duration or a number of months.
struct TimeUnit {
  std::string_view name;
  int64_t duration_us;
  int64_t month_count;
};

constexpr auto kTimeUnits = std::to_array<TimeUnit>({{"microsecond", 1, 0},
                                                     {"millisecond", 1000, 0},
                                                     {"second", kMicrosecondsPerSecond, 0},
                                                     {"sec", kMicrosecondsPerSecond, 0},
                                                     {"minute", kMicrosecondsPerMinute, 0},
                                                     {"min", kMicrosecondsPerMinute, 0},
                                                     {"hour", kMicrosecondsPerHour, 0},
                                                     {"day", kMicrosecondsPerDay, 0},
                                                     {"week", 7 * kMicrosecondsPerDay, 0},
                                                     {"month", 0, 1},
                                                     {"mon", 0, 1},
                                                     {"quarter", 0, 3},
                                                     {"year", 0, 12}});

[[noreturn]] void throw_out_of_range() {
  throw SqlException(sqlstate::kDatetimeFieldOverflow, "date or timestamp is outside the years 1 to 9999");
}

[[noreturn]] void throw_unknown_unit(std::string_view name) {
  throw SqlException(sqlstate::kFeatureNotSupported,
                     fmt::format("time unit {} is not supported", quote_for_message(name)));
}

const TimeUnit& get_time_unit(std::string_view name) {
  std::string singular = to_lower(name);
  if (singular.ends_with('s')) singular.pop_back();
  const auto* unit = std::ranges::find(kTimeUnits, singular, &TimeUnit::name);
  if (unit == kTimeUnits.end()) throw_unknown_unit(name);
  return *unit;
}

// The time since the last multiple of `unit_us`, counted from Monday, 1 January of the year 1.
int64_t get_remainder(int64_t time_us, int64_t unit_us) {
  return (time_us - kMinTimeUs) % unit_us;
}

absl::CivilSecond get_civil_time(int64_t time_us) {
  return kEpoch + (time_us - get_remainder(time_us, kMicrosecondsPerSecond)) / kMicrosecondsPerSecond;
}

int64_t get_time_us(absl::CivilSecond civil_time) {
  return add_time_units(0, civil_time - kEpoch, kMicrosecondsPerSecond);
}

int64_t add_months(int64_t time_us, int64_t month_count) {
  const absl::CivilSecond start = get_civil_time(time_us);
  const absl::CivilMonth month = absl::CivilMonth(start) + month_count;
  const absl::CivilDay day =
      std::min(absl::CivilDay(month) + (start.day() - 1), absl::CivilDay(month + 1) - 1);
  return get_time_us(day) + get_remainder(time_us, kMicrosecondsPerDay);
}

class DatetimeParser {
 public:
  DatetimeParser(std::string_view text, Type type)
      : text_(text), rest_(strip_whitespace(text)), type_(type) {}

  int64_t parse_text() {
    const int64_t date_us = read_date();
    const bool has_separator = accept_text("T") || accept_text("t");
    skip_spaces();
    const int64_t time_of_day_us = has_separator || is_at_digit() ? read_time_of_day() : 0;
    skip_spaces();
    const int64_t offset_us = read_offset();
    if (!rest_.empty()) throw_syntax_error();
    if (type_ == Type::kDate) return date_us;
    return add_time_units(date_us, time_of_day_us - (type_ == Type::kTimestampTz ? offset_us : 0), 1);
  }

  int64_t parse_time() {
    if (rest_.find_first_of("-/") == 4 && rest_.find(':') > 4 && rest_.size() > 9) {
      read_date();
      if (!accept_text("T")) skip_spaces();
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
    if (!accept_text(separator)) throw_syntax_error();
    const int month = read_number(1, 2, 12);
    if (!accept_text(separator)) throw_syntax_error();
    const int day = read_number(1, 2, 31);
    if (is_at_digit()) throw_syntax_error();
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
    int64_t tenths_of_us = 0;
    for (int64_t weight = kMicrosecondsPerSecond; is_at_digit(); weight /= 10) {
      tenths_of_us += weight * read_number(1, 1, 9);
    }
    return (tenths_of_us + 5) / 10;
  }

  int64_t read_offset() {
    if (accept_text("Z") || accept_text("z") || accept_text("UTC") || accept_text("GMT")) return 0;
    const bool is_negative = accept_text("-");
    if (!is_negative && !accept_text("+")) return 0;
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

int64_t parse_datetime(std::string_view text, Type type) {
  return DatetimeParser(text, type).parse_text();
}

std::string format_datetime(int64_t time_us, Type type) {
  const absl::CivilSecond time = get_civil_time(time_us);
  std::string text = fmt::format(FMT_COMPILE("{:04}-{:02}-{:02}"), time.year(), time.month(), time.day());
  if (type == Type::kDate) return text;
  fmt::format_to(std::back_inserter(text), FMT_COMPILE(" {:02}:{:02}:{:02}.{:06}"), time.hour(),
                 time.minute(), time.second(), get_remainder(time_us, kMicrosecondsPerSecond));
  while (text.back() == '0') text.pop_back();
  if (text.back() == '.') text.pop_back();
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
    throw_out_of_range();
  }
  return result;
}

int64_t round_time(int64_t time_us, int digit_count) {
  int64_t unit_us = 1;
  for (; digit_count < 6; ++digit_count) unit_us *= 10;
  return add_time_units(time_us, unit_us / 2 - get_remainder(time_us + unit_us / 2, unit_us), 1);
}

int64_t add_interval(int64_t time_us, std::string_view interval, int64_t factor) {
  const std::vector<std::string> words = absl::StrSplit(std::string(interval), ' ', absl::SkipEmpty());
  Decimal month_count;
  Decimal duration_us;
  for (size_t index = 0; index == 0 || index < words.size(); index += 2) {
    const std::optional<Decimal> count =
        index + 1 < words.size() ? Decimal::parse_text(words[index]) : std::nullopt;
    if (!count) {
      throw SqlException(
          Error{.sqlstate = sqlstate::kInvalidDatetimeFormat,
                .message = "invalid input syntax for type interval: " + quote_for_message(interval),
                .hint = "Use numbers and units, such as '1 month 2 days'."});
    }
    const TimeUnit& unit = get_time_unit(words[index + 1]);
    month_count = month_count + *count * Decimal(unit.month_count);
    duration_us = duration_us + *count * Decimal(unit.duration_us);
  }
  if (!(month_count % Decimal(1)).is_zero()) {
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "an interval with a fraction of a month is not supported");
  }
  const std::optional<int64_t> total_month_count = (month_count * Decimal(factor)).get_integer();
  const std::optional<int64_t> total_us = duration_us.round_to_scale(0).get_integer();
  if (!total_us || !total_month_count || !std::in_range<int32_t>(*total_month_count)) throw_out_of_range();
  return add_time_units(add_months(time_us, *total_month_count), factor, *total_us);
}

int64_t truncate_time(int64_t time_us, std::string_view unit_name) {
  const TimeUnit& unit = get_time_unit(unit_name);
  if (unit.month_count == 0) return time_us - get_remainder(time_us, unit.duration_us);
  const absl::CivilMonth month(get_civil_time(time_us));
  return get_time_us(month - (month.month() - 1) % unit.month_count);
}

double extract_time_field(int64_t time_us, std::string_view field) {
  const std::string name = to_lower(field);
  const absl::CivilSecond time = get_civil_time(time_us);
  const int iso_weekday = static_cast<int>(absl::GetWeekday(time)) + 1;
  const int quarter = (time.month() + 2) / 3;
  if (name == "epoch") return static_cast<double>(time_us) / kMicrosecondsPerSecond;
  if (name == "year") return static_cast<double>(time.year());
  if (name == "quarter") return quarter;
  if (name == "month") return time.month();
  if (name == "day") return time.day();
  if (name == "hour") return time.hour();
  if (name == "minute") return time.minute();
  if (name == "second") {
    return static_cast<double>(get_remainder(time_us, kMicrosecondsPerMinute)) / kMicrosecondsPerSecond;
  }
  if (name == "dow") return iso_weekday % 7;
  if (name == "isodow") return iso_weekday;
  if (name == "doy") return absl::GetYearDay(time);
  throw_unknown_unit(field);
}

}  // namespace quorate::sql
