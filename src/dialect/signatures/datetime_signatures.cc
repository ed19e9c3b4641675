// Dates and times.
#include "dialect/signatures/signature.h"

namespace quorate::sql {

std::vector<Signature> list_datetime_signatures() {
  using enum Type;
  return {
      {"+", {kDate, kInt4}, kDate, "quorate_add_days"},
      {"+", {kInt4, kDate}, kDate, "quorate_add_to_days"},
      {"-", {kDate, kInt4}, kDate, "quorate_add_days({0}, -({1}))"},
      {"-", {kDate, kDate}, kInt4, "quorate_subtract_dates"},
      {"+", {kDate, kInterval}, kTimestamp, "quorate_add_interval({0}, {1}, 1)"},
      {"-", {kDate, kInterval}, kTimestamp, "quorate_add_interval({0}, {1}, -1)"},
      {"+", {kTimestamp, kInterval}, kTimestamp, "quorate_add_interval({0}, {1}, 1)"},
      {"-", {kTimestamp, kInterval}, kTimestamp, "quorate_add_interval({0}, {1}, -1)"},
      {"+", {kTimestampTz, kInterval}, kTimestampTz, "quorate_add_interval({0}, {1}, 1)"},
      {"-", {kTimestampTz, kInterval}, kTimestampTz, "quorate_add_interval({0}, {1}, -1)"},
      {"-", {kTimestamp, kTimestamp}, kInterval, "", kUnsupported},
      {"-", {kTimestampTz, kTimestampTz}, kInterval, "", kUnsupported},
      {"date_trunc", {kText, kTimestamp}, kTimestamp},
      {"date_trunc", {kText, kTimestampTz}, kTimestampTz},
      {"date_part", {kText, kTimestampTz}, kFloat8},
      {"extract", {kText, kTimestampTz}, kNumeric, "quorate_numeric(date_part({0}, {1}), 0)"},
      {"now current_timestamp transaction_timestamp", {}, kTimestampTz, "now()"},
      {"localtimestamp", {}, kTimestamp, "now()"},
      {"current_date", {}, kDate, "date(now())"},

      {"current_time", {}, kText, "time(now())", kSqlite},
      {"date", {}, kDate, "", kSqlite},
      {"date", {kAny}, kDate, "", kVariadic | kSqlite},
      {"time datetime", {}, kText, "", kSqlite},
      {"time datetime strftime", {kAny}, kText, "", kVariadic | kSqlite},
      {"julianday", {}, kFloat8, "", kSqlite},
      {"julianday", {kAny}, kFloat8, "", kVariadic | kSqlite},
      {"unixepoch", {}, kInt4, "", kSqlite},
      {"unixepoch", {kAny}, kInt4, "", kVariadic | kSqlite},
  };
}

}  // namespace quorate::sql
