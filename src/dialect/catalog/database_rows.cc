// The rows of pg_catalog that describe schemas, types, procedures, users and the database.
#include <fmt/ranges.h>

#include "dialect/catalog/domains.h"
#include "dialect/catalog/enums.h"
#include "dialect/catalog/extensions.h"
#include "dialect/catalog/object_references.h"
#include "dialect/catalog/privileges.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/catalog/type_catalog.h"
#include "dialect/functions/locale_collations.h"
#include "dialect/resolve/scope.h"
#include "dialect/types/conversion.h"
#include "dialect/types/network_address.h"

namespace quorate::sql {
namespace {

constexpr int64_t kDatabaseOid = 5;
constexpr int64_t kDefaultTablespaceOid = 1663;
constexpr int64_t kSqlLanguageOid = 14;
constexpr int64_t kUtf8Encoding = 6;

void add_schemas(const CatalogContext& context, SystemRows& rows) {
  rows.add_row({{"oid", kCatalogSchemaOid}, {"nspname", "pg_catalog"}, {"nspowner", kAdminOid}});
  rows.add_row({{"oid", kInformationSchemaOid}, {"nspname", "information_schema"}, {"nspowner", kAdminOid}});
  for (const CatalogEntry& schema : context.catalog.get_schemas())
    rows.add_row({{"oid", schema.oid},
                  {"nspname", schema.name},
                  {"nspowner", get_owner_oid(schema)},
                  {"nspacl", format_object_acl(schema, context.catalog.get_users())}});
}

char get_type_category(Type type) {
  if (get_element_type(type) != Type::kUnknown) return 'A';
  if (is_number_type(type) || is_object_name_type(type)) return 'N';
  if (is_datetime_type(type) || type == Type::kTime) return 'D';
  if (is_text_type(type)) return 'S';
  if (is_network_type(type)) return 'I';
  return type == Type::kBoolean ? 'B' : type == Type::kInterval ? 'T' : is_enum_type(type) ? 'E' : 'U';
}

void add_type(const CatalogContext& context, Type type, SystemRows& rows) {
  const Type element = get_element_type(type);
  rows.add_row({{"oid", get_type_oid(type)},
                {"typname", get_internal_type_name(context.catalog, type)},
                {"typnamespace", kCatalogSchemaOid},
                {"typowner", kAdminOid},
                {"typlen", get_type_size(type)},
                {"typtype", 'b'},
                {"typcategory", get_type_category(type)},
                {"typisdefined", true},
                {"typdelim", ','},
                {"typelem", static_cast<uint32_t>(element)},
                {"typarray", static_cast<uint32_t>(get_array_type(type))},
                {"typinput", get_type_function_oid(type, TypeFunction::kInput)},
                {"typoutput", get_type_function_oid(type, TypeFunction::kOutput)},
                {"typreceive", get_type_function_oid(type, TypeFunction::kReceive)},
                {"typsend", get_type_function_oid(type, TypeFunction::kSend)},
                {"typalign", 'i'},
                {"typstorage", get_type_size(type) < 0 ? 'x' : 'p'},
                {"typtypmod", -1},
                {"typcollation", get_collation_oid({.type = {type}})}});
}

void add_types(const CatalogContext& context, SystemRows& rows) {
  for (const TypeProperties& properties : get_type_properties()) {
    add_type(context, properties.type, rows);
    if (properties.array_type != Type::kUnknown) add_type(context, properties.array_type, rows);
  }
  for (const CatalogDomain& domain : context.catalog.get_domains()) {
    add_type(context, domain.base_type.type, rows);
    rows.set_fields({{"oid", domain.entry.oid},
                     {"typname", domain.name.name},
                     {"typnamespace", context.catalog.get_schema_oid(domain.name)},
                     {"typowner", get_owner_oid(domain.entry)},
                     {"typacl", format_object_acl(domain.entry, context.catalog.get_users())},
                     {"typtype", 'd'},
                     {"typelem", 0},
                     {"typarray", 0},
                     {"typinput", 0},
                     {"typbasetype", get_type_oid(domain.base_type.type)},
                     {"typtypmod", encode_type_modifier(domain.base_type)},
                     {"typnotnull", domain.is_not_null},
                     {"typdefault", make_optional_text(domain.default_text)},
                     {"typdefaultbin", make_optional_text(domain.default_text)}});
  }
  for (const CatalogEnum& type : context.catalog.get_enums()) {
    add_type(context, static_cast<Type>(type.entry.oid), rows);
    rows.set_fields({{"typnamespace", type.schema_oid},
                     {"typowner", get_owner_oid(type.entry)},
                     {"typacl", format_object_acl(type.entry, context.catalog.get_users())},
                     {"typtype", 'e'}});
    add_type(context, get_array_type(static_cast<Type>(type.entry.oid)), rows);
    rows.set_fields({{"typnamespace", type.schema_oid}});
  }
}

void add_enum_labels(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogEnum& type : context.catalog.get_enums()) {
    for (const CatalogEntry& label : type.labels) {
      rows.add_row({{"oid", label.oid},
                    {"enumtypid", type.entry.oid},
                    {"enumsortorder", Value(double{get_sort_order(label)})},
                    {"enumlabel", label.name}});
    }
  }
}

// Of the locales and of SQLite's collations, only those that a column has.
void add_collations(const CatalogContext& context, SystemRows& rows) {
  std::map<int64_t, std::string> names = {{kDefaultCollationOid, "default"}, {kCCollationOid, "C"}};
  for (const CatalogRelation& relation : context.catalog.get_relations()) {
    for (const CatalogColumn& column : relation.columns) {
      if (const LocaleCode code = get_locale_code(column.collation))
        names[get_collation_oid(column)] = format_collation_name(code);
      if (!column.sqlite_collation.empty()) names[get_collation_oid(column)] = column.sqlite_collation;
    }
  }
  for (const auto& [oid, name] : names) {
    rows.add_row({{"oid", oid},
                  {"collname", name},
                  {"collnamespace", kCatalogSchemaOid},
                  {"collowner", kAdminOid},
                  {"collprovider", oid == kCCollationOid         ? 'c'
                                   : oid == kDefaultCollationOid ? 'd'
                                                                 : 'i'},
                  {"collisdeterministic", true},
                  {"collencoding", -1}});
  }
}

void add_functions(const CatalogContext& context, SystemRows& rows) {
  const auto get_oid = [&](const std::string& type_sql) {
    constexpr auto kRecordOid = static_cast<int64_t>(Type::kRecord);
    return type_sql.empty()
               ? kRecordOid
               : find_object_oid({context.catalog}, Type::kRegType, type_sql).value_or(kRecordOid);
  };
  for (const CatalogEntry& entry : context.catalog.list_entries(ObjectKind::kFunction)) {
    const SqlFunction function = parse_sql_function(entry);
    const QualifiedName name = context.catalog.split_name(entry.name);
    std::vector<int64_t> types;
    std::ranges::transform(function.parameters, std::back_inserter(types), get_oid,
                           &FunctionParameter::type_sql);
    rows.add_row({{"oid", entry.oid},
                  {"proname", name.name},
                  {"pronamespace", context.catalog.get_schema_oid(name)},
                  {"proowner", get_owner_oid(entry)},
                  {"proacl", format_object_acl(entry, context.catalog.get_users())},
                  {"prolang", kSqlLanguageOid},
                  {"procost", Value(100.0)},
                  {"prorows", Value(function.returns_set ? 1000.0 : 0.0)},
                  {"prokind", 'f'},
                  {"proisstrict", function.is_strict},
                  {"proretset", function.returns_set},
                  {"provolatile", function.volatility},
                  {"proparallel", 'u'},
                  {"pronargs", types.size()},
                  {"prorettype", get_oid(function.result_sql)},
                  {"proargtypes", format_integer_array(types)},
                  {"prosrc", function.body}});
    if (function.search_path)
      rows.set_fields({{"proconfig", format_array(std::vector<Value>{"search_path=" + *function.search_path},
                                                  Type::kText)}});
  }
}

void add_procedures(const CatalogContext& context, SystemRows& rows) {
  constexpr int64_t kVoidOid = 2278;
  // The only built-in functions that are listed. Npgsql and ruby-pg recognize types by them.
  for (const CatalogEntry& function : get_type_functions()) {
    rows.add_row({{"oid", function.oid},
                  {"proname", function.name},
                  {"pronamespace", kCatalogSchemaOid},
                  {"proowner", kAdminOid},
                  {"prokind", 'f'},
                  {"provolatile", 's'},
                  {"proparallel", 's'}});
  }
  add_functions(context, rows);
  for (const auto& [entry, details] : context.catalog.get_procedures()) {
    std::vector<int64_t> types;
    std::vector<Value> names;
    for (const ProcedureParameter& parameter : details.parameters) {
      types.push_back(get_type_oid(parameter.type.type));
      names.emplace_back(parameter.name);
    }
    rows.add_row({{"oid", entry.oid},
                  {"proname", entry.name},
                  {"pronamespace", kPublicSchemaOid},
                  {"proowner", get_owner_oid(entry)},
                  {"proacl", format_object_acl(entry, context.catalog.get_users())},
                  {"prolang", kSqlLanguageOid},
                  {"procost", Value(100.0)},
                  {"prorows", Value(0.0)},
                  {"prokind", 'p'},
                  {"provolatile", 'v'},
                  {"proparallel", 'u'},
                  {"pronargs", types.size()},
                  {"prorettype", kVoidOid},
                  {"proargtypes", format_integer_array(types)},
                  {"proargnames", names.empty() ? Value() : format_array(names, Type::kText)},
                  {"prosrc", fmt::format("{};", fmt::join(details.statements, ";\n"))}});
  }
}

void add_extensions(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogEntry& entry : context.catalog.list_entries(ObjectKind::kExtension)) {
    rows.add_row({{"oid", entry.oid},
                  {"extname", entry.name},
                  {"extowner", kAdminOid},
                  {"extnamespace", kPublicSchemaOid},
                  {"extrelocatable", true},
                  {"extversion", find_by_name(kExtensions, entry.name)->version}});
  }
}

