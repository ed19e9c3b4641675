// Functions on dates and timestamps. Those named quorate_local_... use the session's time zone, and the
// others UTC.
#include "dialect/functions/arguments.h"
#include "dialect/types/calendar.h"
#include "dialect/types/conversion.h"
#include "dialect/types/decimal.h"

namespace quorate::sql {
namespace {

using ZoneGetter = TimeZone (*)();

TimeZone get_utc() {
  return {};
}

int64_t get_time_argument(Value& argument) {
  return parse_datetime(get_text_argument(argument), Type::kTimestampTz);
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

Value subtract_dates(Arguments arguments) {
  return (get_time_argument(arguments[0]) - get_time_argument(arguments[1])) / kMicrosecondsPerDay;
}

// Takes a time, an interval, and 1 to add it or -1 to subtract it.
template <ZoneGetter get_zone>
Value shift_time(Arguments arguments) {
  return format_timestamp(add_interval(get_time_argument(arguments[0]), get_text_argument(arguments[1]),
                                       get_integer_argument(arguments[2]) < 0 ? -1 : 1, get_zone()));
}

template <ZoneGetter get_zone>
Value truncate_timestamp(Arguments arguments) {
  return format_timestamp(
      truncate_time(get_time_argument(arguments[1]), get_text_argument(arguments[0]), get_zone()));
}

// extract gives a NUMERIC, and date_part a double.
template <ZoneGetter get_zone, bool is_numeric>
Value extract_field(Arguments arguments) {
  const int64_t millionths =
      extract_field_millionths(get_time_argument(arguments[1]), get_text_argument(arguments[0]), get_zone());
  if (!is_numeric) return static_cast<double>(millionths) / 1e6;
  return Decimal::convert_from_value(std::to_string(millionths) + "e-6").convert_to_value();
}

constexpr bool kUsesTimeZone = true;

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_add_days", 2, call_strict<add_days>},
    {"quorate_add_to_days", 2, call_strict<add_to_days>},
    {"quorate_subtract_dates", 2, call_strict<subtract_dates>},
    {"quorate_add_interval", 3, call_strict<shift_time<get_utc>>},
    {"date_trunc", 2, call_strict<truncate_timestamp<get_utc>>},
    {"date_part", 2, call_strict<extract_field<get_utc, false>>},
    {"quorate_extract", 2, call_strict<extract_field<get_utc, true>>},
    {"quorate_local_add_interval", 3, call_strict<shift_time<get_session_time_zone>>, kUsesTimeZone},
    {"quorate_local_date_trunc", 2, call_strict<truncate_timestamp<get_session_time_zone>>, kUsesTimeZone},
    {"quorate_local_date_part", 2, call_strict<extract_field<get_session_time_zone, false>>, kUsesTimeZone},
    {"quorate_local_extract", 2, call_strict<extract_field<get_session_time_zone, true>>, kUsesTimeZone},
});

}  // namespace

std::span<const ScalarFunction> get_datetime_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
