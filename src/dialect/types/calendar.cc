#include "dialect/types/calendar.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <array>
#include <cmath>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

constexpr int kDaysPerIntervalMonth = 30;

// Exactly one of the three lengths is not 0.
struct TimeUnit {
  std::string_view name;
  std::string_view abbreviation;
  int64_t duration_us = 0;
  int64_t day_count = 0;
  int64_t month_count = 0;
};

constexpr auto kTimeUnits = std::to_array<TimeUnit>({{"microsecond", "usec", 1},
                                                     {"millisecond", "msec", 1000},
                                                     {"second", "sec", kMicrosecondsPerSecond},
                                                     {"minute", "min", kMicrosecondsPerMinute},
                                                     {"hour", "hr", kMicrosecondsPerHour},
                                                     {"day", "day", 0, 1},
                                                     {"week", "week", 0, 7},
                                                     {"month", "mon", 0, 0, 1},
                                                     {"quarter", "quarter", 0, 0, 3},
                                                     {"year", "yr", 0, 0, 12}});

[[noreturn]] void throw_unknown_unit(std::string_view name) {
  throw SqlException(sqlstate::kFeatureNotSupported,
                     fmt::format("time unit {} is not supported", quote_for_message(name)));
}

const TimeUnit& get_time_unit(std::string_view name) {
  std::string singular = to_lower(name);
  if (singular.ends_with('s') && singular != "quarters") singular.pop_back();
  for (const TimeUnit& unit : kTimeUnits) {
    if (singular == unit.name || singular == unit.abbreviation) return unit;
  }
  throw_unknown_unit(name);
}

// The sums of at most one 64-bit count of each unit, which cannot overflow.
struct Interval {
  __extension__ using Count = __int128;

  // As in PostgreSQL, a fraction of a year is rounded to months, and any other carries to smaller units.
  void add_quantity(int64_t count, double fraction, const TimeUnit& unit) {
    const auto scale_fraction = [&](int64_t length) { return fraction * static_cast<double>(length); };
    const double fractional_days =
        scale_fraction(unit.month_count == 1 ? kDaysPerIntervalMonth : unit.day_count);
    month_count += Count{count} * unit.month_count;
    if (unit.month_count > 1) month_count += std::llrint(scale_fraction(unit.month_count));
    day_count += Count{count} * unit.day_count + static_cast<int64_t>(fractional_days);
    const double fractional_us =
        scale_fraction(unit.duration_us) + std::fmod(fractional_days, 1) * kMicrosecondsPerDay;
    // Exactly half a microsecond is dropped.
    duration_us += Count{count} * unit.duration_us + static_cast<int64_t>(fractional_us) +
                   std::llrint(std::fmod(fractional_us, 1));
  }

  Count month_count = 0;
  Count day_count = 0;
  Count duration_us = 0;
};

// Splits [sign] digits [. digits] into its integer part and its fraction, which both have its sign.
std::optional<std::pair<int64_t, double>> parse_quantity(std::string_view text) {
  const int sign = consume_prefix(text, "-") ? -1 : 1;
  if (sign > 0) consume_prefix(text, "+");
  const auto [integer_digits, fraction_digits] = split_once(text, '.');
  int64_t count = 0;
  double fraction = 0;
  if (text.find_first_not_of(".0123456789") != std::string_view::npos || text.empty() || text == "." ||
      !parse_number(fmt::format("0{}", integer_digits), count) ||
      !parse_number(fmt::format("0.{}", fraction_digits), fraction)) {
    return std::nullopt;
  }
  return std::pair(sign * count, sign * fraction);
}

Interval parse_interval(std::string_view text) {
  const auto make_error = [&] {
    return SqlException(Error{.sqlstate = sqlstate::kInvalidDatetimeFormat,
                              .message = "invalid input syntax for type interval: " + quote_for_message(text),
                              .hint = "Use numbers and distinct units, such as '1 month 2 days'."});
  };
  Interval interval;
  std::vector<const TimeUnit*> used_units;
  std::optional<std::pair<int64_t, double>> quantity;
  for (const auto piece :
       absl::StrSplit(absl::string_view(text.data(), text.size()), ' ', absl::SkipEmpty())) {
    const std::string_view word(piece.data(), piece.size());
    if (!quantity) {
      quantity = parse_quantity(word);
      if (!quantity) throw make_error();
      continue;
    }
    const TimeUnit& unit = get_time_unit(word);
    if (unit.name == "quarter" || std::ranges::count(used_units, &unit) != 0) throw make_error();
    used_units.push_back(&unit);
    interval.add_quantity(quantity->first, quantity->second, unit);
    quantity.reset();
  }
  if (quantity || used_units.empty()) throw make_error();
  return interval;
}