void add_available_extensions(const CatalogContext& context, SystemRows& rows) {
  const std::vector<CatalogEntry> installed = context.catalog.list_entries(ObjectKind::kExtension);
  for (const auto& [name, version, comment] : kExtensions) {
    rows.add_row({{"name", name}, {"default_version", version}, {"comment", comment}});
    if (find_by_name(installed, name) != nullptr) rows.set_fields({{"installed_version", version}});
  }
}

void add_languages(const CatalogContext& /*context*/, SystemRows& rows) {
  rows.add_row(
      {{"oid", kSqlLanguageOid}, {"lanname", "sql"}, {"lanowner", kAdminOid}, {"lanpltrusted", true}});
}

void add_roles(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogEntry& user : context.catalog.get_users()) {
    rows.add_row({{"oid", user.oid},
                  {"rolname", user.name},
                  {"rolsuper", Catalog::get_role(user) == Role::kAdmin},
                  {"rolinherit", true},
                  {"rolcanlogin", !user.has_property(property::kNoLogin)},
                  {"rolconnlimit", -1},
                  {"rolpassword", "********"}});
  }
}

void add_users(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogEntry& user : context.catalog.get_users())
    rows.add_row({{"usesysid", user.oid},
                  {"usename", user.name},
                  {"usesuper", Catalog::get_role(user) == Role::kAdmin},
                  {"passwd", "********"}});
}

