#pragma once

#include <string>
#include <vector>

#include "dialect/functions/format_pattern.h"

namespace quorate::sql {

// An item of a pattern of dates and times, with its modifiers.
struct TimePatternItem : PatternItem {
  std::string name;          // Of a keyword: its text in upper case.
  bool is_unpadded = false;  // FM or TM.
  std::string_view ordinal_suffix;
};

std::vector<TimePatternItem> split_time_pattern(std::string_view pattern);

// to_timestamp. Returns the time in UTC, or for `is_date` the date. Errors are SqlException.
int64_t parse_formatted_time(std::string_view text, std::string_view pattern, bool is_date);

}  // namespace quorate::sql
