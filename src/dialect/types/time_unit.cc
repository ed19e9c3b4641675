#include "dialect/types/time_unit.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/datetime.h"
#include "dialect/types/types.h"

namespace quorate::sql {

std::optional<TimeUnit> find_time_unit(std::string_view name) {
  constexpr size_t kSignificantLetterCount = 10;  // PostgreSQL ignores the others.
  // In the order of TimeUnit.
  static constexpr std::array kSpellings = {"microsecon us usec usecs usecond useconds",
                                            "millisecon ms msec msecs msecond mseconds",
                                            "s sec secs second seconds",
                                            "m min mins minute minutes",
                                            "h hr hrs hour hours",
                                            "d day days",
                                            "w week weeks",
                                            "mon mons month months",
                                            "qtr quarter",
                                            "y yr yrs year years",
                                            "dec decs decade decades",
                                            "c cent century centuries",
                                            "mil mils millennia millennium",
                                            "epoch",
                                            "dow",
                                            "isodow",
                                            "doy",
                                            "isoyear",
                                            "j jd julian",
                                            "timezone",
                                            "timezone_h",
                                            "timezone_m"};
  static const auto kUnits = [] {
    absl::flat_hash_map<std::string, TimeUnit> units;
    for (size_t index = 0; index < kSpellings.size(); ++index) {
      for (const auto spelling : absl::StrSplit(kSpellings[index], ' '))
        units.emplace(spelling, static_cast<TimeUnit>(index));
    }
    return units;
  }();
  const auto entry = kUnits.find(to_lower(name.substr(0, kSignificantLetterCount)));
  return entry != kUnits.end() ? std::optional(entry->second) : std::nullopt;
}

TimeUnit get_time_unit(std::string_view name) {
  if (const std::optional<TimeUnit> unit = find_time_unit(name)) return *unit;
  throw SqlException(sqlstate::kDataException,
                     fmt::format("unit {} not recognized", quote_for_message(name)));
}

void refuse_time_unit(std::string_view name, Type type) {
  throw SqlException(
      sqlstate::kFeatureNotSupported,
      fmt::format("unit {} not supported for type {}", quote_for_message(name), format_type_name({type})));
}

int64_t get_unit_microseconds(TimeUnit unit) {
  constexpr std::array<int64_t, 7> kLengths = {1,
                                               1000,
                                               kMicrosecondsPerSecond,
                                               kMicrosecondsPerMinute,
                                               kMicrosecondsPerHour,
                                               kMicrosecondsPerDay,
                                               7 * kMicrosecondsPerDay};
  return kLengths.at(static_cast<size_t>(unit));
}

int64_t get_unit_months(TimeUnit unit) {
  constexpr std::array<int64_t, 6> kLengths = {1, 3, 12, 120, 1200, 12'000};
  return kLengths.at(static_cast<size_t>(unit) - static_cast<size_t>(TimeUnit::kMonth));
}

}  // namespace quorate::sql
