// Dates and timestamps of the years 1 to 9999, as microseconds since the Unix epoch. Errors are SqlException.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "dialect/types/value.h"

namespace quorate::sql {

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr int64_t kMicrosecondsPerDay = 86'400 * kMicrosecondsPerSecond;

// Reads ISO 8601 text. Only kTimestampTz applies the offset, and kDate drops the time of day.
int64_t parse_datetime(std::string_view text, Type type);

// The stored form of `type`, which is kDate, kTimestamp or kTimestampTz.
std::string format_datetime(int64_t time_us, Type type);

// A TIME is the microseconds since midnight, up to and including a whole day. The parser takes
// 09:30[:00[.25]] and 0930[00], and ignores a preceding date and a following offset.
int64_t parse_time_of_day(std::string_view text);
std::string format_time_of_day(int64_t time_us);

// Returns time_us + count * unit_us, or throws if the result is outside the supported years.
int64_t add_time_units(int64_t time_us, int64_t count, int64_t unit_us);

// Rounds to `digit_count` fractional digits of a second.
int64_t round_time(int64_t time_us, int digit_count);

// Adds `factor` times an interval such as "1 month 2 days". The day is clamped to the month's length.
int64_t add_interval(int64_t time_us, std::string_view interval, int64_t factor);

// PostgreSQL's date_trunc and extract.
int64_t truncate_time(int64_t time_us, std::string_view unit);
double extract_time_field(int64_t time_us, std::string_view field);

}  // namespace quorate::sql
