#pragma once

// PostgreSQL's input of dates and times beyond ISO 8601, with the date order MDY. Errors are SqlException.
#include <array>
#include <string_view>

#include "dialect/types/time_zone.h"
#include "dialect/types/value.h"

namespace quorate::sql {

inline constexpr std::array<std::string_view, 12> kMonthNames = {
    "January", "February", "March",     "April",   "May",      "June",
    "July",    "August",   "September", "October", "November", "December"};
inline constexpr std::array<std::string_view, 7> kWeekdayNames = {
    "Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"};

// Like parse_datetime, and for kTime like parse_time_of_day.
int64_t decode_datetime(std::string_view text, Type type, TimeZone zone);

}  // namespace quorate::sql
