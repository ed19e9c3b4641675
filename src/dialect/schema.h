// What translation needs to know about the database.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "dialect/catalog/catalog_entry.h"
#include "dialect/syntax/statement.h"
#include "dialect/types/value_type.h"

namespace quorate::sql {

// A row of PRAGMA table_xinfo.
struct TableColumn {
  std::string name;
  DeclaredType type;
  std::string default_expression;  // Or empty.
  bool is_hidden = false;          // hidden = 1: a virtual table's hidden column.
  bool is_generated = false;       // hidden = 2 or 3.
  bool is_key = false;             // Part of the primary key.
  bool is_not_null = false;
  std::string rowid_table;       // The table's name, if the column is an alias of its rowid.
  std::string sql_name;          // Of a column named true or false: SQLite's name, with a suffix in a view.
  bool is_assigned_key = false;  // A rowid alias that an INSERT may omit.
  TextCollation collation = TextCollation::kDefault;

  const std::string& get_sql_name() const { return sql_name.empty() ? name : sql_name; }
};

// A table, a virtual table (eponymous ones such as json_each too) or a view.
struct Table {
  std::string name;
  std::vector<TableColumn> columns;
  std::string view_sql;          // Of a view: its CREATE VIEW text in sqlite_schema.
  bool is_strict = false;        // SQLite's STRICT, which allows only its own few type names.
  bool is_materialized = false;  // It holds the rows of a materialized view.
  bool is_populated = true;
  bool has_column_grants = false;
};

// A column of an index's key. An expression has an empty name.
struct IndexColumn {
  std::string name;
  bool is_descending = false;
};

// A row of sqlite_schema.
struct SchemaObject {
  std::string type;
  std::string name;
  std::string table_name;
  std::string sql;
};

struct EnumType {
  std::string name;                                       // Empty once it is dropped.
  std::map<std::string, int64_t, std::less<>> positions;  // By label.
};

// Names are case-insensitive. Returned pointers are null if there is no such object, and otherwise stay
// valid until the translation returns.
class Schema {
 public:
  virtual ~Schema() = default;

  virtual const Table* find_table(std::string_view name) = 0;
  virtual const ProcedureDetails* find_procedure(std::string_view name) = 0;

  // The key of each index of `table`, those of its constraints included.
  virtual std::vector<std::vector<IndexColumn>> list_index_keys(const std::string& /*table*/) { return {}; }

  // The users' objects in rowid order, without internal ones. It reads the whole schema.
  virtual std::vector<SchemaObject> list_objects() = 0;

  // Finds an object of one of `kinds` by its stored name, or a sequence also by its counter.
  virtual std::optional<CatalogEntry> find_catalog_entry(std::initializer_list<ObjectKind> /*kinds*/,
                                                         const std::string& /*name*/) {
    return std::nullopt;
  }
  // In the order of their creation. The parent 0 gives the entries that have none.
  virtual std::vector<CatalogEntry> list_catalog_entries(int64_t /*parent_oid*/,
                                                         std::optional<ObjectKind> /*kind*/) {
    return {};
  }
  // Returns 0 for a table without an entry, such as an internal one.
  int64_t find_table_oid(const std::string& name) {
    const std::optional<CatalogEntry> entry = find_catalog_entry({ObjectKind::kTable}, name);
    return entry ? entry->oid : 0;
  }
  // `type` may also be the enum's array type.
  virtual const EnumType* find_enum(Type /*type*/) { return nullptr; }
  // The user must exist.
  virtual Role get_user_role(const std::string& /*name*/) { return Role::kAdmin; }

  // Whether SQLite will compile the translation, and so report the errors that the translator leaves to it.
  virtual bool is_checked_by_sqlite() const { return true; }

  // Called for each SERIAL or identity column that a statement creates. The name must be new, and the
  // same on every node.
  virtual std::string make_sequence_name() = 0;
};

}  // namespace quorate::sql
