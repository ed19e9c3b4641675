#pragma once

#include <absl/functional/function_ref.h>

#include "backup/sqlite_database.h"

namespace quorate::backup {

// Visits the rows of `table` once each, and skips those on damaged pages. Returns false if it met such a
// page. If the table has a rowid, that must be the first of `columns`. Throws SqliteError for other errors.
bool scan_readable_rows(const SqliteDatabase& database, const std::string& table, const TableColumns& columns,
                        absl::FunctionRef<void(const sql::Row&)> visit_row);

}  // namespace quorate::backup
