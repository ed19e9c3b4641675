// The tables of pg_catalog and information_schema, whose rows are computed from a Catalog.
#pragma once

#include "dialect/catalog/catalog.h"
#include "dialect/command.h"

namespace quorate::sql {

// The virtual table that serves all of them. Its argument is an index in get_system_tables, and its columns
// are c0, c1 and so on.
inline constexpr const char* kSystemRowsModule = "quorate_system_rows";
inline constexpr size_t kMaxSystemColumnCount = 48;

inline constexpr int64_t kInformationSchemaOid = 13000;

// What a statement's catalog tables and functions read.
struct CatalogContext {
  const Catalog& catalog;
  std::span<const SessionSetting> settings;
  std::string_view user;
  Role role = Role::kReadOnly;
  std::function<int64_t(const CatalogRelation&)> measure_relation;  // Returns its bytes.

  // Throws 0A000 if the statement has no settings.
  const std::string* find_setting(std::string_view name) const;
  const std::string& get_database_name() const { return *find_setting(kDatabaseSetting); }
  // Whether the search path lacks `public`.
  bool qualifies_public() const;
  // The schemas of the search path that exist, behind that of the session's temporary objects if that does.
  std::vector<std::string> list_search_schemas() const;
  // Finds a relation as an unqualified name in a statement would.
  const CatalogRelation* find_visible_relation(const std::string& name) const;
};

struct SystemTableDeclaration {
  std::string_view name;  // With its schema, unless that is pg_catalog.
  int64_t oid;
  std::string_view
      columns;  // Each is a name, and a colon and a pg_type.typname unless it is text or an object's name.
};

std::span<const SystemTableDeclaration> get_system_table_declarations();

class SystemRows;
using SystemRowSource = void (*)(const CatalogContext& context, SystemRows& rows);

struct SystemTable {
  std::string_view name;
  int64_t oid = 0;
  Table table;                         // Its last column is the hidden tableoid.
  SystemRowSource add_rows = nullptr;  // Null for a feature that Quorate lacks, such as pg_inherits.
};

std::span<const SystemTable> get_system_tables();
// `schema_name` is in lower case, or empty. Returns null if there is no such table.
const SystemTable* find_system_table(std::string_view schema_name, std::string_view name);
// A SELECT of the table's rows in SQLite's dialect.
std::string format_system_query(const SystemTable& table);

// A column's value in SystemRows::add_row.
struct SystemField {
  template <std::integral Integer>
  SystemField(std::string_view name, Integer integer) : column(name), value(static_cast<int64_t>(integer)) {}
  // The character 0 is the empty text.
  SystemField(std::string_view name, char character)
      : column(name), value(std::string(character != 0 ? 1 : 0, character)) {}
  SystemField(std::string_view name, const char* text) : column(name), value(std::string(text)) {}
  SystemField(std::string_view name, const std::string& text) : column(name), value(text) {}
  SystemField(std::string_view name, std::string_view text) : column(name), value(std::string(text)) {}
  SystemField(std::string_view name, Value any) : column(name), value(std::move(any)) {}

  std::string_view column;
  Value value;
};

class SystemRows {
 public:
  SystemRows(const CatalogContext& context, const SystemTable& table);

  // The other columns are NULL. In pg_catalog, those of numbers, booleans and "char" are zero instead.
  void add_row(std::initializer_list<SystemField> fields);
  // Changes columns of the last row.
  void set_fields(std::initializer_list<SystemField> fields);

  const std::vector<std::vector<Value>>& get_rows() const { return rows_; }

 private:
  absl::flat_hash_map<std::string_view, size_t> column_indexes_;
  std::vector<Value> default_row_;
  std::vector<std::vector<Value>> rows_;
};

// The parts of get_system_tables, by SystemTable::name.
using SystemRowSources = std::vector<std::pair<std::string_view, SystemRowSource>>;
SystemRowSources list_relation_row_sources();
SystemRowSources list_database_row_sources();
SystemRowSources list_information_schema_row_sources();

// NULL for the empty text.
inline Value make_optional_text(const std::string& text) {
  return text.empty() ? Value() : Value(text);
}

// The stored form of an array or a vector.
std::string format_integer_array(std::span<const int64_t> integers);

}  // namespace quorate::sql
