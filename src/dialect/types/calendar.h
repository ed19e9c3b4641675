#pragma once

// Arithmetic on the times of datetime.h, by the calendar of a time zone. Errors are SqlException.
#include "dialect/types/datetime.h"
#include "dialect/types/interval.h"
#include "dialect/types/time_zone.h"

namespace quorate::sql {

// Months and days keep the local time of day, and the day is clamped to the month's length.
int64_t add_interval(int64_t time_us, const Interval& interval, TimeZone zone);

// PostgreSQL's age: the difference in years, months and days.
Interval compute_age(int64_t time_us, int64_t origin_us, TimeZone zone);

// PostgreSQL's date_trunc.
int64_t truncate_time(int64_t time_us, std::string_view unit_name, TimeZone zone);

// The result of PostgreSQL's extract, as the exact form of a NUMERIC. `type` is that of the value, and of a
// TIME `time_us` is the time of day.
std::string extract_field(int64_t time_us, std::string_view field, Type type, TimeZone zone);
std::string extract_field(const Interval& interval, std::string_view field);

struct IsoWeekDate {
  int64_t year = 0;
  int week = 0;
  int weekday = 0;  // Monday is 1.
};

IsoWeekDate get_iso_week_date(int64_t local_us);

inline constexpr int64_t kUnixEpochJulianDay = 2'440'588;

}  // namespace quorate::sql
