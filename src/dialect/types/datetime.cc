#include "dialect/types/datetime.h"

#include <fmt/format.h>

#include <chrono>
#include <cmath>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/datetime_input.h"
#include "dialect/types/types.h"

namespace quorate::sql {
namespace {

constexpr absl::CivilSecond kEpoch(1970, 1, 1, 0, 0, 0);
constexpr int64_t kMinTimeUs = (absl::CivilSecond(1, 1, 1, 0, 0, 0) - kEpoch) * kMicrosecondsPerSecond;
constexpr int64_t kEndTimeUs = (absl::CivilSecond(10000, 1, 1, 0, 0, 0) - kEpoch) * kMicrosecondsPerSecond;

int64_t get_whole_seconds(int64_t time_us) {
  return (time_us - get_time_remainder(time_us, kMicrosecondsPerSecond)) / kMicrosecondsPerSecond;
}

// absl::CivilSecond would take several times as long.
std::chrono::year_month_day get_date(int64_t time_us) {
  return std::chrono::floor<std::chrono::days>(std::chrono::sys_time<std::chrono::microseconds>(
      std::chrono::microseconds(require_finite_time(time_us))));
}

// Converts the time `local_us`, which has the offset `offset_us`, to UTC.
int64_t subtract_offset(int64_t local_us, int64_t offset_us) {
  return offset_us < 0 && local_us < kEndTimeUs ? check_instant(local_us - offset_us)
                                                : add_time_units(local_us, -offset_us, 1);
}

// Reads the stored forms and the common forms of ISO 8601 without allocating. Gives nothing for any other
// text, be it valid or not.
class IsoParser {
 public:
  explicit IsoParser(std::string_view text) : rest_(text) {}

  std::optional<int64_t> parse_timestamp(Type type, TimeZone zone) {
    const int year = read_number("", 4, 9999);
    const int month = read_number("-", 2, 13);
    const int day = read_number("-", 2, 31);
    const int64_t time_of_day_us =
        consume_prefix(rest_, " ") || consume_prefix(rest_, "T") ? read_time_of_day() : 0;
    const std::optional<int64_t> offset_us = read_offset();
    const auto date = std::chrono::year(year) / month / day;
    if (is_valid_ && rest_.empty() && year == 9999 && month == 13 && day == 1 && type == Type::kTimestampTz &&
        !offset_us && zone.is_utc())
      return kEndTimeUs + time_of_day_us;
    if (!is_valid_ || !rest_.empty() || year == 0 || !date.ok()) return std::nullopt;
    const int64_t date_us = std::chrono::sys_days(date).time_since_epoch().count() * kMicrosecondsPerDay;
    if (type == Type::kDate) return date_us;
    if (type == Type::kTimestamp) return add_time_units(date_us, time_of_day_us, 1);
    return offset_us ? subtract_offset(date_us + time_of_day_us, *offset_us)
                     : convert_to_utc(date_us + time_of_day_us, zone);
  }

  std::optional<int64_t> parse_time() {
    const int64_t time_us = read_time_of_day();
    return is_valid_ && rest_.empty() ? std::optional(time_us) : std::nullopt;
  }

 private:
  [[gnu::always_inline]] int read_number(std::string_view prefix, size_t digit_count, int max_value) {
    is_valid_ = is_valid_ && consume_prefix(rest_, prefix) && rest_.size() >= digit_count;
    if (!is_valid_) return 0;
    int number = 0;
    for (size_t index = 0; index < digit_count; ++index) {
      is_valid_ &= absl::ascii_isdigit(rest_[index]);
      number = number * 10 + (rest_[index] - '0');
    }
    rest_.remove_prefix(digit_count);
    is_valid_ &= number <= max_value;
    return number;
  }

  int64_t read_time_of_day() {
    int64_t time_us = read_number("", 2, 23) * kMicrosecondsPerHour;
    time_us += read_number(":", 2, 59) * kMicrosecondsPerMinute;
    time_us += read_number(":", 2, 59) * kMicrosecondsPerSecond;
    if (!consume_prefix(rest_, ".")) return time_us;
    for (int64_t unit_us = kMicrosecondsPerSecond / 10;
         unit_us > 0 && is_valid_ && !rest_.empty() && absl::ascii_isdigit(rest_.front()); unit_us /= 10)
      time_us += read_number("", 1, 9) * unit_us;
    return time_us;
  }

  std::optional<int64_t> read_offset() {
    if (consume_prefix(rest_, "Z")) return 0;
    const bool is_negative = consume_prefix(rest_, "-");
    if (!is_negative && !consume_prefix(rest_, "+")) return std::nullopt;
    int64_t offset_us = read_number("", 2, 15) * kMicrosecondsPerHour;
    if (!rest_.empty()) offset_us += read_number(":", 2, 59) * kMicrosecondsPerMinute;
    return is_negative ? -offset_us : offset_us;
  }

  std::string_view rest_;
  bool is_valid_ = true;
};

}  // namespace

int64_t parse_datetime(std::string_view text, Type type, TimeZone zone) {
  const std::optional<int64_t> time_us = IsoParser(text).parse_timestamp(type, zone);
  return time_us ? *time_us : decode_datetime(text, type, zone);
}

int64_t check_instant(int64_t time_us) {
  return time_us >= kEndTimeUs && time_us < kEndTimeUs + kMicrosecondsPerDay ? time_us
                                                                             : add_time_units(0, time_us, 1);
}

int64_t require_finite_time(int64_t time_us) {
  if (is_infinite_time(time_us))
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "this operation is not supported for an infinite date or timestamp");
  return time_us;
}

