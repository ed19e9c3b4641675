#pragma once

#include <absl/functional/function_ref.h>

#include "backup/sqlite_database.h"

namespace quorate::backup {

// Visits the rows of `table`, and skips those on damaged pages. Calls `on_damage` when it meets such a
// page. If the table has a rowid, that must be the first of `columns`. Throws SqliteError for other errors.
void scan_readable_rows(const SqliteDatabase& database, const std::string& table, const TableColumns& columns,
                        absl::FunctionRef<void(const sql::Row&)> visit_row,
                        absl::FunctionRef<void()> on_damage);

}  // namespace quorate::backup
