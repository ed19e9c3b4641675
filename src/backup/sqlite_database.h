// SQLite without the executor's restrictions, for files that no node has open.
#pragma once

#include <filesystem>

#include "dialect/types/types.h"
#include "sqlite/connection.h"

namespace quorate::backup {

class SqliteError : public std::runtime_error {
 public:
  SqliteError(int code, const std::string& message) : std::runtime_error(message), code_(code) {}

  int get_code() const { return code_; }
  bool is_corruption() const { return code_ == SQLITE_CORRUPT; }
  // Whether an expression, a constraint or a name failed, and not a file or the memory.
  bool is_statement_error() const {
    return code_ == SQLITE_ERROR || code_ == SQLITE_CONSTRAINT || code_ == SQLITE_MISMATCH ||
           code_ == SQLITE_TOOBIG;
  }

 private:
  int code_;  // A primary result code.
};

// Methods throw SqliteError.
class SqliteStatement {
 public:
  SqliteStatement(sqlite3* handle, std::string_view text);

  // Replaces `row` by the next one. Returns false at the end.
  bool read_row(sql::Row& row);
  // Returns the first row of the result, or an empty one, and leaves the statement ready to run again.
  sql::Row run_with(const sql::Row& parameters);

 private:
  sql::StatementHandle statement_;
};

struct SchemaEntry {
  std::string type;  // "table", "index", "view" or "trigger".
  std::string name;
  std::string table_name;
  std::string sql;
};

struct TableColumns {
  std::vector<std::string> names;
  std::vector<sql::DeclaredType> types;
};

// Not thread-safe. Methods throw SqliteError.
class SqliteDatabase {
 public:
  // `flags` and `vfs_name` are those of sqlite3_open_v2.
  SqliteDatabase(const std::filesystem::path& path, int flags, const char* vfs_name = nullptr);
  // Does not own `handle`.
  explicit SqliteDatabase(sqlite3* handle) : handle_(handle, [](sqlite3*) { return SQLITE_OK; }) {}

  SqliteStatement prepare_statement(std::string_view text) const { return {handle_.get(), text}; }
  std::vector<sql::Row> run_query(std::string_view text) const;
  // Adds the deterministic functions that Quorate's stored definitions call.
  void register_dialect_functions() const;
  // Adds the collations of the enums in a node's database.
  void register_enum_collations() const;

  // Reads a page of a node's database file. The result is empty if the VFS refuses it.
  std::vector<unsigned char> read_page(uint32_t page_number) const;

  // Tables, then indexes, views and triggers, each in order of creation. Leaves out implicit indexes.
  std::vector<SchemaEntry> list_schema() const;
  // The name by which a query reaches the rowid, or nullopt for a view or a table without one.
  std::optional<std::string> find_rowid_name(const std::string& table) const;
  // The columns that determine a row: the rowid, if any, then all that are not generated.
  TableColumns list_writable_columns(const std::string& table) const;
  // The virtual columns whose expression fails for some row. ALTER TABLE adds them without evaluating it.
  std::vector<std::string> list_failing_columns(const std::string& table) const;
  // Leaves out the failing ones.
  TableColumns list_generated_columns(const std::string& table) const;
  // Replaces the AUTOINCREMENT counters by those of `source`, which has the same tables.
  void copy_autoincrement_counters(const SqliteDatabase& source) const;
  // Returns the first structural error. Only `checks_indexes` compares indexes with their tables. An
  // expression that fails is no damage, but ends the check of its table (under `checks_indexes`, with a
  // warning).
  std::optional<std::string> find_damage(bool checks_indexes) const;

 private:
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> handle_;
};

// Opens the last checkpoint of a state directory or backup read-only, with the dialect's functions.
SqliteDatabase open_checkpoint(const std::filesystem::path& state_directory, const char* vfs_name = nullptr);

// The query uses no index, which could be inconsistent.
std::string format_select(const std::string& table, const TableColumns& columns);
std::string format_insert(const std::string& table, const TableColumns& columns);

}  // namespace quorate::backup
