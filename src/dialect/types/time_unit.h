#pragma once

#include <optional>
#include <string_view>

#include "dialect/types/value.h"

namespace quorate::sql {

// The units of an interval in ascending order, and then the other fields of extract.
enum class TimeUnit {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,
  kEpoch,
  kDayOfWeek,
  kIsoDayOfWeek,
  kDayOfYear,
  kIsoYear,
  kJulianDay,
  kZoneOffset,
  kZoneHour,
  kZoneMinute,
};

// Takes any of PostgreSQL's spellings, in any case.
std::optional<TimeUnit> find_time_unit(std::string_view name);
// Likewise, but throws SqlException for an unknown `name`.
TimeUnit get_time_unit(std::string_view name);
[[noreturn]] void refuse_time_unit(std::string_view name, Type type);

// The length of a unit up to kWeek, and of one from kMonth to kMillennium.
int64_t get_unit_microseconds(TimeUnit unit);
int64_t get_unit_months(TimeUnit unit);

}  // namespace quorate::sql
