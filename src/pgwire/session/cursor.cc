#include "pgwire/session/cursor.h"

#include "base/sqlstate.h"

namespace quorate::pgwire {

uint64_t Cursor::fetch_rows(const sql::FetchDetails& fetch, std::vector<sql::Value>* values) {
  using enum sql::FetchDetails::Direction;
  const std::vector<sql::Value>& rows = portal->result->values;
  const auto column_count = std::ssize(get_columns());
  const int64_t end = std::ssize(rows) / std::max<int64_t>(column_count, 1) + 1;
  const int64_t origin = fetch.direction != kAbsolute ? position : fetch.count < 0 ? end : 0;
  const int64_t target = std::clamp<int64_t>(origin + fetch.count, 0, end);
  const bool rereads_row = target == position && position > 0 && position < end && values != nullptr;
  if (is_forward_only && (target < position || rereads_row || fetch.count < 0)) {
    throw SqlException(Error{.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
                             .message = "cursor can only scan forward",
                             .hint = "Declare it with SCROLL."});
  }
  const int64_t step = target < position ? -1 : 1;
  uint64_t row_count = 0;
  for (int64_t row = fetch.direction == kSequential && target != position ? position + step : target;
       row != target + step; row += step) {
    if (row == 0 || row == end) continue;
    ++row_count;
    if (values != nullptr)
      values->insert(values->end(), rows.begin() + (row - 1) * column_count,
                     rows.begin() + row * column_count);
  }
  position = target;
  return row_count;
}

}  // namespace quorate::pgwire
