// Arithmetic on the times of datetime.h, by the calendar of a time zone. Errors are SqlException.
#pragma once

#include "dialect/types/datetime.h"

namespace quorate::sql {

// Adds `sign` (-1 to 1) times an interval such as "1 month 2 days". Months and days keep the local time of
// day, and the day is clamped to the month's length.
int64_t add_interval(int64_t time_us, std::string_view interval, int sign, TimeZone zone);

// PostgreSQL's date_trunc.
int64_t truncate_time(int64_t time_us, std::string_view unit_name, TimeZone zone);

// PostgreSQL's extract, multiplied by one million so that it is an integer.
int64_t extract_field_millionths(int64_t time_us, std::string_view field, TimeZone zone);

}  // namespace quorate::sql