std::string format_datetime(int64_t time_us, Type type) {
  if (is_infinite_time(time_us)) return time_us < 0 ? "-infinity" : "infinity";
  const std::chrono::year_month_day date = get_date(time_us);
  const int64_t time_of_day_us = get_time_remainder(time_us, kMicrosecondsPerDay);
  std::array text = std::to_array("0000-00-00 00:00:00.000000");
  const auto write_digits = [&](size_t end_offset, size_t digit_count, uint32_t number) {
    for (; digit_count > 0; --digit_count, number /= 10)
      text[--end_offset] = static_cast<char>('0' + number % 10);
  };
  const bool is_past_last_year = time_us >= kEndTimeUs;
  write_digits(4, 4, static_cast<int>(date.year()) - (is_past_last_year ? 1 : 0));
  write_digits(7, 2, static_cast<unsigned>(date.month()) + (is_past_last_year ? 12 : 0));
  write_digits(10, 2, static_cast<unsigned>(date.day()));
  if (type == Type::kDate) return {text.data(), 10};
  const auto second_count = static_cast<uint32_t>(time_of_day_us / kMicrosecondsPerSecond);
  write_digits(13, 2, second_count / 3600);
  write_digits(16, 2, second_count / 60 % 60);
  write_digits(19, 2, second_count % 60);
  if (time_of_day_us % kMicrosecondsPerSecond == 0) return {text.data(), 19};
  write_digits(26, 6, time_of_day_us % kMicrosecondsPerSecond);
  return {text.data(), std::string_view(text.data()).find_last_not_of('0') + 1};
}

std::string format_local_timestamp(int64_t time_us, TimeZone zone) {
  if (is_infinite_time(time_us)) return format_timestamp(time_us);
  const int32_t offset_s = zone.get_offset_at_utc(get_whole_seconds(time_us));
  std::string text =
      format_timestamp(time_us + offset_s * kMicrosecondsPerSecond) + format_utc_offset(offset_s);
  if (text.starts_with(kYear10000Prefix)) text.replace(0, kYear10000Prefix.size(), "10000-01");
  if (text.starts_with("0000")) text.append(" BC")[3] = '1';
  return text;
}

int64_t parse_time_of_day(std::string_view text) {
  const std::optional<int64_t> time_us = IsoParser(text).parse_time();
  return time_us ? *time_us : decode_datetime(text, Type::kTime, {});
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
  if (is_infinite_time(time_us)) return time_us;
  int64_t result = 0;
  if (__builtin_mul_overflow(count, unit_us, &result) || __builtin_add_overflow(result, time_us, &result) ||
      result < kMinTimeUs || result >= kEndTimeUs) {
    throw SqlException(sqlstate::kDatetimeFieldOverflow, "date or timestamp is outside the years 1 to 9999");
  }
  return result;
}

int64_t round_time(int64_t time_us, int digit_count, int64_t origin_us) {
  if (is_infinite_time(time_us)) return time_us;
  int64_t unit_us = 1;
  for (; digit_count < 6; ++digit_count) unit_us *= 10;
  const int64_t half_us = (time_us < origin_us ? -unit_us : unit_us) / 2;
  return add_time_units(origin_us, (time_us - origin_us + half_us) / unit_us, unit_us);
}

int64_t convert_to_local(int64_t time_us, TimeZone zone) {
  if (is_infinite_time(time_us) || zone.is_utc()) return time_us;
  return time_us + zone.get_offset_at_utc(get_whole_seconds(time_us)) * kMicrosecondsPerSecond;
}

int64_t convert_to_utc(int64_t local_us, TimeZone zone) {
  if (is_infinite_time(local_us)) return local_us;
  return subtract_offset(local_us,
                         zone.get_offset_at_local(get_whole_seconds(local_us)) * kMicrosecondsPerSecond);
}

std::string format_instant_key(int64_t local_us, TimeZone zone) {
  if (is_infinite_time(local_us)) return format_timestamp(local_us);
  return format_timestamp(local_us -
                          zone.get_offset_at_local(get_whole_seconds(local_us)) * kMicrosecondsPerSecond);
}

int64_t get_time_remainder(int64_t time_us, int64_t unit_us) {
  const int64_t remainder = (require_finite_time(time_us) - kMinTimeUs) % unit_us;
  return remainder < 0 ? remainder + unit_us : remainder;  // A local time may precede the year 1.
}

absl::CivilSecond get_civil_time(int64_t time_us) {
  const std::chrono::year_month_day date = get_date(time_us);
  const int64_t second_count = get_time_remainder(time_us, kMicrosecondsPerDay) / kMicrosecondsPerSecond;
  return absl::CivilSecond(static_cast<int>(date.year()), static_cast<unsigned>(date.month()),
                           static_cast<unsigned>(date.day()), second_count / 3600, second_count / 60 % 60,
                           second_count % 60);
}

int64_t get_time_us(absl::CivilSecond civil_time) {
  return add_time_units(0, civil_time - kEpoch, kMicrosecondsPerSecond);
}

}  // namespace quorate::sql
