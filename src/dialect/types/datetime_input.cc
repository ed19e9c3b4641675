#include "dialect/types/datetime_input.h"

#include <fmt/format.h>

#include <cmath>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/calendar.h"
#include "dialect/types/datetime_fields.h"
#include "dialect/types/types.h"

namespace quorate::sql {
namespace {

// Returns the number, from 1, of the name that `word` is or abbreviates, or else 0.
int find_name(std::span<const std::string_view> names, std::string_view word) {
  const bool may_abbreviate = word.size() == 3 || word == "sept" || word == "tues" || word == "weds" ||
                              word == "thur" || word == "thurs";
  if (may_abbreviate) word = word.substr(0, 3);
  const auto found = std::ranges::find_if(names, [&](std::string_view name) {
    return equals_ignoring_case(may_abbreviate ? name.substr(0, 3) : name, word);
  });
  return found == names.end() ? 0 : static_cast<int>(found - names.begin()) + 1;
}

bool is_any_of(std::string_view word, std::initializer_list<std::string_view> words) {
  return std::ranges::count(words, word) != 0;
}

bool is_keyword(std::string_view word) {
  return find_name(kMonthNames, word) != 0 || find_name(kWeekdayNames, word) != 0 ||
         is_any_of(word, {"t",        "j",         "jd",  "julian",   "am",    "pm",       "ad",  "bc",
                          "at",       "on",        "dst", "allballs", "epoch", "infinity", "now", "today",
                          "tomorrow", "yesterday", "y",   "m",        "d",     "h",        "mm",  "s"});
}

class DatetimeDecoder {
 public:
  DatetimeDecoder(std::string_view text, Type type, TimeZone zone)
      : text_(text), type_(type), session_zone_(zone) {}

