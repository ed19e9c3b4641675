#include "dialect/catalog/catalog.h"

#include <absl/container/flat_hash_map.h>

#include "dialect/catalog/catalog_model.h"
#include "dialect/catalog/sequences.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

// PostgreSQL's OIDs.
constexpr int64_t kOwnerOid = 10;
constexpr int64_t kCatalogNamespaceOid = 11;
constexpr int64_t kPublicNamespaceOid = 2200;
constexpr int64_t kHeapOid = 2;
constexpr int64_t kBtreeOid = 403;

CatalogRows list_namespaces(Schema& /*schema*/) {
  return {{kCatalogNamespaceOid, "pg_catalog", kOwnerOid}, {kPublicNamespaceOid, "public", kOwnerOid}};
}

CatalogRows list_access_methods(Schema& /*schema*/) {
  return {{kHeapOid, "heap"}, {kBtreeOid, "btree"}};
}

CatalogRows list_types(Schema& /*schema*/) {
  CatalogRows rows;
  for (const TypeProperties& properties : get_type_properties()) {
    const auto oid = static_cast<int64_t>(properties.type);
    const auto array_oid = static_cast<int64_t>(properties.array_type);
    const std::string name(properties.internal_name);
    rows.push_back({oid, name, kCatalogNamespaceOid, "b", array_oid, int64_t{0}, ","});
    if (array_oid != 0)
      rows.push_back({array_oid, "_" + name, kCatalogNamespaceOid, "b", int64_t{0}, oid, ","});
  }
  return rows;
}

CatalogRows list_classes(Schema& schema) {
  CatalogRows rows;
  for (const CatalogClass& entry : load_catalog_classes(schema)) {
    rows.push_back({entry.oid, entry.name, kPublicNamespaceOid, std::string(1, entry.kind), kOwnerOid,
                    entry.kind == 'i' ? kBtreeOid : kHeapOid, "p"});
  }
  constexpr int64_t kFirstSequenceOid = int64_t{1} << 30;
  for (const SchemaObject& object : schema.list_objects()) {
    if (object.type != "table") continue;
    for (const TableColumn& column : schema.find_table(object.name)->columns) {
      if (const auto sequence = find_column_sequence(object.name, column)) {
        rows.push_back({kFirstSequenceOid + std::ssize(rows), sequence->name, kPublicNamespaceOid, "S",
                        kOwnerOid, int64_t{0}, "p"});
      }
    }
  }
  return rows;
}

CatalogRows list_indexes(Schema& schema) {
  CatalogRows rows;
  for (const CatalogClass& entry : load_catalog_classes(schema)) {
    if (entry.kind != 'i') continue;
    rows.push_back(
        {entry.oid, entry.table_oid, int64_t{entry.constraint_type == "p"}, int64_t{entry.is_unique}});
  }
  return rows;
}

CatalogRows list_tables(Schema& schema) {
  CatalogRows rows;
  for (const CatalogClass& entry : load_catalog_classes(schema)) {
    if (entry.kind == 'r') rows.push_back({"public", entry.name, std::string(kCatalogOwner)});
  }
  return rows;
}

CatalogRows list_standard_tables(Schema& schema) {
  CatalogRows rows;
  for (const CatalogClass& entry : load_catalog_classes(schema)) {
    if (entry.kind != 'i') rows.push_back({"public", entry.name, entry.kind == 'v' ? "VIEW" : "BASE TABLE"});
  }
  return rows;
}

CatalogRows list_standard_columns(Schema& schema) {
  CatalogRows rows;
  for (CatalogClass& entry : load_catalog_classes(schema)) {
    if (entry.kind == 'i') continue;
    resolve_view_columns(entry, schema);
    for (int64_t position = 1; const CatalogColumn& column : entry.columns) {
      rows.push_back({"public", entry.name, column.name, position++,
                      column.default_expression.empty() ? Value() : Value(column.default_expression),
                      column.is_not_null ? "NO" : "YES", format_type_name({column.type.type})});
    }
  }
  return rows;
}

struct RelationDefinition {
  std::vector<TableColumn> columns;
  CatalogRows (*list_rows)(Schema& schema);
};

const RelationDefinition* find_definition(const std::string& qualified_name) {
  constexpr DeclaredType kOid{Type::kOid};
  constexpr DeclaredType kText{Type::kText};
  constexpr DeclaredType kBoolean{Type::kBoolean};
  static const absl::flat_hash_map<std::string, RelationDefinition> kDefinitions = {
      {"pg_catalog.pg_namespace", {{{"oid", kOid}, {"nspname", kText}, {"nspowner", kOid}}, list_namespaces}},
      {"pg_catalog.pg_am", {{{"oid", kOid}, {"amname", kText}}, list_access_methods}},
      {"pg_catalog.pg_type",
       {{{"oid", kOid},
         {"typname", kText},
         {"typnamespace", kOid},
         {"typtype", kText},
         {"typarray", kOid},
         {"typelem", kOid},
         {"typdelim", kText}},
        list_types}},
      {"pg_catalog.pg_class",
       {{{"oid", kOid},
         {"relname", kText},
         {"relnamespace", kOid},
         {"relkind", kText},
         {"relowner", kOid},
         {"relam", kOid},
         {"relpersistence", kText}},
        list_classes}},
      {"pg_catalog.pg_index",
       {{{"indexrelid", kOid}, {"indrelid", kOid}, {"indisprimary", kBoolean}, {"indisunique", kBoolean}},
        list_indexes}},
      {"pg_catalog.pg_tables",
       {{{"schemaname", kText}, {"tablename", kText}, {"tableowner", kText}}, list_tables}},
      {"information_schema.tables",
       {{{"table_schema", kText}, {"table_name", kText}, {"table_type", kText}}, list_standard_tables}},
      {"information_schema.columns",
       {{{"table_schema", kText},
         {"table_name", kText},
         {"column_name", kText},
         {"ordinal_position", {Type::kInt8}},
         {"column_default", kText},
         {"is_nullable", kText},
         {"data_type", kText}},
        list_standard_columns}},
  };
  const auto entry = kDefinitions.find(qualified_name);
  return entry != kDefinitions.end() ? &entry->second : nullptr;
}

}  // namespace

std::optional<CatalogRelation> find_catalog_relation(std::string_view schema_name, std::string_view name,
                                                     Schema& schema) {
  if (schema_name.empty() && schema.find_table(name) != nullptr) return std::nullopt;
  const RelationDefinition* definition =
      find_definition(std::string(schema_name.empty() ? "pg_catalog" : schema_name) + "." + to_lower(name));
  if (definition == nullptr) return std::nullopt;
  std::vector<std::string> column_names;
  column_names.reserve(definition->columns.size());
  for (const TableColumn& column : definition->columns) column_names.push_back(column.name);
  return CatalogRelation{{.columns = definition->columns},
                         format_constant_query(column_names, definition->list_rows(schema))};
}

}  // namespace quorate::sql
