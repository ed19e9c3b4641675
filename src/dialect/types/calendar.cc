#include "dialect/types/calendar.h"

#include <absl/time/civil_time.h>
#include <fmt/format.h>

#include "dialect/types/datetime.h"
#include "dialect/types/decimal.h"

namespace quorate::sql {
namespace {

using enum TimeUnit;

int64_t add_months(int64_t time_us, int64_t month_count) {
  const absl::CivilSecond start = get_civil_time(time_us);
  const absl::CivilMonth month = absl::CivilMonth(start) + month_count;
  const absl::CivilDay day =
      std::min(absl::CivilDay(month) + (start.day() - 1), absl::CivilDay(month + 1) - 1);
  return get_time_us(day) + get_time_remainder(time_us, kMicrosecondsPerDay);
}

std::string format_scaled(int64_t count, int scale) {
  return Decimal(count).shift_point(-scale).format_text();
}

// The fields up to kHour of a time of day or of an interval's duration.
std::string extract_clock_field(int64_t duration_us, TimeUnit unit) {
  if (unit <= kSecond) return format_scaled(duration_us % kMicrosecondsPerMinute, 3 * static_cast<int>(unit));
  return std::to_string(unit == kMinute ? duration_us / kMicrosecondsPerMinute % 60
                                        : duration_us / kMicrosecondsPerHour);
}

int64_t extract_date_field(int64_t local_us, TimeUnit unit) {
  const absl::CivilSecond time = get_civil_time(local_us);
  // The year before 1 is -1.
  const auto skip_year_zero = [](int64_t year) { return year > 0 ? year : year - 1; };
  switch (unit) {
    case kDay:
      return time.day();
    case kWeek:
      return get_iso_week_date(local_us).week;
    case kMonth:
      return time.month();
    case kQuarter:
      return (time.month() + 2) / 3;
    case kYear:
      return skip_year_zero(time.year());
    case kDecade:
      return time.year() / 10;
    case kCentury:
      return skip_year_zero((time.year() + 99) / 100);
    case kMillennium:
      return skip_year_zero((time.year() + 999) / 1000);
    case kDayOfWeek:
      return get_iso_week_date(local_us).weekday % 7;
    case kIsoDayOfWeek:
      return get_iso_week_date(local_us).weekday;
    case kDayOfYear:
      return absl::GetYearDay(time);
    case kIsoYear:
      return skip_year_zero(get_iso_week_date(local_us).year);
    default:
      return kUnixEpochJulianDay + (absl::CivilDay(time) - absl::CivilDay());
  }
}

}  // namespace

int64_t add_interval(int64_t time_us, const Interval& interval, TimeZone zone) {
  if (is_infinite_time(time_us)) return time_us;
  if (interval.month_count != 0)
    time_us = convert_to_utc(add_months(convert_to_local(time_us, zone), interval.month_count), zone);
  if (interval.day_count != 0)
    time_us = convert_to_utc(
        add_time_units(convert_to_local(time_us, zone), interval.day_count, kMicrosecondsPerDay), zone);
  return interval.duration_us == 0 ? time_us : add_time_units(time_us, interval.duration_us, 1);
}

Interval compute_age(int64_t time_us, int64_t origin_us, TimeZone zone) {
  if (time_us < origin_us) return -compute_age(origin_us, time_us, zone);
  const int64_t local_us = convert_to_local(time_us, zone);
  const int64_t local_origin_us = convert_to_local(origin_us, zone);
  const absl::CivilDay day(get_civil_time(local_us));
  const absl::CivilDay origin(get_civil_time(local_origin_us));
  int64_t month_count = absl::CivilMonth(day) - absl::CivilMonth(origin);
  int64_t day_count = day.day() - origin.day();
  int64_t duration_us = get_time_remainder(local_us, kMicrosecondsPerDay) -
                        get_time_remainder(local_origin_us, kMicrosecondsPerDay);
  if (duration_us < 0) {
    duration_us += kMicrosecondsPerDay;
    --day_count;
  }
  // A borrowed month has the length of the origin's.
  for (; day_count < 0; --month_count) day_count += (absl::CivilDay(absl::CivilMonth(origin) + 1) - 1).day();
  return Interval::make_checked(month_count, day_count, duration_us);
}

int64_t truncate_time(int64_t time_us, std::string_view unit_name, TimeZone zone) {
  const TimeUnit unit = get_time_unit(unit_name);
  if (unit > kMillennium) refuse_time_unit(unit_name, Type::kTimestamp);
  if (is_infinite_time(time_us)) return time_us;
  const int64_t local_us = convert_to_local(time_us, zone);
  // A unit shorter than a day keeps the offset, which distinguishes the two instances of a repeated hour.
  if (unit < kDay)
    return add_time_units(time_us, -get_time_remainder(local_us, get_unit_microseconds(unit)), 1);
  if (unit < kMonth)
    return convert_to_utc(local_us - get_time_remainder(local_us, get_unit_microseconds(unit)), zone);
  const absl::CivilMonth month(get_civil_time(local_us));
  // Centuries and millennia begin with the year 1.
  const absl::CivilMonth origin(unit > kDecade ? 1 : 0, 1);
  return convert_to_utc(get_time_us(month - (month - origin) % get_unit_months(unit)), zone);
}

std::string extract_field(int64_t time_us, std::string_view field, Type type, TimeZone zone) {
  const TimeUnit unit = get_time_unit(field);
  require_finite_time(time_us);
  if (unit == kEpoch)
    return type == Type::kDate ? std::to_string(time_us / kMicrosecondsPerSecond) : format_scaled(time_us, 6);
  if ((unit <= kHour ? type == Type::kDate : type == Type::kTime) ||
      (unit >= kZoneOffset && type != Type::kTimestampTz))
    refuse_time_unit(field, type);
  if (type == Type::kTime) return extract_clock_field(time_us, unit);
  const int64_t local_us = convert_to_local(time_us, zone);
  const int64_t time_of_day_us = get_time_remainder(local_us, kMicrosecondsPerDay);
  if (unit <= kHour) return extract_clock_field(time_of_day_us, unit);
  if (unit == kZoneOffset) return std::to_string((local_us - time_us) / kMicrosecondsPerSecond);
  if (unit > kZoneOffset) return extract_clock_field(local_us - time_us, unit == kZoneHour ? kHour : kMinute);
  const int64_t value = extract_date_field(local_us, unit);
  if (unit != kJulianDay || type == Type::kDate) return std::to_string(value);
  return (Decimal(value) + Decimal(time_of_day_us) / Decimal(kMicrosecondsPerDay)).format_text();
}

std::string extract_field(const Interval& interval, std::string_view field) {
  const TimeUnit unit = get_time_unit(field);
  if (unit <= kHour) return extract_clock_field(interval.duration_us, unit);
  const int64_t month_of_year = interval.month_count % 12;
  switch (unit) {
    case kDay:
      return std::to_string(interval.day_count);
    case kWeek:
      return std::to_string(interval.day_count / 7);
    case kMonth:
      return std::to_string(month_of_year);
    case kQuarter:
      return std::to_string(month_of_year / 3 + (interval.month_count < 0 ? -1 : 1));
    case kEpoch: {
      // A year has 365.25 days, so the count is of quarter days.
      const int64_t quarter_count = int64_t{1461} * (interval.month_count / 12) +
                                    4 * (kDaysPerIntervalMonth * month_of_year + interval.day_count);
      return (Decimal(quarter_count) * Decimal(kMicrosecondsPerDay / 4) + Decimal(interval.duration_us))
          .shift_point(-6)
          .format_text();
    }
    default:
      if (unit > kMillennium) refuse_time_unit(field, Type::kInterval);
      return std::to_string(interval.month_count / get_unit_months(unit));
  }
}

IsoWeekDate get_iso_week_date(int64_t local_us) {
  const absl::CivilDay day(get_civil_time(local_us));
  const int weekday = static_cast<int>(absl::GetWeekday(day)) + 1;
  const absl::CivilDay thursday = day + (4 - weekday);  // It decides the week's year.
  return {thursday.year(), (absl::GetYearDay(thursday) + 6) / 7, weekday};
}

}  // namespace quorate::sql
