// Reads an interval in PostgreSQL's, the SQL standard's or ISO 8601's syntax.
#include <fmt/format.h>

#include <cmath>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/datetime.h"
#include "dialect/types/datetime_fields.h"
#include "dialect/types/interval.h"

namespace quorate::sql {
namespace {

using enum TimeUnit;

struct Quantity {
  int64_t count = 0;
  double fraction = 0;  // It has the sign of the whole number.
};

class IntervalParser {
 public:
  IntervalParser(std::string_view text, std::string_view fields) : text_(text), fields_(fields) {}

  Interval parse_text() {
    if (text_.starts_with('P')) {
      read_iso_8601();
    } else {
      read_fields();
    }
    return Interval::make_checked(sign_ * month_count_, sign_ * day_count_, sign_ * duration_us_);
  }

 private:
  [[noreturn]] void throw_syntax_error() const {
    throw SqlException(sqlstate::kInvalidDatetimeFormat,
                       "invalid input syntax for type interval: " + quote_for_message(text_));
  }

  [[noreturn]] void throw_field_overflow() const {
    constexpr const char* kIntervalFieldOverflow = "22015";
    throw SqlException(kIntervalFieldOverflow,
                       "interval field value out of range: " + quote_for_message(text_));
  }

  void check_ranges() const {
    if (day_count_ != static_cast<int32_t>(day_count_) || duration_us_ != static_cast<int64_t>(duration_us_))
      throw_field_overflow();
  }

  // A fraction of a year is rounded to months, and any other carries to smaller units.
  void add_quantity(const Quantity& quantity, TimeUnit unit) {
    const auto [count, fraction] = quantity;
    double fractional_us = 0;
    if (unit >= kDay && count != static_cast<int32_t>(count)) throw_field_overflow();
    if (unit > kMonth) {
      month_count_ += WideCount{count} * get_unit_months(unit) +
                      std::llrint(fraction * static_cast<double>(get_unit_months(unit)));
    } else if (unit >= kDay) {
      const int day_count = unit == kMonth ? kDaysPerIntervalMonth : unit == kWeek ? 7 : 1;
      (unit == kMonth ? month_count_ : day_count_) += unit == kMonth ? count : count * day_count;
      day_count_ += static_cast<int>(fraction * day_count);
      fractional_us = std::fmod(fraction * day_count, 1) * kMicrosecondsPerDay;
    } else {
      duration_us_ += WideCount{count} * get_unit_microseconds(unit);
      fractional_us = fraction * static_cast<double>(get_unit_microseconds(unit));
    }
    // Exactly half a microsecond is dropped.
    duration_us_ += static_cast<int64_t>(fractional_us) + std::llrint(std::fmod(fractional_us, 1));
    check_ranges();
  }

  void use_units(TimeUnit first, TimeUnit last) {
    const uint32_t mask = (2U << static_cast<int>(last)) - (1U << static_cast<int>(first));
    if ((used_units_ & mask) != 0) throw_syntax_error();
    used_units_ |= mask;
  }

  // The unit of a number follows it, so the fields are read from the right.
  void read_fields() {
    const auto fields =
        split_datetime_fields(text_, [](std::string_view word) { return find_time_unit(word).has_value(); });
    if (!fields) throw_syntax_error();
    TimeUnit unit = fields_.empty() ? kSecond : get_time_unit(fields_.substr(fields_.rfind(' ') + 1));
    bool needs_number = false;
    for (auto field = fields->rbegin(); field != fields->rend(); ++field) {
      if (field->kind != FieldKind::kWord) {
        unit =
            contains_character(field->text, ':') ? read_clock(field->text) : read_number(field->text, unit);
        needs_number = false;
      } else if (field->text == "ago" && field == fields->rbegin()) {
        sign_ = -1;
        unit = kEpoch;  // No number can have it.
      } else if (field->text.ends_with("infinity") && fields->size() == 1) {
        throw SqlException(sqlstate::kFeatureNotSupported, "an infinite interval is not supported");
      } else {
        const std::optional<TimeUnit> found = find_time_unit(field->text);
        if (!found || std::exchange(needs_number, true)) throw_syntax_error();
        unit = *found;
      }
    }
    if (used_units_ == 0 || needs_number) throw_syntax_error();
  }

