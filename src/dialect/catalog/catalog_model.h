// The users' tables, views and indexes as PostgreSQL's catalog would describe them.
#pragma once

#include <span>

#include "dialect/schema.h"

namespace quorate::sql {

struct CatalogColumn {
  std::string name;
  DeclaredType type;
  bool is_not_null = false;
  std::string default_expression;
};

// A check constraint, a foreign key or a trigger.
struct CatalogDefinition {
  std::string name;
  std::string text;
  std::string referenced_table;
};

// A row of pg_class.
struct CatalogClass {
  int64_t oid = 0;  // Changes when an earlier object is dropped.
  std::string name;
  char kind = 'r';  // 'r' for a table, 'v' for a view, 'i' for an index.
  std::string sql;
  std::vector<CatalogColumn> columns;

  std::vector<CatalogDefinition> checks;
  std::vector<CatalogDefinition> foreign_keys;
  std::vector<CatalogDefinition> triggers;

  // Of an index.
  int64_t table_oid = 0;
  std::string table_name;
  std::string constraint_type;  // "p" for a primary key, "u" for a unique constraint, or empty.
  bool is_unique = false;
  std::string key_text;  // The parenthesized keys.
  std::string predicate;
};

std::vector<CatalogClass> load_catalog_classes(Schema& schema);
// The classes of `objects` only, whose OIDs are not those of the whole catalog.
std::vector<CatalogClass> load_catalog_classes(Schema& schema, std::span<const SchemaObject> objects);

// Infers the types of a view's computed columns, which load_catalog_classes leaves unknown.
void resolve_view_columns(CatalogClass& entry, Schema& schema);

using CatalogRows = std::vector<std::vector<Value>>;

// A SELECT of `rows`, which hold NULLs, integers and text.
std::string format_constant_query(std::span<const std::string> column_names, const CatalogRows& rows);

}  // namespace quorate::sql
