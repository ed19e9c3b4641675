// to_timestamp and to_date.
#include <fmt/format.h>

#include <map>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/functions/time_pattern.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/calendar.h"
#include "dialect/types/datetime_fields.h"
#include "dialect/types/datetime_input.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_format_error(std::string message) {
  throw SqlException(sqlstate::kInvalidDatetimeFormat, std::move(message));
}

bool is_separator(char character) {
  return absl::ascii_ispunct(character);
}

// The number of digits of a keyword that an adjacent one follows, or 0 if the keyword is no number.
size_t get_digit_count(const std::string& name) {
  if (name.starts_with("FF")) return name.back() - '0';
  if (name.starts_with("HH") || name == "TZM") return 2;
  if (name == "MS" || name == "IDDD") return 3;
  if (name == "US" || name == "ID") return name == "US" ? 6 : 1;
  constexpr std::array<std::string_view, 21> kNumbers = {"CC",   "DDD", "DD", "D",  "IW",   "IYYY", "IYY",
                                                         "IY",   "I",   "J",  "MI", "MM",   "Q",    "SSSSS",
                                                         "SSSS", "SS",  "WW", "W",  "YYYY", "YYY",  "YY"};
  return name.starts_with('Y') || std::ranges::count(kNumbers, name) != 0 ? name.size() : 0;
}

class TimePatternParser {
 public:
  explicit TimePatternParser(std::string_view text) : text_(text), rest_(text) {}

  void read_pattern(std::span<const TimePatternItem> items) {
    bool is_exact = false;  // After FX.
    for (size_t index = 0; index < items.size() && !rest_.empty(); ++index) {
      const TimePatternItem& item = items[index];
      is_exact |= item.name == "FX";
      if (!is_exact && (item.is_keyword || index == 0)) skip_spaces();
      if (!item.is_keyword) {
        skip_literal(item, is_exact);
      } else if (item.name != "FX") {
        const TimePatternItem* next = index + 1 < items.size() ? &items[index + 1] : nullptr;
        const bool precedes_digit =
            next != nullptr && (next->is_keyword ? get_digit_count(next->name) != 0 || next->name == "RM"
                                                 : absl::ascii_isdigit(next->text.front()));
        read_keyword(item, precedes_digit && !item.is_unpadded && item.ordinal_suffix.empty());
        if (!item.ordinal_suffix.empty()) rest_.remove_prefix(get_text_prefix(rest_, 2).size());
        surplus_count_ = 0;
        if (!is_exact) skip_spaces();
      }
    }
  }

  int64_t get_time(bool is_date) const {
    const int64_t date_us = get_date();
    int64_t hours = get_field("HH24") != 0 ? get_field("HH24") : get_field("SSSS") / 3600;
    if (has_12_hour_clock_) {
      if (hours < 1 || hours > 12)
        throw_format_error(fmt::format("hour \"{}\" is invalid for the 12-hour clock", hours));
      hours = hours % 12 + 12 * get_field("PM");
    }
    const int64_t minutes = get_field("MI") != 0 ? get_field("MI") : get_field("SSSS") / 60 % 60;
    const int64_t seconds = get_field("SS") != 0 ? get_field("SS") : get_field("SSSS") % 60;
    const int64_t fraction_us = get_field("MS") + get_field("US");
    check_range(std::min({hours, minutes, seconds, fraction_us}) >= 0 && hours < 24 && minutes < 60 &&
                seconds < 60 && fraction_us < kMicrosecondsPerSecond);
    if (is_date) return date_us;
    const int64_t local_us =
        date_us + ((hours * 60 + minutes) * 60 + seconds) * kMicrosecondsPerSecond + fraction_us;
    if (std::min(get_field("TZH"), get_field("TZM")) < 0 || get_field("TZH") > 15 || get_field("TZM") > 59)
      throw SqlException(sqlstate::kInvalidTimeZoneDisplacementValue,
                         "time zone displacement out of range: " + quote_for_message(text_));
    TimeZone zone = get_session_time_zone();
    if (!zone_name_.empty())
      zone = *TimeZone::parse_specification(zone_name_, zone, local_us / kMicrosecondsPerSecond);
    if (zone_sign_ != 0)
      zone = TimeZone::make_fixed(
          static_cast<int32_t>(zone_sign_ * (get_field("TZH") * 3600 + get_field("TZM") * 60)));
    return round_time(convert_to_utc(local_us, zone), precision_, kPostgresEpochUs);
  }

 private:
  void check_range(bool is_in_range) const {
    if (!is_in_range)
      throw SqlException(sqlstate::kDatetimeFieldOverflow,
                         "date/time field value out of range: " + quote_for_message(text_));
  }

  [[noreturn]] void throw_invalid_value(const TimePatternItem& item) const {
    throw_format_error(fmt::format("invalid value {} for \"{}\"", quote_for_message(rest_), item.text));
  }

