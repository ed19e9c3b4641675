#include "backup/table_scan.h"

#include <fmt/format.h>

#include <numeric>

namespace quorate::backup {
namespace {

using RowidLimits = std::numeric_limits<int64_t>;

// Returns false if the query ends at a damaged page.
bool visit_rows(const SqliteDatabase& database, const std::string& query,
                absl::FunctionRef<void(const sql::Row&)> visit_row) {
  try {
    SqliteStatement scan = database.prepare_statement(query);
    for (sql::Row row; scan.read_row(row);) visit_row(row);
    return true;
  } catch (const SqliteError& error) {
    if (!error.is_corruption()) throw;
    return false;
  }
}

// Finds the end of the damage at `unreadable_rowid` by exponential search.
std::optional<int64_t> find_readable_rowid(int64_t unreadable_rowid,
                                           absl::FunctionRef<bool(int64_t)> is_readable) {
  int64_t rowid = unreadable_rowid;
  for (uint64_t step = 1; !is_readable(rowid); step *= 2) {
    if (rowid == RowidLimits::max()) return std::nullopt;
    unreadable_rowid = rowid;
    if (__builtin_add_overflow(unreadable_rowid, step, &rowid)) rowid = RowidLimits::max();
    if (unreadable_rowid < 0 && rowid >= 0)
      std::tie(rowid, step) = std::pair(0, 1);  // Most rowids are small.
  }
  while (unreadable_rowid < rowid && unreadable_rowid + 1 < rowid) {
    const int64_t middle = std::midpoint(unreadable_rowid, rowid);
    (is_readable(middle) ? rowid : unreadable_rowid) = middle;
  }
  return rowid;
}

}  // namespace

bool scan_readable_rows(const SqliteDatabase& database, const std::string& table, const TableColumns& columns,
                        absl::FunctionRef<void(const sql::Row&)> visit_row) {
  const std::string query = format_select(table, columns);
  const std::optional<std::string> rowid_name = database.find_rowid_name(table);
  if (!rowid_name) {
    if (visit_rows(database, query, visit_row)) return true;
    // This scan ends at the last damaged page, so it repeats no row.
    database.run_query("PRAGMA reverse_unordered_selects = ON");
    visit_rows(database, query, visit_row);
    database.run_query("PRAGMA reverse_unordered_selects = OFF");
    return false;
  }

  const auto format_scan_from = [&](int64_t rowid) {
    return fmt::format("{0} WHERE {1} >= {2} ORDER BY {1}", query, *rowid_name, rowid);
  };
  bool is_intact = true;
  for (std::optional next_rowid = RowidLimits::min(); next_rowid; is_intact = false) {
    const auto visit_and_advance = [&](const sql::Row& row) {
      visit_row(row);
      next_rowid = std::min(std::get<int64_t>(row[0]), RowidLimits::max() - 1) + 1;
    };
    if (visit_rows(database, format_scan_from(*next_rowid), visit_and_advance)) break;
    next_rowid = find_readable_rowid(*next_rowid, [&](int64_t rowid) {
      return visit_rows(database, format_scan_from(rowid) + " LIMIT 1", [](const sql::Row&) {});
    });
  }
  return is_intact;
}

}  // namespace quorate::backup