void add_memberships(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogEntry& user : context.catalog.get_users()) {
    for (const int64_t role_oid : list_memberships(user))
      rows.add_row({{"roleid", role_oid}, {"member", user.oid}, {"grantor", kAdminOid}});
  }
}

void add_default_privileges(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogEntry& entry : context.catalog.list_entries(ObjectKind::kDefaultPrivileges)) {
    std::map<int64_t, Privileges> grants = list_grants(entry);
    if (grants.empty() && !entry.name.empty()) continue;
    const auto kind = static_cast<ObjectKind>(entry.number);
    // One for all schemas replaces the built-in defaults, and one for a schema adds to them.
    if (entry.name.empty()) {
      CatalogEntry object{.kind = kind,
                          .properties = {{property::kOwner, std::to_string(get_owner_oid(entry))}}};
      const std::map<int64_t, Privileges> built_in_grants = list_grants(object);
      copy_privileges(entry, object);
      grants = list_grants(object);
      if (grants == built_in_grants) continue;
    }
    rows.add_row({{"oid", entry.oid},
                  {"defaclrole", get_owner_oid(entry)},
                  {"defaclnamespace",
                   entry.name.empty() ? 0 : find_by_name(context.catalog.get_schemas(), entry.name)->oid},
                  {"defaclobjtype", kind == ObjectKind::kProcedure ? 'f'
                                    : kind == ObjectKind::kEnum    ? 'T'
                                                                   : static_cast<char>(kind)},
                  {"defaclacl", format_acl(grants, get_owner_oid(entry), context.catalog.get_users())}});
  }
}

