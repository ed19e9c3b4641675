// Functions that take or return intervals, and the constructors and zone conversions of times.
#include <fmt/format.h>

#include <cmath>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/row_functions.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/calendar.h"
#include "dialect/types/datetime.h"

namespace quorate::sql {
namespace {

Interval get_interval_argument(Value& argument) {
  return parse_interval(get_text_argument(argument));
}

int64_t get_time_of_day_argument(Value& argument) {
  return parse_time_of_day(get_text_argument(argument));
}

// `time_us` is the time to which the zone applies.
TimeZone get_zone_argument(Value& argument, int64_t time_us, bool is_local_time = false) {
  const std::string& name = get_text_argument(argument);
  const auto parse_name = [&](TimeZone session_zone) {
    return TimeZone::parse_specification(
        name, session_zone, is_infinite_time(time_us) ? 0 : time_us / kMicrosecondsPerSecond, is_local_time);
  };
  // An index may call these functions, so their results must not depend on the session.
  const std::optional<TimeZone> zone = parse_name({});
  if (zone != parse_name(get_session_time_zone())) {
    throw SqlException(Error{
        .sqlstate = sqlstate::kFeatureNotSupported,
        .message = fmt::format("the abbreviation {} has a meaning of its own in the session's time zone",
                               quote_for_message(name)),
        .hint = "Use the name of a region, such as Asia/Kolkata."});
  }
  if (zone) return *zone;
  throw_invalid_argument(fmt::format("time zone {} not recognized", quote_for_message(name)));
}

template <typename Operation>
Value combine_intervals(Arguments arguments) {
  return format_interval(
      Operation()(get_interval_argument(arguments[0]), get_interval_argument(arguments[1])));
}

template <typename Operation>
Value scale_interval(Arguments arguments) {
  return format_interval(Operation()(get_interval_argument(arguments[0]), get_float_argument(arguments[1])));
}

template <bool carries_hours, bool carries_days>
Value justify_argument(Arguments arguments) {
  return format_interval(justify_interval(get_interval_argument(arguments[0]), carries_hours, carries_days));
}

// Takes an interval or its input text, a qualifier such as "day to second", and a precision.
Value restrict_argument(Arguments arguments) {
  const std::string& fields = get_text_argument(arguments[1]);
  const bool is_input = get_boolean_argument(arguments[3]);
  return format_interval(
      restrict_interval(parse_interval(get_text_argument(arguments[0]), is_input ? fields : ""), fields,
                        get_integer_argument(arguments[2])));
}

Value truncate_argument(Arguments arguments) {
  return format_interval(
      truncate_interval(get_interval_argument(arguments[1]), get_text_argument(arguments[0])));
}

Value subtract_timestamps(Arguments arguments) {
  const Interval difference =
      Interval::make_checked(0, 0,
                             require_finite_time(get_time_argument(arguments[0])) -
                                 require_finite_time(get_time_argument(arguments[1])));
  return format_interval(justify_interval(difference, /*carries_hours=*/true, /*carries_days=*/false));
}

// Takes a TIME, an interval, and 1 to add it or -1 to subtract it.
Value shift_time_of_day(Arguments arguments) {
  const int64_t shift_us = get_interval_argument(arguments[1]).duration_us % kMicrosecondsPerDay;
  return format_time_of_day(
      get_time_remainder(get_time_of_day_argument(arguments[0]) +
                             (get_integer_argument(arguments[2]) < 0 ? -shift_us : shift_us),
                         kMicrosecondsPerDay));
}

template <bool is_local>
Value compute_age_argument(Arguments arguments) {
  return format_interval(compute_age(get_time_argument(arguments[0]), get_time_argument(arguments[1]),
                                     is_local ? get_session_time_zone() : TimeZone()));
}

int64_t get_microseconds_argument(Value& seconds) {
  const double microseconds = std::rint(get_float_argument(seconds) * 1e6);
  if (!(std::abs(microseconds) < 0x1p63))
    throw SqlException(sqlstate::kDatetimeFieldOverflow, "the number of seconds is out of range");
  return static_cast<int64_t>(microseconds);
}

// Takes years, months, weeks, days, hours, minutes and seconds, of which later ones may be left out.
Value make_interval(Arguments arguments) {
  const auto get_count = [&](size_t index) -> WideCount {
    return index < arguments.size() ? get_integer_argument(arguments[index]) : 0;
  };
  return format_interval(
      Interval::make_checked(get_count(0) * 12 + get_count(1), get_count(2) * 7 + get_count(3),
                             get_count(4) * kMicrosecondsPerHour + get_count(5) * kMicrosecondsPerMinute +
                                 (arguments.size() > 6 ? get_microseconds_argument(arguments[6]) : 0)));
}

// Each takes three arguments.
int64_t get_date_fields(Arguments arguments) {
  const auto get_field = [&](size_t index) {
    return std::clamp<int64_t>(get_integer_argument(arguments[index]), 0, INT32_MAX);
  };
  const absl::CivilDay date(get_field(0), get_field(1), get_field(2));
  if (date.month() != get_field(1) || date.day() != get_field(2))
    throw SqlException(sqlstate::kDatetimeFieldOverflow, "date field value out of range");
  return get_time_us(date);
}

int64_t get_clock_fields(Arguments arguments) {
  const auto hours = static_cast<uint64_t>(get_integer_argument(arguments[0]));
  const auto minutes = static_cast<uint64_t>(get_integer_argument(arguments[1]));
  const auto microseconds = static_cast<uint64_t>(get_microseconds_argument(arguments[2]));
  const uint64_t time_us = hours * kMicrosecondsPerHour + minutes * kMicrosecondsPerMinute + microseconds;
  if (hours > 24 || minutes > 59 || microseconds > kMicrosecondsPerMinute || time_us > kMicrosecondsPerDay)
    throw SqlException(sqlstate::kDatetimeFieldOverflow, "time field value out of range");
  return static_cast<int64_t>(time_us);
}

Value make_date(Arguments arguments) {
  return format_datetime(get_date_fields(arguments), Type::kDate);
}

Value make_time(Arguments arguments) {
  return format_time_of_day(get_clock_fields(arguments));
}

Value make_timestamp(Arguments arguments) {
  return format_timestamp(
      add_time_units(get_date_fields(arguments), get_clock_fields(arguments.subspan(3)), 1));
}

// Unlike in AT TIME ZONE, a signed offset counts east here.
Value make_zoned_timestamp(Arguments arguments) {
  const std::string local_text = std::get<std::string>(make_timestamp(arguments));
  const std::string& zone = get_text_argument(arguments[6]);
  if (zone.starts_with('+') || zone.starts_with('-'))
    return format_timestamp(parse_datetime(local_text + zone, Type::kTimestampTz));
  if (!zone.empty() && absl::ascii_isdigit(zone.front()))
    throw_invalid_argument("a numeric time zone must begin with a sign");
  const int64_t local_us = parse_datetime(local_text, Type::kTimestamp);
  return format_timestamp(
      convert_to_utc(local_us, get_zone_argument(arguments[6], local_us, /*is_local_time=*/true)));
}

Value convert_unix_time(Arguments arguments) {
  if (const double real = get_float_argument(arguments[0]); std::isinf(real))
    return format_timestamp(real < 0 ? kInfinitePastUs : kInfiniteFutureUs);
  // PostgreSQL rounds relative to its own epoch.
  Value seconds = get_float_argument(arguments[0]) - static_cast<double>(kPostgresEpochUs) / 1e6;
  return format_timestamp(add_time_units(kPostgresEpochUs, get_microseconds_argument(seconds), 1));
}

// AT TIME ZONE. Takes the zone and the time.
template <bool is_to_local, bool has_interval>
Value convert_time_zone(Arguments arguments) {
  const int64_t time_us = get_time_argument(arguments[1]);
  int64_t offset_us = 0;
  TimeZone zone;
  if (has_interval) {
    const Interval offset = get_interval_argument(arguments[0]);
    if (offset.month_count != 0 || offset.day_count != 0)
      throw_invalid_argument("an interval time zone must not include months or days");
    offset_us = offset.duration_us - offset.duration_us % kMicrosecondsPerSecond;
  } else {
    zone = get_zone_argument(arguments[0], time_us, !is_to_local);
  }
  return format_timestamp(
      add_time_units(is_to_local ? convert_to_local(time_us, zone) : convert_to_utc(time_us, zone), offset_us,
                     is_to_local ? 1 : -1));
}

Value truncate_in_zone(Arguments arguments) {
  const int64_t time_us = get_time_argument(arguments[1]);
  return format_timestamp(
      truncate_time(time_us, get_text_argument(arguments[0]), get_zone_argument(arguments[2], time_us)));
}

template <bool is_subtraction>
Value shift_in_zone(Arguments arguments) {
  const int64_t time_us = get_time_argument(arguments[0]);
  const Interval interval = get_interval_argument(arguments[1]);
  return format_timestamp(
      add_interval(time_us, is_subtraction ? -interval : interval, get_zone_argument(arguments[2], time_us)));
}

// Takes a stride, a time and an origin.
Value find_time_bin(Arguments arguments) {
  const Interval stride = get_interval_argument(arguments[0]);
  if (stride.month_count != 0)
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "timestamps cannot be binned into intervals containing months or years");
  const int64_t stride_us = Interval::make_checked(0, 0, stride.get_span_us()).duration_us;
  if (stride_us <= 0)
    throw SqlException(sqlstate::kDatetimeFieldOverflow, "stride must be greater than zero");
  const int64_t time_us = get_time_argument(arguments[1]);
  if (is_infinite_time(time_us)) return format_timestamp(time_us);
  const int64_t remainder_us = (time_us - require_finite_time(get_time_argument(arguments[2]))) % stride_us;
  return format_timestamp(
      add_time_units(time_us, remainder_us < 0 ? remainder_us + stride_us : remainder_us, -1));
}

// Takes the stored forms of the bounds of two periods, which sort as the times do. A bound may be NULL.
Value test_overlap(Arguments arguments) {
  std::array<std::optional<std::string>, 4> bounds;
  for (size_t index = 0; index < bounds.size(); ++index) {
    if (!is_null(arguments[index])) bounds[index] = get_text_argument(arguments[index]);
  }
  for (const size_t start : {0, 2}) {
    if (!bounds[start] || (bounds[start + 1] && bounds[start] > bounds[start + 1]))
      std::swap(bounds[start], bounds[start + 1]);
    if (!bounds[start]) return {};
  }
  if (bounds[0] == bounds[2]) return bounds[1] && bounds[3] ? int64_t{1} : Value();
  const size_t earlier = bounds[0] < bounds[2] ? 0 : 2;
  if (!bounds[earlier + 1]) return {};
  if (bounds[2 - earlier] < bounds[earlier + 1]) return int64_t{1};
  return bounds[3 - earlier] ? int64_t{0} : Value();
}

// The key of a window whose RANGE has an interval as its offset. Takes a value and its type's OID.
Value count_microseconds(Arguments arguments) {
  if (arguments[1] != Value(int64_t{get_type_oid(Type::kInterval)}))
    return require_finite_time(get_time_argument(arguments[0]));
  return Interval::make_checked(0, 0, get_interval_argument(arguments[0]).get_span_us()).duration_us;
}

constexpr bool kUsesTimeZone = true;

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_interval_add", 2, call_strict<combine_intervals<std::plus<>>>},
    {"quorate_interval_subtract", 2, call_strict<combine_intervals<std::minus<>>>},
    {"quorate_interval_multiply", 2, call_strict<scale_interval<std::multiplies<>>>},
    {"quorate_interval_divide", 2, call_strict<scale_interval<std::divides<>>>},
    {"quorate_interval_restrict", 4, call_strict<restrict_argument>},
    {"quorate_interval_trunc", 2, call_strict<truncate_argument>},
    {"quorate_justify_hours", 1, call_strict<justify_argument<true, false>>},
    {"quorate_justify_days", 1, call_strict<justify_argument<false, true>>},
    {"quorate_justify_interval", 1, call_strict<justify_argument<true, true>>},
    {"quorate_subtract_timestamps", 2, call_strict<subtract_timestamps>},
    {"quorate_shift_time", 3, call_strict<shift_time_of_day>},
    {"quorate_age", 2, call_strict<compute_age_argument<false>>},
    {"quorate_local_age", 2, call_strict<compute_age_argument<true>>, kUsesTimeZone},
    {"quorate_make_interval", -1, call_strict<make_interval>},
    {"quorate_make_date", 3, call_strict<make_date>},
    {"quorate_make_time", 3, call_strict<make_time>},
    {"quorate_make_timestamp", 6, call_strict<make_timestamp>},
    {"quorate_make_zoned_timestamp", 7, call_strict<make_zoned_timestamp>, kUsesTimeZone},
    {"quorate_unix_timestamp", 1, call_strict<convert_unix_time>},
    {"quorate_to_zone", 2, call_strict<convert_time_zone<true, false>>},
    {"quorate_from_zone", 2, call_strict<convert_time_zone<false, false>>},
    {"quorate_to_offset", 2, call_strict<convert_time_zone<true, true>>},
    {"quorate_from_offset", 2, call_strict<convert_time_zone<false, true>>},
    {"quorate_zoned_date_trunc", 3, call_strict<truncate_in_zone>},
    {"quorate_zoned_add", 3, call_strict<shift_in_zone<false>>},
    {"quorate_zoned_subtract", 3, call_strict<shift_in_zone<true>>},
    {"quorate_date_bin", 3, call_strict<find_time_bin>},
    {"quorate_overlaps", 4, test_overlap},
    {"quorate_microseconds", 2, call_strict<count_microseconds>},
});

