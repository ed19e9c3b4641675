// to_char of times and intervals.
#include <absl/strings/str_split.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/text.h"
#include "dialect/functions/time_pattern.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/calendar.h"
#include "dialect/types/datetime_input.h"

namespace quorate::sql {
namespace {

std::span<const std::string_view> get_keywords() {
  static const std::vector<std::string> kNames = [] {
    std::vector<std::string> names = {"Month", "Mon", "Day", "Dy", "FM", "fm", "TM", "tm", "TH", "th", "SP"};
    for (const auto name :
         absl::StrSplit("A.D. A.M. AD AM B.C. BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH "
                        "IDDD ID IW IYYY IYY IY I J MI MM MONTH MON MS OF P.M. PM Q RM SSSSS SSSS SS TZH TZM "
                        "TZ US WW W Y,YYY YYYY YYY YY Y",
                        ' '))
      names.insert(names.end(), {std::string(name), absl::AsciiStrToLower(name)});
    std::ranges::sort(names, std::greater(), &std::string::size);
    return names;
  }();
  static const std::vector<std::string_view> kKeywords(kNames.begin(), kNames.end());
  return kKeywords;
}

// The fields of an interval may be negative, and its hours exceed a day.
struct TimeFields {
  int64_t year = 0;
  int64_t month = 0;
  int64_t day = 0;
  int64_t day_of_year = 0;
  int64_t duration_us = 0;
  std::optional<int64_t> local_us;  // Absent for an interval.
  int32_t offset_s = 0;
  std::string zone_abbreviation;
};

class TimeFormatter {
 public:
  explicit TimeFormatter(TimeFields fields) : fields_(std::move(fields)) {}

  Value format_pattern(std::string_view pattern) const {
    if (pattern.empty()) return {};
    std::string text;
    for (const auto items = parse_repeated_text<split_time_pattern>(pattern);
         const TimePatternItem& item : *items) {
      std::optional<std::string> number = item.is_keyword ? format_number(item) : std::nullopt;
      if (number && !item.ordinal_suffix.empty())
        *number += format_ordinal_suffix(*number, item.ordinal_suffix);
      check_value_size(text.append(number            ? *number
                                   : item.is_keyword ? format_word(item)
                                                     : std::string(item.text))
                           .size());
    }
    return text;
  }

 private:
  int64_t get_local_time() const {
    if (fields_.local_us) return *fields_.local_us;
    throw SqlException(sqlstate::kInvalidDatetimeFormat,
                       "invalid format specification for an interval value");
  }

  std::optional<std::string> format_number(const TimePatternItem& item) const {
    const std::string_view name = item.name;
    // A sign adds to the width, except in the fields that pass `has_fixed_width`.
    const auto pad = [&](int64_t number, size_t width, bool has_fixed_width = false) {
      return fmt::format(FMT_COMPILE("{:0{}}"), number,
                         item.is_unpadded ? 0 : width + (number < 0 && !has_fixed_width ? 1 : 0));
    };
    const auto pad_year = [&](int64_t year) {
      return pad(name.size() == 4 ? year : year % std::array{10, 100, 1000}[name.size() - 1], name.size());
    };
    const int64_t hours = fields_.duration_us / kMicrosecondsPerHour;
    if (name == "HH24") return pad(hours, 2);
    if (name.starts_with("HH")) return pad(hours % 12 == 0 ? 12 : hours % 12, hours < 0 ? 3 : 2, true);
    if (name == "MI") return pad(fields_.duration_us / kMicrosecondsPerMinute % 60, 2);
    if (name == "SS") return pad(fields_.duration_us / kMicrosecondsPerSecond % 60, 2);
    if (name.starts_with("SSSS")) return pad(fields_.duration_us / kMicrosecondsPerSecond, 0);
    if (name == "MS" || name == "US" || name.starts_with("FF")) {
      const int digit_count = name == "MS" ? 3 : name == "US" ? 6 : name.back() - '0';
      return fmt::format("{:0{}}",
                         fields_.duration_us % kMicrosecondsPerSecond /
                             std::array{100'000, 10'000, 1000, 100, 10, 1}[digit_count - 1],
                         digit_count);
    }
    if (name == "MM") return pad(fields_.month, 2);
    if (name == "DD") return pad(fields_.day, 2, true);
    if (name == "DDD") return pad(fields_.day_of_year, 3, true);
    if (name == "WW") return pad((fields_.day_of_year - 1) / 7 + 1, 2, true);
    if (name == "W") return pad((fields_.day - 1) / 7 + 1, 0);
    if (name == "Q" && fields_.month != 0) return pad((fields_.month - 1) / 3 + 1, 0);
    if (name == "CC") return pad(fields_.local_us ? (fields_.year + 99) / 100 : fields_.year / 100, 2);
    if (name == "Y,YYY") return fmt::format("{},{:03}", fields_.year / 1000, fields_.year % 1000);
    if (name.starts_with('Y')) return pad_year(fields_.year);
    if (name == "J") return extract_field(get_local_time(), "julian", Type::kDate, {});
    if (name != "D" && !name.starts_with('I')) return std::nullopt;
    const IsoWeekDate date = get_iso_week_date(get_local_time());
    if (name == "D" || name == "ID") return pad(name == "D" ? date.weekday % 7 + 1 : date.weekday, 0);
    if (name == "IDDD") return pad((date.week - 1) * 7 + date.weekday, 3);
    return name == "IW" ? pad(date.week, 2) : pad_year(date.year);
  }