  int64_t get_field(const std::string& name) const {
    const auto entry = fields_.find(name);
    return entry != fields_.end() ? entry->second : 0;
  }

  void set_field(const std::string& name, int64_t value) {
    if (get_field(name) != 0 && get_field(name) != value)
      throw_format_error(fmt::format("conflicting values for \"{}\" field in formatting string", name));
    fields_[name] = value;
  }

  void skip_spaces() {
    for (; !rest_.empty() && absl::ascii_isspace(rest_.front()); ++surplus_count_) rest_.remove_prefix(1);
  }

  void skip_literal(const TimePatternItem& item, bool is_exact) {
    if (rest_.empty()) return;
    const auto is_gap = [](char character) {
      return absl::ascii_isspace(character) || is_separator(character);
    };
    if (!is_exact && !item.is_quoted && is_gap(item.text.front())) {
      if (is_gap(rest_.front())) {
        rest_.remove_prefix(1);
      } else {
        --surplus_count_;
      }
    } else if (!is_exact && surplus_count_ > 0) {
      --surplus_count_;
    } else {
      rest_.remove_prefix(get_text_prefix(rest_, 1).size());
    }
  }

  // Returns the number and the count of its characters. With `is_fixed`, that must be `digit_count`.
  std::pair<int64_t, size_t> read_number(const TimePatternItem& item, size_t digit_count, bool is_fixed) {
    const size_t earlier_size = rest_.size();
    rest_ = strip_leading_whitespace(rest_);
    std::string_view input = is_fixed ? rest_.substr(0, digit_count) : rest_;
    const size_t input_size = input.size();
    const int sign = consume_prefix(input, "-") ? -1 : 1;
    if (sign > 0) consume_prefix(input, "+");
    const std::string_view digits = consume_digits(input);
    if (digits.empty() || (is_fixed && (input_size < digit_count || !input.empty())))
      throw_invalid_value(item);
    int32_t number = 0;
    check_range(parse_number(digits, number));
    rest_.remove_prefix(input_size - input.size());
    return {sign * number, earlier_size - rest_.size()};
  }

  // Returns the index of the longest of `names` that is next.
  template <typename Names>
  int64_t read_name(const TimePatternItem& item, const Names& names,
                    size_t max_size = std::string_view::npos) {
    std::pair<size_t, int64_t> best;
    for (size_t index = 0; index < names.size(); ++index) {
      const std::string_view name = std::string_view(names[index]).substr(0, max_size);
      if (equals_ignoring_case(rest_.substr(0, name.size()), name))
        best = std::max(best, {name.size(), index});
    }
    if (best.first == 0) throw_invalid_value(item);
    rest_.remove_prefix(best.first);
    return best.second;
  }

  void choose_calendar(const std::string& name) {
    const bool is_iso = name.starts_with('I');
    if (!is_iso && (name == "J" || name.find_first_of("DMRWY") != 0 || name == "MI" || name == "MS" ||
                    name == "DAY" || name == "DY"))
      return;
    if (is_iso_.value_or(is_iso) != is_iso) throw_format_error("invalid combination of date conventions");
    is_iso_ = is_iso;
  }

  void read_keyword(const TimePatternItem& item, bool is_fixed) {
    const std::string& name = item.name;
    choose_calendar(name);
    if (name == "TZ" || name == "TZH" || name == "OF") return read_zone(item, is_fixed);
    if (name == "Y,YYY") {
      const int64_t thousands = read_number(item, 1, false).first;
      if (!consume_prefix(rest_, ",")) throw_invalid_value(item);
      return set_field("YYYY", thousands * 1000 + read_number(item, 3, true).first);
    }
    if (get_digit_count(name) == 0) return read_word(item);
    auto [number, size] = read_number(item, get_digit_count(name), is_fixed);
    if (name.ends_with('Y') || name == "I") {
      year_digit_count_ = name.size();
      // A short year is the one nearest to 2020.
      if (name.size() < 4 && size < 4)
        number += number < 70 ? 2000 : number < 100 ? 1900 : number < 520 ? 2000 : number < 1000 ? 1000 : 0;
      return set_field("YYYY", number);
    }
    if (name == "MS" || name == "US" || name.starts_with("FF")) {
      if (name.starts_with("FF")) precision_ = name.back() - '0';
      for (size = name == "MS" ? std::min<size_t>(size, 3) : size; size < 6; ++size) number *= 10;
      return set_field(name == "MS" ? name : "US", number);
    }
    has_12_hour_clock_ |= name == "HH" || name == "HH12";
    if (name == "TZM" && zone_sign_ == 0) zone_sign_ = 1;
    if (name == "ID") return set_field("D", number >= 7 ? 1 : number + 1);
    set_field(name.starts_with("HH") ? "HH24"
              : name == "IW"         ? "WW"
              : name == "IDDD"       ? "DDD"
                                     : name.substr(0, 4),
              number);
  }

