// Time zones, from a copy of the IANA database that is part of the program. Thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace quorate::sql {

// Follows the name of a session's zone if its DateStyle is DMY or YMD. Both settings decide how a text
// becomes a time, so log entries, plans and definitions keep them together.
inline constexpr std::string_view kOtherDateOrderSuffix = ";not MDY";

// A region of the IANA database, or a fixed offset. The default is UTC. Offsets are seconds east of UTC.
class TimeZone {
 public:
  // Takes a region's name in any case, a number of hours east of UTC, or POSIX's syntax without daylight
  // saving time, such as GMT+05:30, in which a positive offset is west. Stores the name that PostgreSQL
  // would show in `canonical_name`, which is itself a valid name.
  static std::optional<TimeZone> parse_name(std::string_view name, std::string* canonical_name = nullptr);

  // Takes the zone of AT TIME ZONE or of a literal: an abbreviation, a region's name or POSIX's syntax, in
  // which
  // a bare offset counts west too. An abbreviation that `session_zone` has used means its offset at `time_s`,
  // which is in UTC unless `is_local_time`.
  static std::optional<TimeZone> parse_specification(std::string_view name, TimeZone session_zone,
                                                     int64_t time_s, bool is_local_time = true);
  static TimeZone make_fixed(int32_t offset_s) {
    TimeZone zone;
    zone.fixed_offset_s_ = offset_s;
    return zone;
  }

  // Such as EST or +05.
  std::string get_abbreviation(int64_t unix_time_s) const;
  bool is_utc() const { return region_index_ < 0 && fixed_offset_s_ == 0; }
  bool has_other_date_order() const { return has_other_date_order_; }
  int32_t get_offset_at_utc(int64_t unix_time_s) const;
  // As in PostgreSQL, a skipped local time has the offset before the transition, and a repeated one the
  // offset after it.
  int32_t get_offset_at_local(int64_t local_time_s) const;

  bool operator==(const TimeZone&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, TimeZone zone) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), zone.region_index_, zone.fixed_offset_s_,
                          zone.has_other_date_order_);
  }

 private:
  friend class TimeZoneScope;

  int32_t region_index_ = -1;
  int32_t fixed_offset_s_ = 0;  // Applies if `region_index_` is negative.
  bool has_other_date_order_ = false;
};

// Formats an offset as PostgreSQL does: +00, -03:30 or -04:56:02.
std::string format_utc_offset(int32_t offset_s);
// PostgreSQL's name for the zone with that fixed offset, such as <-03:30>+03:30.
std::string format_fixed_zone_name(int32_t offset_s);

// The release of the embedded database, such as "2025b".
std::string_view get_time_zone_data_version();

// The zone of the statement that this thread translates, executes or renders. UTC outside a TimeZoneScope.
TimeZone get_session_time_zone();

// Sets the result of get_session_time_zone during its lifetime. Must not span a coroutine's suspension.
class TimeZoneScope {
 public:
  // An empty `name` means UTC, and kOtherDateOrderSuffix may follow. Throws SqlException if
  // TimeZone::parse_name refuses it.
  explicit TimeZoneScope(std::string_view name);
  TimeZoneScope(const TimeZoneScope&) = delete;
  TimeZoneScope& operator=(const TimeZoneScope&) = delete;
  ~TimeZoneScope();

 private:
  TimeZone previous_zone_;
};

}  // namespace quorate::sql
