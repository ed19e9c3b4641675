// Functions on dates and timestamps. Those named quorate_local_... use the session's time zone, and the
// others UTC.
#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/calendar.h"
#include "dialect/types/conversion.h"
#include "dialect/types/time_unit.h"

namespace quorate::sql {
namespace {

using ZoneGetter = TimeZone (*)();

TimeZone get_utc() {
  return {};
}

Value add_days(Arguments arguments) {
  return format_datetime(add_time_units(get_time_argument(arguments[0]), get_integer_argument(arguments[1]),
                                        kMicrosecondsPerDay),
                         Type::kDate);
}

// Takes the operands of "days + date" in their order.
Value add_to_days(Arguments arguments) {
  std::swap(arguments[0], arguments[1]);
  return add_days(arguments);
}

Value test_finite(Arguments arguments) {
  return int64_t{!get_text_argument(arguments[0]).ends_with("infinity")};
}

Value subtract_dates(Arguments arguments) {
  return (require_finite_time(get_time_argument(arguments[0])) -
          require_finite_time(get_time_argument(arguments[1]))) /
         kMicrosecondsPerDay;
}

Interval parse_plain_interval(std::string_view text) {
  return parse_interval(text);
}

// Takes a time, an interval, and 1 to add it or -1 to subtract it.
template <ZoneGetter get_zone>
Value shift_time(Arguments arguments) {
  const Interval interval = *parse_repeated_text<parse_plain_interval>(get_text_argument(arguments[1]));
  return format_timestamp(add_interval(get_time_argument(arguments[0]),
                                       get_integer_argument(arguments[2]) < 0 ? -interval : interval,
                                       get_zone()));
}

template <ZoneGetter get_zone>
Value truncate_timestamp(Arguments arguments) {
  return format_timestamp(
      truncate_time(get_time_argument(arguments[1]), get_text_argument(arguments[0]), get_zone()));
}

// Returns the exact form of a NUMERIC.
template <Type type, ZoneGetter get_zone = get_utc>
Value extract_numeric(Arguments arguments) {
  const std::string& field = get_text_argument(arguments[0]);
  if (type == Type::kInterval) return extract_field(parse_interval(get_text_argument(arguments[1])), field);
  const int64_t time_us = type == Type::kTime ? parse_time_of_day(get_text_argument(arguments[1]))
                                              : get_time_argument(arguments[1]);
  if (!is_infinite_time(time_us)) return extract_field(time_us, field, type, get_zone());
  extract_field(0, field, type, get_zone());  // Checks the field.
  // The other fields repeat.
  const TimeUnit unit = get_time_unit(field);
  const bool is_monotonic = (unit >= TimeUnit::kYear && unit <= TimeUnit::kEpoch) ||
                            unit == TimeUnit::kIsoYear || unit == TimeUnit::kJulianDay;
  return is_monotonic ? Value(format_non_finite(time_us < 0 ? -HUGE_VAL : HUGE_VAL)) : Value();
}

template <Type type, ZoneGetter get_zone = get_utc>
Value extract_double(Arguments arguments) {
  Value number = extract_numeric<type, get_zone>(arguments);
  return is_null(number) ? number : get_float_argument(number);
}

// Takes a DATE or a TIMESTAMP that is compared with a TIMESTAMPTZ.
Value compute_instant_key(Arguments arguments) {
  return format_instant_key(get_time_argument(arguments[0]), get_session_time_zone());
}

// Takes a timestamp, and returns text that compares with the stored form of each DATE as the timestamp does.
Value compute_date_key(Arguments arguments) {
  std::string_view text = get_text_argument(arguments[0]);
  consume_suffix(text, " 00:00:00");
  return std::string(text);
}

// nullif of a DATE or TIMESTAMP, and a TIMESTAMPTZ.
Value compute_local_nullif(Arguments arguments) {
  if (arguments[0] == Value() || arguments[1] == Value()) return arguments[0];
  Value instant = arguments[0];
  cast_value(instant, Type::kTimestamp, {Type::kTimestampTz}, get_session_time_zone());
  return get_time_argument(instant) == get_time_argument(arguments[1]) ? Value() : arguments[0];
}

constexpr bool kUsesTimeZone = true;

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_isfinite", 1, call_strict<test_finite>},
    {"quorate_add_days", 2, call_strict<add_days>},
    {"quorate_date_key", 1, call_strict<compute_date_key>},
    {"quorate_add_to_days", 2, call_strict<add_to_days>},
    {"quorate_subtract_dates", 2, call_strict<subtract_dates>},
    {"quorate_add_interval", 3, call_strict<shift_time<get_utc>>},
    {"date_trunc", 2, call_strict<truncate_timestamp<get_utc>>},
    {"date_part", 2, call_strict<extract_double<Type::kTimestamp>>},
    {"quorate_extract", 2, call_strict<extract_numeric<Type::kTimestamp>>},
    {"quorate_extract_time", 2, call_strict<extract_numeric<Type::kTime>>},
    {"quorate_time_part", 2, call_strict<extract_double<Type::kTime>>},
    {"quorate_extract_date", 2, call_strict<extract_numeric<Type::kDate>>},
    {"quorate_extract_interval", 2, call_strict<extract_numeric<Type::kInterval>>},
    {"quorate_interval_part", 2, call_strict<extract_double<Type::kInterval>>},
    {"quorate_local_add_interval", 3, call_strict<shift_time<get_session_time_zone>>, kUsesTimeZone},
    {"quorate_local_bound", 2, call_strict<get_local_bound>, kUsesTimeZone},
    {"quorate_local_key", 1, call_strict<compute_instant_key>, kUsesTimeZone},
    {"quorate_local_nullif", 2, compute_local_nullif, kUsesTimeZone},
    {"quorate_local_date_trunc", 2, call_strict<truncate_timestamp<get_session_time_zone>>, kUsesTimeZone},
    {"quorate_local_date_part", 2, call_strict<extract_double<Type::kTimestampTz, get_session_time_zone>>,
     kUsesTimeZone},
    {"quorate_local_extract", 2, call_strict<extract_numeric<Type::kTimestampTz, get_session_time_zone>>,
     kUsesTimeZone},
});

}  // namespace

int64_t get_time_argument(Value& argument) {
  const auto* text = std::get_if<std::string>(&argument);
  return parse_datetime(text != nullptr ? *text : get_text_argument(argument), Type::kTimestampTz);
}

Value get_local_bound(Arguments arguments) {
  const int64_t time_us = get_time_argument(arguments[0]);
  if (is_infinite_time(time_us)) return format_timestamp(time_us);
  const auto apply_offset_of = [&](int64_t day_count) {
    const int64_t shift_us = day_count * kMicrosecondsPerDay;
    return convert_to_local(time_us + shift_us, get_session_time_zone()) - shift_us;
  };
  const auto [lower_us, upper_us] =
      std::minmax({apply_offset_of(-2), apply_offset_of(0), apply_offset_of(2)});
  std::string bound = format_timestamp(get_integer_argument(arguments[1]) != 0 ? upper_us : lower_us);
  return bound.starts_with(kYear10000Prefix) ? "9999-12-31 24:00:00" : std::move(bound);
}

std::span<const ScalarFunction> get_datetime_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
