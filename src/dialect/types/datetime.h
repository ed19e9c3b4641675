// Dates and timestamps of the years 1 to 9999, as microseconds since the Unix epoch. Errors are SqlException.
#pragma once

#include <absl/time/civil_time.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "dialect/types/time_zone.h"
#include "dialect/types/value.h"

namespace quorate::sql {

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
constexpr int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
constexpr int64_t kMicrosecondsPerDay = 24 * kMicrosecondsPerHour;
constexpr int64_t kPostgresEpochUs = 946'684'800 * kMicrosecondsPerSecond;  // 2000-01-01

// The times whose stored forms are "infinity" and "-infinity", which sort after and before all others.
// Shifting, rounding and converting keep them, and taking them apart throws 0A000.
constexpr int64_t kInfiniteFutureUs = INT64_MAX;
constexpr int64_t kInfinitePastUs = INT64_MIN;

inline bool is_infinite_time(int64_t time_us) {
  return time_us == kInfiniteFutureUs || time_us == kInfinitePastUs;
}

// Returns `time_us`, or throws 0A000 if it is infinite.
int64_t require_finite_time(int64_t time_us);

// In a western zone, the last hours of the year 9999 are a TIMESTAMPTZ of the year 10000 in UTC. Its stored
// form begins with this instead of "10000-01", so that it sorts as the time does.
inline constexpr std::string_view kYear10000Prefix = "9999-13";

// Returns `time_us`, or throws if it is outside the range of a TIMESTAMPTZ.
int64_t check_instant(int64_t time_us);

// Reads PostgreSQL's input. Only kTimestampTz applies the offset, or `zone` if there is none. kDate drops the
// time of day.
int64_t parse_datetime(std::string_view text, Type type, TimeZone zone = {});

// The stored form of `type`, which is kDate, kTimestamp or kTimestampTz.
std::string format_datetime(int64_t time_us, Type type);

// The output form of a TIMESTAMPTZ, such as "2026-04-15 19:30:00-04".
std::string format_local_timestamp(int64_t time_us, TimeZone zone);

// A TIME is the microseconds since midnight, up to and including a whole day.  The parser ignores a date and
// a zone.
int64_t parse_time_of_day(std::string_view text);
std::string format_time_of_day(int64_t time_us);

// Returns time_us + count * unit_us, or throws if the result is outside the supported years.
int64_t add_time_units(int64_t time_us, int64_t count, int64_t unit_us);

// Rounds to `digit_count` fractional digits of a second, and a tie away from `origin_us`.
int64_t round_time(int64_t time_us, int digit_count, int64_t origin_us);

// A local time is represented as the time at which UTC has the same date and time of day.
int64_t convert_to_local(int64_t time_us, TimeZone zone);
int64_t convert_to_utc(int64_t local_us, TimeZone zone);
// The stored form of that UTC time. Before the year 1, text that sorts as the time does.
std::string format_instant_key(int64_t local_us, TimeZone zone);

// The time since the last multiple of `unit_us`, counted from Monday, 1 January of the year 1.
int64_t get_time_remainder(int64_t time_us, int64_t unit_us);

absl::CivilSecond get_civil_time(int64_t time_us);
int64_t get_time_us(absl::CivilSecond civil_time);

}  // namespace quorate::sql