  std::string format_word(const TimePatternItem& item) const {
    const std::string& name = item.name;
    const auto apply_case = [&](std::string_view word, size_t width = 0) {
      const std::string padded = fmt::format("{:{}}", word, item.is_unpadded ? 0 : width);
      return item.text == name                        ? to_upper(padded)
             : absl::ascii_islower(item.text.front()) ? to_lower(padded)
                                                      : padded;
    };
    if (name == "FX" || name == "Q" || (name == "RM" && fields_.month == 0 && fields_.year == 0)) return "";
    if (name == "RM")
      return apply_case(format_roman_numeral(fields_.month == 0  ? (fields_.year < 0 ? 1 : 12)
                                             : fields_.month < 0 ? 13 + fields_.month
                                                                 : fields_.month),
                        4);
    if (name == "AM" || name == "PM" || name.ends_with(".M."))
      return apply_case((fields_.duration_us / kMicrosecondsPerHour % 24 >= 12 ? "P" : "A") + name.substr(1));
    const int64_t local_us = get_local_time();
    if (name.starts_with("MON") || name.starts_with('D')) {
      const std::string_view word = name.starts_with('M')
                                        ? kMonthNames[fields_.month - 1]
                                        : kWeekdayNames[get_iso_week_date(local_us).weekday % 7];
      return name == "MON" || name == "DY" ? apply_case(word.substr(0, 3)) : apply_case(word, 9);
    }
    if (name == "TZ") return apply_case(fields_.zone_abbreviation);
    const int32_t minutes = std::abs(fields_.offset_s) / 60;
    if (name == "TZM") return fmt::format("{:02}", minutes % 60);
    if (name != "TZH" && name != "OF") return apply_case(name.size() == 2 ? "AD" : "A.D.");
    const std::string hours = fmt::format("{}{:0{}}", fields_.offset_s < 0 ? '-' : '+', minutes / 60,
                                          name == "OF" && item.is_unpadded ? 0 : 2);
    return name == "OF" && fields_.offset_s % 3600 != 0 ? fmt::format("{}:{:02}", hours, minutes % 60)
                                                        : hours;
  }

  TimeFields fields_;
};

template <bool has_zone>
Value format_time(Arguments arguments) {
  const int64_t time_us = get_time_argument(arguments[0]);
  if (is_infinite_time(time_us)) return {};
  const TimeZone zone = has_zone ? get_session_time_zone() : TimeZone();
  const int64_t local_us = convert_to_local(time_us, zone);
  const absl::CivilSecond time = get_civil_time(add_time_units(local_us, 0, 1));
  const int64_t time_s =
      (time_us - get_time_remainder(time_us, kMicrosecondsPerSecond)) / kMicrosecondsPerSecond;
  return TimeFormatter({time.year(), time.month(), time.day(), absl::GetYearDay(time),
                        get_time_remainder(local_us, kMicrosecondsPerDay), local_us,
                        zone.get_offset_at_utc(time_s), has_zone ? zone.get_abbreviation(time_s) : ""})
      .format_pattern(get_text_argument(arguments[1]));
}

Value format_interval_fields(Arguments arguments) {
  const auto [month_count, day_count, duration_us] = parse_interval(get_text_argument(arguments[0]));
  return TimeFormatter({month_count / 12, month_count % 12, day_count,
                        int64_t{month_count} * kDaysPerIntervalMonth + day_count, duration_us})
      .format_pattern(get_text_argument(arguments[1]));
}

template <Type type>
Value parse_time(Arguments arguments) {
  return format_datetime(parse_formatted_time(get_text_argument(arguments[0]),
                                              get_text_argument(arguments[1]), type == Type::kDate),
                         type);
}

// PostgreSQL takes none of these for immutable, so no index may call them.
constexpr bool kUsesTimeZone = true;

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_format_timestamp", 2, call_strict<format_time<false>>, kUsesTimeZone},
    {"quorate_format_local_timestamp", 2, call_strict<format_time<true>>, kUsesTimeZone},
    {"quorate_format_interval", 2, call_strict<format_interval_fields>, kUsesTimeZone},
    {"quorate_to_timestamp", 2, call_strict<parse_time<Type::kTimestampTz>>, kUsesTimeZone},
    {"quorate_to_date", 2, call_strict<parse_time<Type::kDate>>, kUsesTimeZone},
});

}  // namespace

std::vector<TimePatternItem> split_time_pattern(std::string_view pattern) {
  ExecutionHost::reserve_growth(pattern.size() * sizeof(TimePatternItem));
  std::vector<TimePatternItem> items;
  std::string_view prefix;
  const auto add_literal = [&](std::string_view text) {
    for (size_t index = 0; index < text.size(); ++index) items.push_back({{text.substr(index, 1)}});
  };
  bool follows_keyword = false;
  for (const PatternItem& item : split_pattern(pattern, get_keywords())) {
    const std::string name = item.is_keyword ? to_upper(item.text) : "";
    if (name == "FM" || name == "TM") {
      prefix = item.text;
    } else if ((name == "TH" || name == "SP") && follows_keyword) {
      if (name == "TH") items.back().ordinal_suffix = item.text;
    } else if (name == "TH" || name == "SP") {
      add_literal(item.text);
    } else {
      const bool is_name = name == "MONTH" || name == "DAY";
      items.push_back({item, name, equals_ignoring_case(prefix, "FM") || (!prefix.empty() && is_name)});
      prefix = "";
    }
    follows_keyword = !name.empty() && name != "FM" && name != "TM" && name != "TH" && name != "SP";
  }
  return items;
}

std::span<const ScalarFunction> get_time_format_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
