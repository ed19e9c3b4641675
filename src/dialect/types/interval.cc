#include "dialect/types/interval.h"

#include <fmt/format.h>

#include <cmath>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/types/datetime.h"
#include "dialect/types/decimal.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_interval_overflow() {
  throw SqlException(sqlstate::kDatetimeFieldOverflow, "interval out of range");
}

WideCount truncate_count(double count) {
  if (!(std::abs(count) < 0x1p64)) throw_interval_overflow();
  return static_cast<WideCount>(count);
}

double round_to_millionths(double number) {
  return std::rint(number * 1e6) / 1e6;
}

template <typename Scale>
Interval scale_interval(const Interval& interval, Scale scale) {
  constexpr double kSecondsPerDay = 86'400;
  const double months = scale(interval.month_count);
  const double days = scale(interval.day_count);
  const Interval whole = Interval::make_checked(truncate_count(months), truncate_count(days), 0);
  const double month_days = round_to_millionths((months - whole.month_count) * kDaysPerIntervalMonth);
  double seconds =
      round_to_millionths((days - whole.day_count + month_days - std::trunc(month_days)) * kSecondsPerDay);
  const double carried_days = std::trunc(seconds / kSecondsPerDay);
  seconds -= carried_days * kSecondsPerDay;
  return Interval::make_checked(
      whole.month_count, whole.day_count + truncate_count(carried_days + std::trunc(month_days)),
      truncate_count(std::rint(scale(static_cast<double>(interval.duration_us)) + seconds * 1e6)));
}

// Moves one `unit` between the counts if their signs differ. `lower_sign` is that of all below `upper`.
void align_signs(WideCount& upper, WideCount& lower, WideCount lower_sign, int64_t unit) {
  const int step = upper > 0 && lower_sign < 0 ? 1 : upper < 0 && lower_sign > 0 ? -1 : 0;
  upper -= step;
  lower += step * unit;
}

}  // namespace

Interval Interval::make_checked(WideCount month_count, WideCount day_count, WideCount duration_us) {
  const Interval interval{static_cast<int32_t>(month_count), static_cast<int32_t>(day_count),
                          static_cast<int64_t>(duration_us)};
  // PostgreSQL takes the lowest and the highest value for infinities.
  const bool is_extreme = (month_count == INT32_MAX && day_count == INT32_MAX && duration_us == INT64_MAX) ||
                          (month_count == INT32_MIN && day_count == INT32_MIN && duration_us == INT64_MIN);
  if (interval.month_count != month_count || interval.day_count != day_count ||
      interval.duration_us != duration_us || is_extreme)
    throw_interval_overflow();
  return interval;
}

Interval Interval::operator+(const Interval& other) const {
  return make_checked(WideCount{month_count} + other.month_count, WideCount{day_count} + other.day_count,
                      WideCount{duration_us} + other.duration_us);
}

Interval Interval::operator-(const Interval& other) const {
  return make_checked(WideCount{month_count} - other.month_count, WideCount{day_count} - other.day_count,
                      WideCount{duration_us} - other.duration_us);
}

Interval Interval::operator*(double factor) const {
  return scale_interval(*this, [&](double count) { return count * factor; });
}

Interval Interval::operator/(double divisor) const {
  if (divisor == 0) throw_division_by_zero();
  return scale_interval(*this, [&](double count) { return count / divisor; });
}

WideCount Interval::get_span_us() const {
  return (WideCount{month_count} * kDaysPerIntervalMonth + day_count) * kMicrosecondsPerDay + duration_us;
}

std::string format_interval(const Interval& interval) {
  std::string text;
  bool follows_negative = false;
  for (const auto& [count, unit] :
       {std::pair(interval.month_count / 12, "year"), std::pair(interval.month_count % 12, "mon"),
        std::pair(interval.day_count, "day")}) {
    if (count == 0) continue;
    text += fmt::format("{}{}{} {}{}", text.empty() ? "" : " ", follows_negative && count > 0 ? "+" : "",
                        count, unit, count == 1 ? "" : "s");
    follows_negative = count < 0;
  }
  if (interval.duration_us == 0 && !text.empty()) return text;
  const bool is_negative = interval.duration_us < 0;
  const uint64_t magnitude =
      is_negative ? -static_cast<uint64_t>(interval.duration_us) : interval.duration_us;
  text += fmt::format("{}{}{:02}:{:02}:{:02}.{:06}", text.empty() ? "" : " ",
                      is_negative        ? "-"
                      : follows_negative ? "+"
                                         : "",
                      magnitude / kMicrosecondsPerHour, magnitude / kMicrosecondsPerMinute % 60,
                      magnitude / kMicrosecondsPerSecond % 60, magnitude % kMicrosecondsPerSecond);
  while (text.back() == '0') text.pop_back();
  if (text.back() == '.') text.pop_back();
  return text;
}

Interval restrict_interval(Interval interval, std::string_view fields, int64_t precision) {
  if (!fields.empty() && !fields.ends_with("second"))
    return truncate_interval(interval, fields.substr(fields.rfind(' ') + 1));
  int64_t unit_us = 1;
  for (precision = std::max<int64_t>(precision, 0); precision < 6; ++precision) unit_us *= 10;
  const WideCount rounded_us =
      WideCount{interval.duration_us} + (interval.duration_us < 0 ? -unit_us : unit_us) / 2;
  return Interval::make_checked(interval.month_count, interval.day_count, rounded_us / unit_us * unit_us);
}

Interval truncate_interval(Interval interval, std::string_view unit_name) {
  const TimeUnit unit = get_time_unit(unit_name);
  if (unit == TimeUnit::kWeek || unit > TimeUnit::kMillennium) refuse_time_unit(unit_name, Type::kInterval);
  if (unit >= TimeUnit::kMonth)
    return {static_cast<int32_t>(interval.month_count - interval.month_count % get_unit_months(unit))};
  interval.duration_us -=
      unit == TimeUnit::kDay ? interval.duration_us : interval.duration_us % get_unit_microseconds(unit);
  return interval;
}

Interval justify_interval(const Interval& interval, bool carries_hours, bool carries_days) {
  WideCount months = interval.month_count;
  WideCount days = interval.day_count;
  WideCount duration_us = interval.duration_us;
  if (carries_hours) {
    days += duration_us / kMicrosecondsPerDay;
    duration_us %= kMicrosecondsPerDay;
  }
  if (carries_days) {
    months += days / kDaysPerIntervalMonth;
    days %= kDaysPerIntervalMonth;
    align_signs(months, days, days == 0 && carries_hours ? duration_us : days, kDaysPerIntervalMonth);
  }
  if (carries_hours) align_signs(days, duration_us, duration_us, kMicrosecondsPerDay);
  return Interval::make_checked(months, days, duration_us);
}

}  // namespace quorate::sql
