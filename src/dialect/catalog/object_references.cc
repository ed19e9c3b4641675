#include "dialect/catalog/object_references.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/catalog/name_text.h"
#include "dialect/catalog/type_catalog.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/identifiers.h"

namespace quorate::sql {
namespace {

using NamedOids = std::vector<CatalogEntry>;

// The objects of a type other than regclass and regtype.
NamedOids list_objects(const Catalog& catalog, Type type) {
  if (type == Type::kRegRole) return catalog.get_users();
  if (type == Type::kRegNamespace) {
    NamedOids schemas = catalog.get_schemas();
    schemas.push_back({.oid = kCatalogSchemaOid, .name = "pg_catalog"});
    schemas.push_back({.oid = kInformationSchemaOid, .name = "information_schema"});
    return schemas;
  }
  NamedOids functions = get_type_functions();
  std::ranges::transform(catalog.get_procedures(), std::back_inserter(functions), &CatalogProcedure::entry);
  std::ranges::copy(catalog.list_entries(ObjectKind::kFunction), std::back_inserter(functions));
  return functions;
}

// The schema is empty if the text has none.
QualifiedName read_qualified_name(TokenCursor& cursor) {
  std::string name = cursor.read_name();
  if (!cursor.accept_token(".")) return {"", std::move(name)};
  return {std::move(name), cursor.read_name()};
}

std::string get_stored_name(const QualifiedName& name) {
  return name.schema.empty() ? name.name : name.get_stored_name();
}

std::optional<int64_t> find_type_oid(const Catalog& catalog, const QualifiedName& name,
                                     std::string_view text) {
  if (name.schema.empty() || name.schema == "pg_catalog") {
    consume_prefix(text, "pg_catalog.");
    if (name.name == "name") return get_type_oid(Type::kName);
    if (const Type type = parse_written_type(text).type; type != Type::kUnknown) return get_type_oid(type);
    for (const TypeProperties& properties : get_type_properties()) {
      for (const Type type : {properties.type, properties.array_type}) {
        if (type != Type::kUnknown && get_internal_type_name(catalog, type) == name.name)
          return get_type_oid(type);
      }
    }
  }
  for (const CatalogDomain& domain : catalog.get_domains()) {
    if (equals_ignoring_case(domain.entry.name, get_stored_name(name))) return domain.entry.oid;
  }
  for (const CatalogEnum& type : catalog.get_enums()) {
    if (equals_ignoring_case(type.entry.name, get_stored_name(name)))
      return type.entry.oid + (text.ends_with(']') ? kEnumArrayOffset : 0);
  }
  return std::nullopt;
}

}  // namespace

std::optional<int64_t> find_object_oid(const CatalogContext& context, Type type, const std::string& text) {
  if (uint32_t oid = 0; text == "-" || parse_number(text, oid)) return oid;
  const std::string sql =
      type == Type::kRegType || type == Type::kRegProcedure ? text : quote_name_parts(text);
  TokenCursor cursor(sql);
  if (cursor.peek_token(3).is(".") && cursor.peek_token(1).is(".")) {
    if (cursor.read_name() != context.get_database_name())
      throw SqlException(sqlstate::kFeatureNotSupported, "a reference to another database is not supported");
    cursor.read_token();
  }
  const QualifiedName name = read_qualified_name(cursor);
  if (type == Type::kRegType) {
    std::optional<int64_t> oid;
    for (const std::string& schema :
         name.schema.empty() ? context.list_search_schemas() : std::vector<std::string>()) {
      if (!oid && parse_written_type(text).type == Type::kUnknown)
        oid = find_type_oid(context.catalog, {schema, name.name}, text);
    }
    return oid ? oid : find_type_oid(context.catalog, name, text);
  }
  if (type != Type::kRegProcedure && !cursor.is_at_end())
    throw SqlException(sqlstate::kInvalidName, "invalid name syntax");
  if (type == Type::kRegClass) {
    if (const CatalogRelation* relation = name.schema.empty()
                                              ? context.find_visible_relation(name.name)
                                              : context.catalog.find_relation(name.get_stored_name()))
      return relation->entry.oid;
    const SystemTable* table = find_system_table(name.schema, name.name);
    return table != nullptr ? std::optional(table->oid) : std::nullopt;
  }
  const NamedOids objects = list_objects(context.catalog, type);
  const CatalogEntry* object = find_by_name(objects, name.name);
  return object != nullptr ? std::optional(object->oid) : std::nullopt;
}

int64_t get_object_oid(const CatalogContext& context, Type type, const std::string& text) {
  if (const std::optional<int64_t> oid = find_object_oid(context, type, text)) return *oid;
  const auto [code, noun] = type == Type::kRegClass  ? std::pair(sqlstate::kUndefinedTable, "relation")
                            : type == Type::kRegType ? std::pair(sqlstate::kUndefinedObject, "type")
                            : type == Type::kRegRole ? std::pair(sqlstate::kUndefinedObject, "role")
                            : type == Type::kRegNamespace
                                ? std::pair(sqlstate::kInvalidSchemaName, "schema")
                                : std::pair(sqlstate::kUndefinedFunction, "function");
  const std::string sql = type == Type::kRegClass ? quote_name_parts(text) : text;
  TokenCursor cursor(sql);
  throw SqlException(code, fmt::format("{} {} does not exist", noun,
                                       quote_for_message(get_stored_name(read_qualified_name(cursor)))));
}

std::string format_object_name(const CatalogContext& context, Type type, int64_t oid) {
  if (oid == 0) return "-";
  if (type == Type::kRegType) {
    const std::string name = format_catalog_type(context, {static_cast<Type>(oid)});
    return name == "???" ? std::to_string(oid) : name;
  }
  if (type == Type::kRegClass) {
    if (const CatalogRelation* relation = context.catalog.find_relation(oid))
      return context.find_visible_relation(relation->name.name) == relation
                 ? format_identifier(relation->name.name)
                 : relation->name.format_text(/*qualifies_public=*/true);
    const std::span<const SystemTable> tables = get_system_tables();
    const auto table = std::ranges::find(tables, oid, &SystemTable::oid);
    return table != tables.end() ? std::string(table->name) : std::to_string(oid);
  }
  const NamedOids objects = list_objects(context.catalog, type);
  const auto object = std::ranges::find(objects, oid, &CatalogEntry::oid);
  return object != objects.end() ? format_identifier(object->name) : std::to_string(oid);
}

}  // namespace quorate::sql
