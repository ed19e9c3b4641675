#pragma once

#include <memory>

#include "pgwire/session/portal.h"

namespace quorate::pgwire {

// A cursor of DECLARE. Its query has run to its end, so a FETCH only copies rows.
struct Cursor {
  // Moves the cursor, and returns the number of rows that it has visited. Appends them to `values` unless
  // that is null. Throws SqlException.
  uint64_t fetch_rows(const sql::FetchDetails& fetch, std::vector<sql::Value>* values);

  const std::vector<sql::Column>& get_columns() const { return portal->result->columns; }

  std::shared_ptr<Portal> portal;  // Its result has the rows.
  bool is_held = false;
  bool is_forward_only = false;
  int64_t position =
      0;  // The number of the current row: 0 before the first, and one more than the last after it.
};

}  // namespace quorate::pgwire