  int64_t decode_text() {
    const auto fields = split_datetime_fields(text_, is_keyword);
    if (!fields) throw_syntax_error();
    if (const std::string_view word =
            fields->size() == 1 && type_ != Type::kTime ? std::string_view(fields->front().text) : "";
        word == "epoch") {
      return 0;
    } else if (is_any_of(word, {"infinity", "+infinity", "-infinity"})) {
      return word.starts_with('-') ? kInfinitePastUs : kInfiniteFutureUs;
    }
    for (const DatetimeField& field : *fields) {
      const bool may_be_date =
          type_ != Type::kTime ||
          (&field == fields->data() && fields->size() > 1 &&
           (fields->back().kind == FieldKind::kDate || (*fields)[1].kind == FieldKind::kTime));
      read_field(field, may_be_date);
    }
    if (prefix_ != Prefix::kNone) throw_syntax_error();
    check_date_order();
    const int64_t time_of_day_us = get_time_of_day();
    if (type_ == Type::kTime && !has_any(kDate)) {
      // Without a date, a region has no one offset.
      if (!has_any(kClock) || (contains_character(zone_name_, '/') && !zone_name_.starts_with("etc/")))
        throw_syntax_error();
      find_zone(0);
      return time_of_day_us;
    }
    // The output of the last instants has this date in UTC.
    if (type_ == Type::kTimestampTz && std::tuple(year_, month_, day_) == std::tuple(10'000, 1, 1) &&
        !is_before_year_1_) {
      const int64_t local_us =
          get_time_us(absl::CivilDay(9999, 12, 31)) + kMicrosecondsPerDay + time_of_day_us;
      return check_instant(local_us -
                           find_zone(local_us).get_offset_at_local(local_us / kMicrosecondsPerSecond) *
                               kMicrosecondsPerSecond);
    }
    const int64_t date_us = get_date();
    const TimeZone zone = find_zone(date_us + time_of_day_us);
    if (type_ == Type::kTime && !has_any(kClock)) throw_syntax_error();
    if (type_ == Type::kDate || type_ == Type::kTime) return type_ == Type::kDate ? date_us : time_of_day_us;
    return convert_to_utc(date_us + time_of_day_us, type_ == Type::kTimestampTz ? zone : TimeZone());
  }

 private:
  enum Part : uint32_t {
    kYear = 1,
    kMonth = 2,
    kDay = 4,
    kDate = kYear | kMonth | kDay,
    kClock = 8,
    kZone = 16,
    kMeridiem = 32,
    kEra = 64,
    kWeekday = 128,
    kDaylightSaving = 256
  };
  enum class Prefix { kNone, kTime, kJulianDay };  // A word that gives the next field its meaning.

  [[noreturn]] void throw_syntax_error() const {
    throw SqlException(Error{.sqlstate = sqlstate::kInvalidDatetimeFormat,
                             .message = fmt::format("invalid input syntax for type {}: {}",
                                                    format_type_name({type_}), quote_for_message(text_)),
                             .hint = type_ == Type::kTime
                                         ? "Use the 24-hour clock, such as 23:30 or 23:30:00.25."
                                         : "Use ISO 8601, such as 2026-04-15 or 2026-04-15 23:30:00-04:00."});
  }

  [[noreturn]] void throw_field_overflow() const {
    throw SqlException(sqlstate::kDatetimeFieldOverflow,
                       "date/time field value out of range: " + quote_for_message(text_));
  }

  bool has_any(uint32_t parts) const { return (parts_ & parts) != 0; }
  bool has_all(uint32_t parts) const { return (parts_ & parts) == parts; }

  void add_parts(uint32_t parts) {
    if (has_any(parts)) throw_syntax_error();
    parts_ |= parts;
  }

  int parse_digits(std::string_view digits) const {
    int number = 0;
    if (digits.empty() || !std::ranges::all_of(digits, absl::ascii_isdigit)) throw_syntax_error();
    if (!parse_number(digits, number)) throw_field_overflow();
    return number;
  }

  int64_t scale_fraction(std::string_view text, int64_t unit_us) const {
    const std::optional<double> fraction = parse_fraction(text);
    if (!fraction) throw_syntax_error();
    const double scaled_us = *fraction * static_cast<double>(unit_us);
    return unit_us == kMicrosecondsPerDay ? static_cast<int64_t>(scaled_us) : std::llrint(scaled_us);
  }

  void read_field(const DatetimeField& field, bool may_be_date) {
    const std::string_view text = field.text;
    if (field.kind == FieldKind::kWord) return read_word(text);
    if (field.kind == FieldKind::kSigned) return read_offset(text);
    const Prefix prefix = std::exchange(prefix_, Prefix::kNone);
    if (field.kind == FieldKind::kTime) {
      const std::optional<ClockFields> clock = parse_clock_fields(text);
      if (!clock || prefix == Prefix::kJulianDay) throw_syntax_error();
      clock_ = *clock;
      return add_parts(kClock);
    }
    const bool is_time = prefix == Prefix::kTime || !may_be_date;
    if (field.kind == FieldKind::kNumber) {
      if (prefix == Prefix::kJulianDay) return read_julian_day(text);
      const size_t digit_count = split_once(text, '.').first.size();
      if (!is_time && digit_count < text.size() && !has_any(kDate)) return read_date(text);
      if (is_time || (digit_count < text.size() ? digit_count > 2
                                                : digit_count >= 6 && (!has_any(kDate) || !has_any(kClock))))
        return read_compact_number(text, is_time);
      return read_number(text, has_month_name_);
    }
    if (prefix == Prefix::kNone && may_be_date && !has_all(kMonth | kDay)) return read_date(text);
    if (!absl::ascii_isdigit(text.front())) return read_zone_name(text);
    // A number that an offset follows.
    const std::string_view number = split_once(text, '-').first;
    read_offset(text.substr(number.size()));
    if (prefix == Prefix::kJulianDay) return read_julian_day(number);
    read_compact_number(number, is_time);
  }

  void read_word(std::string_view word) {
    if (const int month = find_name(kMonthNames, word); month != 0 && type_ != Type::kTime) {
      // The number before it was the day.
      const bool follows_day =
          has_any(kMonth) && !has_month_name_ && !has_any(kDay) && month_ >= 1 && month_ <= 31;
      add_parts(follows_day ? kDay : kMonth);
      if (follows_day) day_ = month_;
      is_month_assumed_ = false;
      month_ = month;
      has_month_name_ = true;
    } else if (find_name(kWeekdayNames, word) != 0 && type_ != Type::kTime) {
      add_parts(kWeekday);
    } else if (word == "am" || word == "pm") {
      add_parts(kMeridiem);
      is_afternoon_ = word == "pm";
    } else if (word == "ad" || word == "bc") {
      add_parts(kEra);
      is_before_year_1_ = word == "bc";
    } else if (is_any_of(word, {"t", "j", "jd", "julian"})) {
      if (prefix_ != Prefix::kNone || (word == "t" && type_ != Type::kTime && !has_all(kDate)))
        throw_syntax_error();
      prefix_ = word == "t" ? Prefix::kTime : Prefix::kJulianDay;
    } else if (word == "allballs") {
      add_parts(kClock | kZone);
    } else if (word == "dst") {
      add_parts(kDaylightSaving);
    } else if (is_any_of(word, {"now", "today", "tomorrow", "yesterday"})) {
      throw SqlException(Error{
          .sqlstate = sqlstate::kFeatureNotSupported,
          .message = fmt::format("\"{}\" is supported only as a whole literal, outside definitions", word),
          .hint = "Use now() or CURRENT_DATE."});
    } else if (word != "at" && word != "on") {
      read_zone_name(word);
    }
  }

  void read_zone_name(std::string_view name) {
    add_parts(kZone);
    zone_name_ = name;
  }

  void read_offset(std::string_view text) {
    const int sign = text.starts_with('-') ? -1 : 1;
    if (text.size() < 2) throw_syntax_error();
    const auto [hour_text, rest] = split_once(text.substr(1), ':');
    const auto [minute_text, second_text] = split_once(rest, ':');
    int hours = parse_digits(hour_text);
    int minutes = minute_text.empty() ? 0 : parse_digits(minute_text);
    const int seconds = second_text.empty() ? 0 : parse_digits(second_text);
    if (hour_text.size() > 2 && rest.empty()) minutes = std::exchange(hours, hours / 100) % 100;
    if (hours > 15 || minutes > 59 || seconds > 59)
      throw SqlException(sqlstate::kInvalidTimeZoneDisplacementValue,
                         "time zone displacement out of range: " + quote_for_message(text_));
    add_parts(kZone);
    offset_s_ = sign * (hours * 3600 + minutes * 60 + seconds);
  }

  void read_julian_day(std::string_view text) {
    const absl::CivilDay date = absl::CivilDay() + (parse_digits(consume_digits(text)) - kUnixEpochJulianDay);
    std::tie(year_, month_, day_) = std::tuple(date.year(), date.month(), date.day());
    add_parts(text.empty() ? kDate : kDate | kClock);
    const int64_t time_us = scale_fraction(text, kMicrosecondsPerDay);
    if (!text.empty())
      clock_ = {time_us / kMicrosecondsPerHour, time_us / kMicrosecondsPerMinute % 60,
                time_us % kMicrosecondsPerMinute};
  }

  // An index may contain this conversion, so the session may only refuse it, and not change its result.
  void check_date_order() const {
    if (!(is_month_assumed_ || has_short_year_) || !get_session_time_zone().has_other_date_order()) return;
    throw SqlException(Error{.sqlstate = sqlstate::kFeatureNotSupported,
                             .message = fmt::format("the date {} depends on the field order of DateStyle, "
                                                    "and only MDY is supported for such input",
                                                    quote_for_message(text_)),
                             .hint = "Write it as 2026-02-01, or use to_date(text, 'DD/MM/YYYY')."});
  }

  // Reads three parts with delimiters, or a year and a day of the year. A month's name decides the order.
  void read_date(std::string_view text) {
    std::vector<std::string_view> numbers;
    bool has_month_name = false;
    while (!text.empty()) {
      text = {std::ranges::find_if(text, absl::ascii_isalnum), text.end()};
      if (text.empty()) throw_syntax_error();
      const std::string_view part(
          text.begin(),
          std::ranges::find_if_not(
              text, absl::ascii_isdigit(text.front()) ? absl::ascii_isdigit : absl::ascii_isalpha));
      text.remove_prefix(std::min(part.size() + 1, text.size()));
      if (absl::ascii_isdigit(part.front())) {
        numbers.push_back(part);
        continue;
      }
      month_ = find_name(kMonthNames, part);
      if (month_ == 0) throw_syntax_error();
      add_parts(kMonth);
      has_month_name = true;
    }
    for (const std::string_view number : numbers) read_number(number, has_month_name);
    if ((parts_ & ~kZone) != kDate) throw_syntax_error();
  }

  void read_number(std::string_view text, bool has_month_name) {
    const uint32_t date_parts = parts_ & kDate;
    if (date_parts == kDate) return read_compact_number(text, /*is_time=*/true);
    const int number = parse_digits(text);
    const bool is_long = text.size() > 2;
    if (text.size() == 3 && date_parts == kYear && number >= 1 && number <= 366) {
      day_of_year_ = number;
      return add_parts(kMonth | kDay);
    }
    if (date_parts == (kYear | kMonth) && has_month_name && is_long && has_short_year_) {
      day_ = std::exchange(year_, number);
      has_short_year_ = false;
      return add_parts(kDay);
    }
    const bool is_year = date_parts == (kMonth | kDay) ||
                         (is_long && (date_parts == 0 || (date_parts == kMonth && has_month_name)));
    const Part part = is_year ? kYear : has_any(kMonth) ? kDay : kMonth;
    (part == kYear ? year_ : part == kMonth ? month_ : day_) = number;
    if (is_year) has_short_year_ = !is_long;
    is_month_assumed_ |= part == kMonth && date_parts == 0;
    add_parts(part);
  }

  // Reads a date or a time without delimiters.
  void read_compact_number(std::string_view text, bool is_time) {
    const std::string_view digits = consume_digits(text);
    if (text.empty() && !is_time && !has_all(kDate) && digits.size() >= 6) {
      year_ = parse_digits(digits.substr(0, digits.size() - 4));
      month_ = parse_digits(digits.substr(digits.size() - 4, 2));
      day_ = parse_digits(digits.substr(digits.size() - 2));
      has_short_year_ = digits.size() == 6;
      return add_parts(kDate);
    }
    if (digits.size() != 4 && digits.size() != 6) throw_syntax_error();
    clock_ = {parse_digits(digits.substr(0, 2)), parse_digits(digits.substr(2, 2)),
              (digits.size() == 6 ? parse_digits(digits.substr(4)) * kMicrosecondsPerSecond : 0) +
                  scale_fraction(text, kMicrosecondsPerSecond)};
    add_parts(kClock);
  }

  int64_t get_time_of_day() const {
    if (clock_.hours > (has_any(kMeridiem) ? 12 : 24) || clock_.minutes > 59 ||
        clock_.microseconds > 61 * kMicrosecondsPerSecond)
      throw_field_overflow();
    const int64_t hours = has_any(kMeridiem) ? clock_.hours % 12 + (is_afternoon_ ? 12 : 0) : clock_.hours;
    const int64_t time_us =
        hours * kMicrosecondsPerHour + clock_.minutes * kMicrosecondsPerMinute + clock_.microseconds;
    if (time_us > kMicrosecondsPerDay) throw_field_overflow();
    return time_us;
  }

  int64_t get_date() const {
    if ((has_any(kMonth) && day_of_year_ == 0 && (month_ < 1 || month_ > 12)) || (has_any(kDay) && day_ > 31))
      throw_field_overflow();
    if (!has_all(kDate)) throw_syntax_error();
    const int64_t year = is_before_year_1_ ? 1 - year_
                         : has_short_year_ ? year_ + (year_ < 70 ? 2000 : 1900)
                                           : year_;
    if (day_of_year_ != 0) return get_time_us(absl::CivilDay(year, 1, day_of_year_));
    const absl::CivilDay date(year, month_, day_);
    if (date.day() != day_ || (year_ == 0 && (is_before_year_1_ || !has_short_year_))) throw_field_overflow();
    return get_time_us(date);
  }

  TimeZone find_zone(int64_t local_us) const {
    const int64_t time_s = local_us / kMicrosecondsPerSecond;
    std::optional<TimeZone> zone = has_any(kZone) ? TimeZone::make_fixed(offset_s_) : session_zone_;
    if (!zone_name_.empty()) zone = TimeZone::parse_specification(zone_name_, session_zone_, time_s);
    if (!zone && std::ranges::all_of(zone_name_, absl::ascii_isalpha)) throw_syntax_error();
    if (!zone)
      throw SqlException(sqlstate::kDataException,
                         fmt::format("time zone {} not recognized", quote_for_message(zone_name_)));
    if (!has_any(kDaylightSaving)) return *zone;
    if (!has_any(kZone) || *zone != TimeZone::make_fixed(zone->get_offset_at_utc(time_s)))
      throw_syntax_error();
    return TimeZone::make_fixed(zone->get_offset_at_utc(time_s) + 3600);
  }

  std::string_view text_;
  Type type_;
  TimeZone session_zone_;
  uint32_t parts_ = 0;  // Those that have been read.
  Prefix prefix_ = Prefix::kNone;
  int64_t year_ = 0;
  int64_t month_ = 0;
  int64_t day_ = 0;
  int day_of_year_ = 0;
  ClockFields clock_;
  int32_t offset_s_ = 0;
  std::string zone_name_;
  bool has_month_name_ = false;
  bool has_short_year_ = false;
  bool is_month_assumed_ = false;  // Only the order MDY made the first number a month.
  bool is_afternoon_ = false;
  bool is_before_year_1_ = false;
};

}  // namespace

int64_t decode_datetime(std::string_view text, Type type, TimeZone zone) {
  return DatetimeDecoder(text, type, zone).decode_text();
}

}  // namespace quorate::sql