  void read_word(const TimePatternItem& item) {
    const std::string& name = item.name;
    const bool has_points = name.ends_with('.');
    if (name.starts_with("MON"))
      return set_field("MM", 1 + read_name(item, kMonthNames, name == "MON" ? 3 : 9));
    if (name.starts_with('D'))
      return set_field("D", 1 + read_name(item, kWeekdayNames, name == "DY" ? 3 : 9));
    if (name == "RM")
      return set_field("MM", 1 + read_name(item, std::array{"i", "ii", "iii", "iv", "v", "vi", "vii", "viii",
                                                            "ix", "x", "xi", "xii"}));
    if (!contains_character(name, 'M'))
      return set_field("BC",
                       read_name(item, has_points ? std::array{"a.d.", "b.c."} : std::array{"ad", "bc"}));
    has_12_hour_clock_ = true;
    set_field("PM", read_name(item, has_points ? std::array{"a.m.", "p.m."} : std::array{"am", "pm"}));
  }

  void read_zone(const TimePatternItem& item, bool is_fixed) {
    if (item.name == "TZ" && !rest_.empty() && absl::ascii_isalpha(rest_.front())) {
      zone_name_ = {rest_.begin(), std::ranges::find_if_not(rest_.substr(0, 6), absl::ascii_isalpha)};
      while (!zone_name_.empty() && !TimeZone::parse_specification(zone_name_, get_session_time_zone(), 0))
        zone_name_.remove_suffix(1);
      if (zone_name_.empty()) throw_invalid_value(item);
      return rest_.remove_prefix(zone_name_.size());
    }
    // A separator of the pattern may have consumed the minus sign.
    const bool has_sign = !rest_.empty() && contains_character("+- ", rest_.front());
    zone_sign_ = (has_sign ? rest_.front() == '-'
                           : surplus_count_ > 0 && text_[text_.size() - rest_.size() - 1] == '-')
                     ? -1
                     : 1;
    rest_.remove_prefix(has_sign ? 1 : 0);
    set_field("TZH", read_number(item, 2, is_fixed).first);
    if (item.name != "TZH" && consume_prefix(rest_, ":"))
      set_field("TZM", read_number(item, 2, is_fixed).first);
  }

  int64_t get_year() const {
    const int64_t century = get_field("CC");
    int64_t year = get_field("YYYY");
    if (century != 0 && year == 0) {
      year = (century - 1) * 100 + 1;
    } else if (century != 0 && year_digit_count_ <= 2) {
      year = year % 100 != 0 ? (century - 1) * 100 + year % 100 : century * 100;
    }
    return get_field("BC") != 0 ? -year : year;
  }

  int64_t get_date() const {
    if (get_field("J") != 0)
      return add_time_units(0, get_field("J") - kUnixEpochJulianDay, kMicrosecondsPerDay);
    const int64_t year = get_year();
    const absl::CivilDay first_day(year, 1, 1);
    const int64_t week = get_field("WW");
    int64_t day_of_year = week != 0 ? (week - 1) * 7 + 1 : get_field("DDD");
    if (is_iso_.value_or(false) && day_of_year != 0) {
      const absl::CivilDay first_monday = absl::PrevWeekday(first_day + 4, absl::Weekday::monday);
      return get_time_us(first_monday + (day_of_year - 1 +
                                         (week != 0 && get_field("D") != 0 ? (get_field("D") + 5) % 7 : 0)));
    }
    int64_t month = get_field("MM");
    int64_t day = get_field("W") != 0 ? (get_field("W") - 1) * 7 + 1 : get_field("DD");
    check_range(month >= 0 && day >= 0);
    if (day_of_year != 0) {
      const absl::CivilDay date = first_day + (day_of_year - 1);
      check_range(date.year() == year);
      if (month <= 1) month = date.month();
      if (day <= 1) day = date.day();
    }
    const absl::CivilDay date(year, std::max<int64_t>(month, 1), std::max<int64_t>(day, 1));
    check_range(date.year() == year && (month == 0 || date.month() == month) &&
                (day == 0 || date.day() == day));
    return get_time_us(date);
  }

  std::string_view text_;
  std::string_view rest_;
  std::map<std::string, int64_t> fields_;  // By the name of a keyword. 0 means absent.
  int surplus_count_ = 0;  // The skipped characters of the text that no item of the pattern has matched.
  std::optional<bool> is_iso_;
  size_t year_digit_count_ = 0;
  bool has_12_hour_clock_ = false;
  int precision_ = 6;
  int zone_sign_ = 0;
  std::string_view zone_name_;
};

}  // namespace

int64_t parse_formatted_time(std::string_view text, std::string_view pattern, bool is_date) {
  TimePatternParser parser(text);
  parser.read_pattern(split_time_pattern(pattern));
  return parser.get_time(is_date);
}

}  // namespace quorate::sql