int64_t add_months(int64_t time_us, int64_t month_count) {
  const absl::CivilSecond start = get_civil_time(time_us);
  const absl::CivilMonth month = absl::CivilMonth(start) + month_count;
  const absl::CivilDay day =
      std::min(absl::CivilDay(month) + (start.day() - 1), absl::CivilDay(month + 1) - 1);
  return get_time_us(day) + get_time_remainder(time_us, kMicrosecondsPerDay);
}

// A count that `Integer` cannot hold leads outside the supported years, and so does its replacement.
template <typename Integer>
Integer clamp_count(Interval::Count count) {
  using Limits = std::numeric_limits<Integer>;
  return static_cast<Integer>(std::clamp<Interval::Count>(count, Limits::min(), Limits::max()));
}

}  // namespace

int64_t add_interval(int64_t time_us, std::string_view interval, int sign, TimeZone zone) {
  const auto [month_count, day_count, duration_us] = parse_interval(interval);
  if (month_count != 0) {
    time_us = convert_to_utc(
        add_months(convert_to_local(time_us, zone), clamp_count<int32_t>(sign * month_count)), zone);
  }
  if (day_count != 0) {
    time_us = convert_to_utc(add_time_units(convert_to_local(time_us, zone),
                                            clamp_count<int64_t>(sign * day_count), kMicrosecondsPerDay),
                             zone);
  }
  return add_time_units(time_us, clamp_count<int64_t>(sign * duration_us), 1);
}

int64_t truncate_time(int64_t time_us, std::string_view unit_name, TimeZone zone) {
  const TimeUnit& unit = get_time_unit(unit_name);
  const int64_t local_us = convert_to_local(time_us, zone);
  // A unit shorter than a day keeps the offset, which distinguishes the two instances of a repeated hour.
  if (unit.duration_us != 0)
    return add_time_units(time_us, -get_time_remainder(local_us, unit.duration_us), 1);
  if (unit.day_count != 0)
    return convert_to_utc(local_us - get_time_remainder(local_us, unit.day_count * kMicrosecondsPerDay),
                          zone);
  const absl::CivilMonth month(get_civil_time(local_us));
  return convert_to_utc(get_time_us(month - (month.month() - 1) % unit.month_count), zone);
}

int64_t extract_field_millionths(int64_t time_us, std::string_view field, TimeZone zone) {
  const std::string name = to_lower(field);
  if (name == "epoch") return time_us;
  const int64_t local_us = convert_to_local(time_us, zone);
  if (name == "second") return get_time_remainder(local_us, kMicrosecondsPerMinute);
  const absl::CivilSecond time = get_civil_time(local_us);
  const int iso_weekday = static_cast<int>(absl::GetWeekday(time)) + 1;
  const absl::CivilDay thursday = absl::CivilDay(time) + (4 - iso_weekday);  // It decides the ISO week.
  const std::pair<std::string_view, int64_t> fields[] = {{"year", time.year() > 0 ? time.year() : -1},
                                                         {"quarter", (time.month() + 2) / 3},
                                                         {"month", time.month()},
                                                         {"week", (absl::GetYearDay(thursday) + 6) / 7},
                                                         {"day", time.day()},
                                                         {"hour", time.hour()},
                                                         {"minute", time.minute()},
                                                         {"dow", iso_weekday % 7},
                                                         {"isodow", iso_weekday},
                                                         {"doy", absl::GetYearDay(time)}};
  for (const auto& [field_name, value] : fields) {
    if (name == field_name) return value * 1'000'000;
  }
  throw_unknown_unit(field);
}

}  // namespace quorate::sql
