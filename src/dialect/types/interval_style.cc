#include "dialect/types/interval_style.h"

#include <fmt/format.h>

#include <utility>

#include "dialect/types/datetime.h"
#include "dialect/types/interval.h"

namespace quorate::sql {
namespace {

thread_local IntervalStyle current_style = IntervalStyle::kPostgres;

std::string format_iso_8601(const Interval& interval) {
  std::string text = "P";
  const auto append_field = [&](int64_t count, char designator) {
    if (count != 0) text += fmt::format("{}{}", count, designator);
  };
  append_field(interval.month_count / 12, 'Y');
  append_field(interval.month_count % 12, 'M');
  append_field(interval.day_count, 'D');
  if (interval.duration_us == 0) return text == "P" ? "PT0S" : text;
  text += 'T';
  append_field(interval.duration_us / kMicrosecondsPerHour, 'H');
  append_field(interval.duration_us / kMicrosecondsPerMinute % 60, 'M');
  const int64_t remainder_us = interval.duration_us % kMicrosecondsPerMinute;
  if (remainder_us == 0) return text;
  text +=
      fmt::format("{}{}.{:06}", remainder_us < 0 ? "-" : "", std::abs(remainder_us) / kMicrosecondsPerSecond,
                  std::abs(remainder_us) % kMicrosecondsPerSecond);
  text.erase(text.find_last_not_of('0') + 1);
  if (text.back() == '.') text.pop_back();
  return text + 'S';
}

}  // namespace

IntervalStyleScope::IntervalStyleScope(IntervalStyle style)
    : previous_style_(std::exchange(current_style, style)) {}

IntervalStyleScope::~IntervalStyleScope() {
  current_style = previous_style_;
}

void append_styled_interval(std::string& output, std::string_view text) {
  if (current_style == IntervalStyle::kPostgres) {
    output += text;
  } else {
    output += format_iso_8601(parse_interval(text));
  }
}

}  // namespace quorate::sql