// Takes the first time, the bound, the step, and optionally a zone. Without one, `is_local` chooses the
// session's.
template <bool is_local>
std::unique_ptr<RowSource> open_time_series(Arguments arguments) {
  const int64_t first_us = get_time_argument(arguments[0]);
  const int64_t bound_us = get_time_argument(arguments[1]);
  const Interval step = get_interval_argument(arguments[2]);
  const TimeZone zone = arguments.size() > 3 ? get_zone_argument(arguments[3], first_us)
                        : is_local           ? get_session_time_zone()
                                             : TimeZone();
  if (step.get_span_us() == 0) throw_invalid_argument("step size cannot equal zero");
  return make_generated_source([=, time_us = std::optional<int64_t>()]() mutable -> Value {
    if (time_us == bound_us) return {};
    time_us = time_us ? add_interval(*time_us, step, zone) : first_us;
    return (step.get_span_us() > 0 ? *time_us > bound_us : *time_us < bound_us) ? Value()
                                                                                : format_timestamp(*time_us);
  });
}

constexpr auto kRowFunctions = std::to_array<RowFunction>({
    {"time_series", 3, open_time_series<false>},
    {"time_series", 4, open_time_series<false>},
    {"local_time_series", 3, open_time_series<true>},
});

}  // namespace

std::span<const ScalarFunction> get_interval_functions() {
  return kFunctions;
}

std::span<const RowFunction> get_time_row_functions() {
  return kRowFunctions;
}

}  // namespace quorate::sql
