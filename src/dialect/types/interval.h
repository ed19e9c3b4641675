#pragma once

// Intervals. The stored form is PostgreSQL's output, such as "1 year 2 mons -3 days +04:05:06". Errors are
// SqlException.
#include <string>

#include "dialect/types/time_unit.h"

namespace quorate::sql {

__extension__ using WideCount = __int128;

inline constexpr int kDaysPerIntervalMonth = 30;

struct Interval {
  // Throws 22008 if a field is out of range.
  static Interval make_checked(WideCount month_count, WideCount day_count, WideCount duration_us);

  Interval operator+(const Interval& other) const;
  Interval operator-(const Interval& other) const;
  Interval operator-() const { return Interval() - *this; }
  // A fraction of a month carries to days, and one of a day to the duration.
  Interval operator*(double factor) const;
  Interval operator/(double divisor) const;

  // The length by which intervals compare.
  WideCount get_span_us() const;

  int32_t month_count = 0;
  int32_t day_count = 0;
  int64_t duration_us = 0;
};

// `fields` is a qualifier such as "day to second", or empty. It gives the unit of a number without one.
Interval parse_interval(std::string_view text, std::string_view fields = "");
std::string format_interval(const Interval& interval);

// Drops what is below the last of `fields`, and rounds the seconds to `precision` fractional digits.
Interval restrict_interval(Interval interval, std::string_view fields, int64_t precision);
Interval truncate_interval(Interval interval, std::string_view unit_name);
// Turns each 24 hours into a day if `carries_hours`, and each 30 days into a month if `carries_days`.
Interval justify_interval(const Interval& interval, bool carries_hours, bool carries_days);

}  // namespace quorate::sql