  // These two return the unit that a preceding number has.
  TimeUnit read_clock(std::string_view text) {
    const int sign = consume_prefix(text, "-") ? -1 : 1;
    consume_prefix(text, "+");
    const std::optional<ClockFields> clock = parse_clock_fields(text, fields_ == "minute to second");
    if (!clock) throw_syntax_error();
    if (clock->minutes > 59 || clock->microseconds > 61 * kMicrosecondsPerSecond) throw_field_overflow();
    use_units(kMicrosecond, kHour);
    duration_us_ += sign * (WideCount{clock->hours} * kMicrosecondsPerHour +
                            clock->minutes * kMicrosecondsPerMinute + clock->microseconds);
    check_ranges();
    return kDay;
  }

  TimeUnit read_number(std::string_view text, TimeUnit unit) {
    consume_prefix(text, "+");
    const bool is_negative = text.starts_with('-');
    std::string_view rest = text.substr(is_negative ? 1 : 0);
    Quantity quantity;
    if (!consume_digits(rest).empty() &&
        !parse_number(text.substr(0, text.size() - rest.size()), quantity.count))
      throw_field_overflow();
    if (int months = 0; consume_prefix(rest, "-")) {
      if (!parse_number(rest, months)) throw_syntax_error();
      if (months < 0 || months > 11 || quantity.count != static_cast<int32_t>(quantity.count))
        throw_field_overflow();
      quantity.count = quantity.count * 12 + (is_negative ? -months : months);
      unit = kMonth;
    } else if (const std::optional<double> fraction = parse_fraction(rest)) {
      quantity.fraction = is_negative ? -*fraction : *fraction;
    } else {
      throw_syntax_error();
    }
    if (unit == kQuarter || unit > kMillennium) throw_syntax_error();
    use_units(unit == kSecond && quantity.fraction != 0 ? kMicrosecond : unit, unit);
    add_quantity(quantity, unit);
    return unit == kHour ? kDay : unit;
  }

  Quantity read_iso_number(std::string_view& rest) const {
    double number = 0;
    const auto [end, error] = std::from_chars(rest.begin(), rest.end(), number);
    if (error != std::errc() || !std::isfinite(number)) throw_syntax_error();
    if (std::abs(number) > 1e15) throw_field_overflow();
    rest.remove_prefix(end - rest.begin());
    return {static_cast<int64_t>(number), number - std::trunc(number)};
  }

  // Reads the date or the time, as in 1Y2M, 0001-02-03 or 00010203.
  void read_iso_part(std::string_view rest, bool is_date) {
    const std::array units =
        is_date ? std::array{kYear, kMonth, kDay, kWeek} : std::array{kHour, kMinute, kSecond, kSecond};
    const std::string_view designators = is_date ? "YMDW" : "HMS";
    if (rest.find_first_of(designators) != std::string_view::npos) {
      while (!rest.empty()) {
        const Quantity quantity = read_iso_number(rest);
        const size_t index = rest.empty() ? std::string_view::npos : designators.find(rest.front());
        if (index == std::string_view::npos) throw_syntax_error();
        add_quantity(quantity, units[index]);
        rest.remove_prefix(1);
      }
      return;
    }
    for (size_t index = 0; !rest.empty(); ++index) {
      if (index == 3 || (index > 0 && !consume_prefix(rest, is_date ? "-" : ":"))) throw_syntax_error();
      std::string_view digits = rest.substr(rest.starts_with('-') ? 1 : 0);
      const bool is_compact = index == 0 && consume_digits(digits).size() == (is_date ? 8U : 6U);
      const Quantity quantity = read_iso_number(rest);
      if (is_compact && rest.empty()) {
        add_quantity({quantity.count / 10'000}, units[0]);
        add_quantity({quantity.count / 100 % 100}, units[1]);
        add_quantity({quantity.count % 100}, units[2]);
        add_quantity({0, quantity.fraction}, is_date ? kDay : kMicrosecond);
      } else {
        add_quantity(quantity, units[index]);
      }
    }
  }

  void read_iso_8601() {
    if (text_.size() < 2) throw_syntax_error();
    const auto [date, time] = split_once(text_.substr(1), 'T');
    read_iso_part(date, /*is_date=*/true);
    read_iso_part(time, /*is_date=*/false);
  }

  std::string_view text_;
  std::string_view fields_;
  WideCount month_count_ = 0;
  WideCount day_count_ = 0;
  WideCount duration_us_ = 0;
  int sign_ = 1;
  uint32_t used_units_ = 0;  // A bit for each TimeUnit.
};

}  // namespace

Interval parse_interval(std::string_view text, std::string_view fields) {
  return IntervalParser(text, fields).parse_text();
}

}  // namespace quorate::sql
