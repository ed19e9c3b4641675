#include "backup/sqlite_database.h"

#include <fmt/ranges.h>

#include "backup/progress.h"
#include "dialect/catalog/label_order.h"
#include "dialect/syntax/statement.h"
#include "execution/replica.h"
#include "sql/long_changes/load_store.h"
#include "sql/schema/schema_cache.h"
#include "sqlite/authorizer.h"
#include "sqlite/dialect_binding.h"
#include "sqlite/sqlite_value.h"

namespace quorate::backup {
namespace {

using sql::get_text;
using sql::quote_literal;

constexpr int kInstructionsPerInterruptionCheck = 10'000;

void check_result(sqlite3* handle, int code) {
  throw_if_interrupted();
  if (code != SQLITE_OK && code != SQLITE_ROW && code != SQLITE_DONE)
    throw SqliteError(code & 0xff, sqlite3_errmsg(handle));
}

// `condition` filters the rows of PRAGMA table_xinfo.
void append_columns(const SqliteDatabase& database, const std::string& table, std::string_view condition,
                    TableColumns& columns) {
  for (const sql::Row& row : database.run_query(fmt::format(
           "SELECT name, type FROM pragma_table_xinfo({}) WHERE {}", quote_literal(table), condition))) {
    columns.names.push_back(get_text(row[0]));
    columns.types.push_back(sql::parse_declared_type(get_text(row[1])));
  }
}

// `argument` is a quoted table name, or the number of messages. Throws SqliteError if an expression fails.
std::optional<std::string> run_integrity_check(const SqliteDatabase& database, bool checks_indexes,
                                               std::string_view argument) {
  try {
    SqliteStatement check = database.prepare_statement(
        fmt::format("PRAGMA {}({})", checks_indexes ? "integrity_check" : "quick_check", argument));
    for (sql::Row row; check.read_row(row);) {
      // SQLite also reports a value that does not suit its column's affinity or NOT NULL, which is no damage.
      std::string message = get_text(row[0]);
      if (message != "ok" &&
          !std::string_view(message).substr(message.find(' ') + 1).starts_with("value in "))
        return message;
    }
    return std::nullopt;
  } catch (const SqliteError& error) {
    if (!error.is_corruption()) throw;
    return error.what();
  }
}

using EnumCollation = std::pair<sql::EnumType, sql::Type>;

int compare_enum_values(void* collation, int left_size, const void* left, int right_size, const void* right) {
  const auto& [labels, type] = *static_cast<const EnumCollation*>(collation);
  return sql::compare_labels(labels, type, {static_cast<const char*>(left), static_cast<size_t>(left_size)},
                             {static_cast<const char*>(right), static_cast<size_t>(right_size)});
}

}  // namespace

SqliteStatement::SqliteStatement(sqlite3* handle, std::string_view text) {
  sqlite3_stmt* statement = nullptr;
  check_result(handle,
               sqlite3_prepare_v2(handle, text.data(), static_cast<int>(text.size()), &statement, nullptr));
  statement_.reset(statement);
}

bool SqliteStatement::read_row(sql::Row& row) {
  sqlite3_stmt* const statement = statement_.get();
  const int code = sqlite3_step(statement);
  check_result(sqlite3_db_handle(statement), code);
  row.clear();
  for (int index = 0; index < sqlite3_data_count(statement); ++index) {
    // Converts the text of a UTF-16 database.
    if (sqlite3_column_type(statement, index) == SQLITE_TEXT) sqlite3_column_text(statement, index);
    row.push_back(sql::copy_value(sqlite3_column_value(statement, index)));
  }
  return code == SQLITE_ROW;
}

sql::Row SqliteStatement::run_with(const sql::Row& parameters) {
  sql::bind_values(statement_.get(), parameters);
  sql::Row row;
  read_row(row);
  check_result(sqlite3_db_handle(statement_.get()), sqlite3_reset(statement_.get()));
  return row;
}

SqliteDatabase::SqliteDatabase(const std::filesystem::path& path, int flags, const char* vfs_name)
    : handle_(nullptr, sqlite3_close_v2) {
  sqlite3* handle = nullptr;
  // SQLite would take a relative path that starts with "file:" for a URI.
  const int code = sqlite3_open_v2(std::filesystem::absolute(path).c_str(), &handle, flags, vfs_name);
  handle_.reset(handle);
  try {
    check_result(handle, code);
    sqlite3_progress_handler(
        handle, kInstructionsPerInterruptionCheck, [](void*) { return is_interrupted() ? 1 : 0; }, nullptr);
    run_query("PRAGMA cache_size = -32768");  // In KiB. Also reads the schema.
  } catch (const SqliteError& error) {
    throw SqliteError(error.get_code(), fmt::format("cannot open {}: {}", path.string(), error.what()));
  }
}

std::vector<sql::Row> SqliteDatabase::run_query(std::string_view text) const {
  SqliteStatement statement = prepare_statement(text);
  std::vector<sql::Row> rows;
  for (sql::Row row; statement.read_row(row);) rows.push_back(row);
  return rows;
}

void SqliteDatabase::register_dialect_functions() const {
  check_result(handle_.get(), sql::bind_dialect(handle_.get(), nullptr));
}

void SqliteDatabase::register_enum_collations() const {
  const std::string catalog = fmt::format("{}catalog", sql::kInternalPrefix);
  if (run_query("SELECT 1 FROM sqlite_schema WHERE name = " + quote_literal(catalog)).empty()) return;
  std::map<sql::Type, sql::EnumType> enums;
  for (const sql::Row& row :
       run_query(fmt::format("SELECT parent_oid, name, number FROM {} WHERE kind = '{}'", catalog,
                             static_cast<char>(sql::ObjectKind::kLabel))))
    enums[static_cast<sql::Type>(std::get<int64_t>(row[0]))].positions[get_text(row[1])] =
        std::get<int64_t>(row[2]);
  for (const auto& [enum_type, labels] : enums) {
    for (const sql::Type type : {enum_type, sql::get_array_type(enum_type)}) {
      auto collation = std::make_unique<EnumCollation>(labels, type);
      check_result(handle_.get(),
                   sqlite3_create_collation_v2(
                       handle_.get(), sql::format_enum_name(type).c_str(), SQLITE_UTF8, collation.get(),
                       compare_enum_values, [](void* owned) { delete static_cast<EnumCollation*>(owned); }));
      std::ignore = collation.release();
    }
  }
}

std::vector<unsigned char> SqliteDatabase::read_page(uint32_t page_number) const {
  sqlite3_file* file = nullptr;
  check_result(handle_.get(), sqlite3_file_control(handle_.get(), "main", SQLITE_FCNTL_FILE_POINTER,
                                                   static_cast<void*>(&file)));
  std::vector<unsigned char> page(storage::kPageBytes);
  const int code = file->pMethods->xRead(file, page.data(), storage::kPageBytes,
                                         static_cast<sqlite3_int64>(storage::get_page_offset(page_number)));
  if (code == SQLITE_CORRUPT) return {};
  if (code != SQLITE_OK) throw SqliteError(code & 0xff, sqlite3_errstr(code));
  return page;
}

std::vector<SchemaEntry> SqliteDatabase::list_schema() const {
  std::vector<SchemaEntry> entries;
  for (const sql::Row& row :
       run_query("SELECT type, name, tbl_name, sql FROM sqlite_schema WHERE sql NOT NULL "
                 "ORDER BY instr('table index view trigger', type), rowid")) {
    entries.push_back({get_text(row[0]), get_text(row[1]), get_text(row[2]), get_text(row[3])});
  }
  return entries;
}

std::optional<std::string> SqliteDatabase::find_rowid_name(const std::string& table) const {
  const std::vector<sql::Row> rows = run_query(fmt::format(
      "SELECT column1 FROM (VALUES ('rowid'), ('_rowid_'), ('oid')), pragma_table_list({0}) "
      "WHERE type = 'table' AND NOT wr AND column1 NOT IN (SELECT lower(name) FROM pragma_table_xinfo({0}))",
      quote_literal(table)));
  return rows.empty() ? std::nullopt : std::optional(get_text(rows[0][0]));
}

TableColumns SqliteDatabase::list_writable_columns(const std::string& table) const {
  TableColumns columns;
  if (const auto rowid_name = find_rowid_name(table)) columns = {{*rowid_name}, {{sql::Type::kInt8}}};
  append_columns(*this, table, "NOT hidden", columns);
  return columns;
}

std::vector<std::string> SqliteDatabase::list_failing_columns(const std::string& table) const {
  TableColumns columns;
  append_columns(*this, table, fmt::format("hidden = {}", sql::kVirtualColumn), columns);
  std::erase_if(columns.names, [&](const std::string& column) {
    try {
      run_query(fmt::format("SELECT count({}) FROM {} NOT INDEXED", sql::quote_identifier(column),
                            sql::quote_identifier(table)));
      return true;
    } catch (const SqliteError& error) {
      return !error.is_statement_error();
    }
  });
  return columns.names;
}

TableColumns SqliteDatabase::list_generated_columns(const std::string& table) const {
  TableColumns columns;
  std::vector<std::string> failing_names = list_failing_columns(table);
  for (std::string& name : failing_names) name = quote_literal(name);
  append_columns(*this, table, fmt::format("hidden AND name NOT IN ({})", fmt::join(failing_names, ", ")),
                 columns);
  return columns;
}

void SqliteDatabase::copy_autoincrement_counters(const SqliteDatabase& source) const {
  if (run_query("SELECT 1 FROM sqlite_schema WHERE name = 'sqlite_sequence'").empty()) return;
  run_query("DELETE FROM sqlite_sequence");
  SqliteStatement insert = prepare_statement("INSERT INTO sqlite_sequence VALUES (?, ?)");
  for (const sql::Row& row : source.run_query("SELECT name, seq FROM sqlite_sequence")) insert.run_with(row);
}

std::optional<std::string> SqliteDatabase::find_damage(bool checks_indexes) const {
  run_query("PRAGMA ignore_check_constraints = ON");  // They may call functions that only a node has.
  // The whole database first. If an expression fails there, each table alone.
  const std::string whole_database = std::to_string(std::numeric_limits<int>::max());
  std::vector<std::string> arguments{whole_database};
  bool has_pages_outside_trees = false;
  for (const SchemaEntry& entry : list_schema()) {
    if (entry.type != "table") continue;
    arguments.push_back(quote_literal(entry.name));
    if (entry.name == sql::kLoadTable || entry.name == sql::kGarbageTable)
      has_pages_outside_trees |= !run_query(fmt::format("SELECT 1 FROM {} LIMIT 1", entry.name)).empty();
  }
  // Only the check of the whole database reports such pages.
  if (has_pages_outside_trees) arguments.erase(arguments.begin());
  for (const std::string& argument : arguments) {
    try {
      std::optional<std::string> damage = run_integrity_check(*this, checks_indexes, argument);
      if (damage || argument == whole_database) return damage;
    } catch (const SqliteError& error) {
      if (!error.is_statement_error()) throw;
      if (checks_indexes && argument != whole_database)
        report_step("warning: the indexes of table {} were not checked: {}", argument, error.what());
    }
  }
  return std::nullopt;
}

SqliteDatabase open_checkpoint(const std::filesystem::path& state_directory, const char* vfs_name) {
  SqliteDatabase database(state_directory / execution::kPagesDirectoryName / storage::kDatabaseFileName,
                          SQLITE_OPEN_READONLY, vfs_name);
  database.register_dialect_functions();
  return database;
}

std::string format_select(const std::string& table, const TableColumns& columns) {
  return fmt::format("SELECT {} FROM {} NOT INDEXED", sql::quote_identifiers(columns.names),
                     sql::quote_identifier(table));
}

std::string format_insert(const std::string& table, const TableColumns& columns) {
  // OR ABORT overrides any ON CONFLICT clause of the table, which could drop a row.
  return fmt::format("INSERT OR ABORT INTO {} ({}) VALUES ({})", sql::quote_identifier(table),
                     sql::quote_identifiers(columns.names),
                     fmt::join(std::vector<char>(columns.names.size(), '?'), ", "));
}

}  // namespace quorate::backup