// pg_dump revokes what an object has initially and no longer. So these rows have the defaults of the schema
// public, and what users had from their roles before a REVOKE.
void add_initial_privileges(const CatalogContext& context, SystemRows& rows) {
  using enum ObjectKind;
  const std::vector<CatalogEntry>& users = context.catalog.get_users();
  const auto add_object = [&](const CatalogEntry& object, std::string_view catalog_table) {
    std::map<int64_t, Privileges> grants = list_revocations(object);
    std::erase_if(grants, [&](const auto& revocation) {
      const auto user = std::ranges::find(users, revocation.first, &CatalogEntry::oid);
      return user == users.end() || user->has_property(property::kGrantsOnly);
    });
    if (grants.empty() && object.oid != kPublicSchemaOid) return;
    const int64_t owner_oid = get_owner_oid(object);
    for (const auto& [oid, privileges] :
         list_grants({.oid = object.oid,
                      .kind = object.kind,
                      .properties = {{property::kOwner, std::to_string(owner_oid)}}}))
      grants[oid] = privileges;
    rows.add_row({{"objoid", object.oid},
                  {"classoid", find_system_table("", catalog_table)->oid},
                  {"privtype", 'i'},
                  {"initprivs", format_acl(grants, owner_oid, users)}});
  };
  for (const CatalogEntry& schema : context.catalog.get_schemas()) add_object(schema, "pg_namespace");
  for (const auto& [kind, catalog_table] :
       {std::pair(kTable, "pg_class"), std::pair(kView, "pg_class"), std::pair(kSequence, "pg_class"),
        std::pair(kProcedure, "pg_proc"), std::pair(kFunction, "pg_proc"), std::pair(kEnum, "pg_type"),
        std::pair(kDomain, "pg_type")}) {
    for (const CatalogEntry& object : context.catalog.list_entries(kind)) add_object(object, catalog_table);
  }
}

void add_databases(const CatalogContext& context, SystemRows& rows) {
  rows.add_row({{"oid", kDatabaseOid},
                {"datname", context.get_database_name()},
                {"datdba", kAdminOid},
                {"encoding", kUtf8Encoding},
                {"datlocprovider", 'c'},
                {"datallowconn", true},
                {"datconnlimit", -1},
                {"dattablespace", kDefaultTablespaceOid},
                {"datcollate", "C.UTF-8"},
                {"datctype", "C.UTF-8"}});
}

void add_tablespaces(const CatalogContext& /*context*/, SystemRows& rows) {
  rows.add_row({{"oid", kDefaultTablespaceOid}, {"spcname", "pg_default"}, {"spcowner", kAdminOid}});
}

void add_settings(const CatalogContext& context, SystemRows& rows) {
  for (const auto& [name, value] : context.settings) {
    if (name != kDatabaseSetting && name != kTemporarySchemaSetting && name != kAppliedChangesSetting &&
        name != kDrawnValuesSetting)
      rows.add_row({{"name", name}, {"setting", value}, {"vartype", "string"}, {"sourceline", Value()}});
  }
}

}  // namespace

SystemRowSources list_database_row_sources() {
  return {{"pg_namespace", add_schemas},
          {"pg_type", add_types},
          {"pg_enum", add_enum_labels},
          {"pg_collation", add_collations},
          {"pg_proc", add_procedures},
          {"pg_language", add_languages},
          {"pg_roles", add_roles},
          {"pg_user", add_users},
          {"pg_database", add_databases},
          {"pg_tablespace", add_tablespaces},
          {"pg_settings", add_settings},
          {"pg_auth_members", add_memberships},
          {"pg_default_acl", add_default_privileges},
          {"pg_init_privs", add_initial_privileges},
          {"pg_extension", add_extensions},
          {"pg_available_extensions", add_available_extensions}};
}

}  // namespace quorate::sql
