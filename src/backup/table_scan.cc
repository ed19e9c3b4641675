#include "backup/table_scan.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

#include "dialect/syntax/statement.h"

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

// Of SQLite's file format: https://www.sqlite.org/fileformat2.html#b_tree_pages
constexpr unsigned char kInteriorTablePageType = 5;
constexpr size_t kCellCountOffset = 3;
constexpr size_t kRightChildOffset = 8;
constexpr size_t kCellPointersOffset = 12;
constexpr size_t kMaxVarintBytes = 9;
constexpr int kMaxTreeDepth = 20;

int64_t read_varint(const unsigned char* bytes) {
  uint64_t value = 0;
  for (size_t index = 0; index < kMaxVarintBytes - 1; ++index) {
    value = value << 7 | (bytes[index] & 0x7f);
    if (bytes[index] < 0x80) return static_cast<int64_t>(value);
  }
  return static_cast<int64_t>(value << 8 | bytes[kMaxVarintBytes - 1]);
}

// Descends from `page_number` toward `rowid`, to a leaf or a damaged page. Returns the largest rowid that
// this page may hold. No query reaches the keys of interior pages, which alone tell where the damage ends.
int64_t find_last_rowid_of_page(const SqliteDatabase& database, uint32_t page_number, int64_t rowid) {
  using boost::endian::load_big_u16;
  using boost::endian::load_big_u32;
  int64_t last_rowid = RowidLimits::max();
  for (int depth = 0; depth < kMaxTreeDepth; ++depth) {
    const std::vector<unsigned char> page = database.read_page(page_number);
    if (page.empty() || page[0] != kInteriorTablePageType) break;
    page_number = load_big_u32(&page[kRightChildOffset]);
    for (size_t index = 0; index < load_big_u16(&page[kCellCountOffset]); ++index) {
      const size_t offset = load_big_u16(&page.at(kCellPointersOffset + 2 * index));
      if (offset + sizeof(page_number) + kMaxVarintBytes > page.size()) return last_rowid;
      const int64_t key = read_varint(&page[offset + sizeof(page_number)]);
      if (key < rowid) continue;
      last_rowid = key;
      page_number = load_big_u32(&page[offset]);
      break;
    }
  }
  return last_rowid;
}

}  // namespace

void scan_readable_rows(const SqliteDatabase& database, const std::string& table, const TableColumns& columns,
                        absl::FunctionRef<void(const sql::Row&)> visit_row,
                        absl::FunctionRef<void()> on_damage) {
  const std::string query = format_select(table, columns);
  const std::optional<std::string> rowid_name = database.find_rowid_name(table);
  if (!rowid_name) {
    if (visit_rows(database, query, visit_row)) return;
    on_damage();
    // This scan ends at the last damaged page, so it repeats rows only after a transient read error.
    database.run_query("PRAGMA reverse_unordered_selects = ON");
    visit_rows(database, query, visit_row);
    database.run_query("PRAGMA reverse_unordered_selects = OFF");
    return;
  }

  const auto format_scan_from = [&](std::string_view select, int64_t rowid) {
    return fmt::format("{0} WHERE {1} >= {2} ORDER BY {1}", select, *rowid_name, rowid);
  };
  const std::string rowid_query = format_select(table, {{*rowid_name}});
  const auto root_page_number = static_cast<uint32_t>(
      std::get<int64_t>(database
                            .run_query("SELECT rootpage FROM sqlite_schema WHERE type = 'table' AND name = " +
                                       sql::quote_literal(table))
                            .at(0)[0]));
  for (int64_t next_rowid = RowidLimits::min();;) {
    const auto visit_and_advance = [&](const sql::Row& row) {
      visit_row(row);
      next_rowid = std::min(std::get<int64_t>(row[0]), RowidLimits::max() - 1) + 1;
    };
    if (visit_rows(database, format_scan_from(query, next_rowid), visit_and_advance)) return;
    on_damage();
    // If the next rowid can be read, only an overflow page of its row is damaged.
    int64_t last_skipped_rowid = find_last_rowid_of_page(database, root_page_number, next_rowid);
    visit_rows(database, format_scan_from(rowid_query, next_rowid) + " LIMIT 1",
               [&](const sql::Row& row) { last_skipped_rowid = std::get<int64_t>(row[0]); });
    if (last_skipped_rowid == RowidLimits::max()) return;
    next_rowid = std::max(last_skipped_rowid, next_rowid) + 1;
  }
}

}  // namespace quorate::backup
