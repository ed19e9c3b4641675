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
      {"+",
       {kTimestampTz, kInterval},
       kTimestampTz,
       "quorate_add_interval({0}, {1}, 1)",
       0,
       "quorate_local_add_interval({0}, {1}, 1)"},
      {"-",
       {kTimestampTz, kInterval},
       kTimestampTz,
       "quorate_add_interval({0}, {1}, -1)",
       0,
       "quorate_local_add_interval({0}, {1}, -1)"},
      {"-", {kTimestamp, kTimestamp}, kInterval, "", kUnsupported},
      {"-", {kTimestampTz, kTimestampTz}, kInterval, "", kUnsupported},
      {"+ -", {kInterval, kInterval}, kInterval, "", kUnsupported},
      {"+", {kInterval, kDate}, kTimestamp, "", kUnsupported},
      {"date_trunc date_part extract", {kText, kInterval}, kInterval, "", kUnsupported},
      {"date_trunc", {kText, kTimestamp}, kTimestamp},
      {"date_trunc", {kText, kTimestampTz}, kTimestampTz, "", 0, "quorate_local_date_trunc"},
      {"date_part", {kText, kDate}, kFloat8},
      {"date_part", {kText, kTimestamp}, kFloat8},
      {"date_part", {kText, kTimestampTz}, kFloat8, "", 0, "quorate_local_date_part"},
      {"date_part", {kText, kTime}, kFloat8, "quorate_time_part"},
      {"extract", {kText, kTime}, kNumeric, "quorate_extract_time"},
      {"extract", {kText, kDate}, kNumeric, "quorate_extract_date"},
      {"extract", {kText, kTimestamp}, kNumeric, "quorate_extract"},
      {"extract", {kText, kTimestampTz}, kNumeric, "quorate_extract", 0, "quorate_local_extract"},
      {"now current_timestamp transaction_timestamp", {}, kTimestampTz, "now()"},
      {"localtimestamp", {}, kTimestamp, "now()", 0, "quorate_local_cast(now(), 1184, 1114, -1, -1)"},
      {"current_date", {}, kDate, "date(now())", 0, "quorate_local_cast(now(), 1184, 1082, -1, -1)"},
      // The text of a TIMETZ. It is untyped, so that it can be stored in a TIME and compared with one.
      {"current_time", {}, kUntyped, "substr(quorate_local_cast(now(), 1184, 25, -1, -1), 12)"},
      {"date", {kDate}, kDate},
      {"date", {kTimestamp}, kDate},
      {"date", {kTimestampTz}, kDate, "", 0, "quorate_local_cast({0}, 1184, 1082, -1, -1)"},
      {"date", {kText}, kDate, "quorate_cast({0}, 25, 1082, -1, -1)"},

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
