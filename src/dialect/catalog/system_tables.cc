#include "dialect/catalog/system_tables.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/check.h"
#include "base/sqlstate.h"
#include "dialect/catalog/privileges.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/search_path.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

Type find_internal_type(std::string_view name) {
  if (name.empty()) return Type::kText;
  if (consume_prefix(name, "_")) return get_array_type(find_internal_type(name));
  const auto types = get_type_properties();
  const auto found = std::ranges::find(types, name, &TypeProperties::internal_name);
  QUORATE_CHECK(found != types.end());
  return found->type;
}

bool is_name_column(std::string_view column) {
  return column != "name" &&
         (column.ends_with("name") || column.ends_with("_schema") || column == "enumlabel");
}

std::vector<SystemTable> make_system_tables() {
  absl::flat_hash_map<std::string_view, SystemRowSource> sources;
  for (const SystemRowSources& part :
       {list_relation_row_sources(), list_database_row_sources(), list_information_schema_row_sources()})
    sources.insert(part.begin(), part.end());
  std::vector<SystemTable> tables;
  for (const auto& [name, oid, columns] : get_system_table_declarations()) {
    SystemTable& table = tables.emplace_back(name, oid, Table(), sources[name]);
    for (const std::string& column : std::vector<std::string>(absl::StrSplit(std::string(columns), ' '))) {
      const auto [column_name, type_name] = split_once(column, ':');
      table.table.columns.push_back(
          {std::string(column_name),
           {type_name.empty() && is_name_column(column_name) ? Type::kName : find_internal_type(type_name)}});
    }
    table.table.columns.push_back({.name = "tableoid", .type = {Type::kOid}, .is_hidden = true});
    QUORATE_CHECK(table.table.columns.size() <= kMaxSystemColumnCount);
  }
  return tables;
}

}  // namespace

const std::string* CatalogContext::find_setting(std::string_view name) const {
  if (settings.empty()) {
    throw SqlException(
        Error{.sqlstate = sqlstate::kFeatureNotSupported,
              .message = "a view, a default, a trigger or a procedure cannot read the session's settings",
              .hint = "Read them in the statement, and pass them as arguments."});
  }
  const SessionSetting* setting = find_by_name(settings, name);
  return setting != nullptr ? &setting->value : nullptr;
}

bool CatalogContext::qualifies_public() const {
  return !settings.empty() && find_setting("search_path")->find(kPublicSchema) == std::string::npos;
}

std::vector<std::string> CatalogContext::list_search_schemas() const {
  if (settings.empty()) return {std::string(kPublicSchema)};
  std::vector<std::string> names = parse_search_path(*find_setting("search_path"), user);
  if (const std::string* name = find_setting(kTemporarySchemaSetting))
    names.insert(
        std::ranges::count(names, "pg_temp") != 0 ? std::ranges::find(names, "pg_temp") : names.begin(),
        *name);
  const auto account = std::ranges::find(catalog.get_users(), user, &CatalogEntry::name);
  const Grantee grantee = account != catalog.get_users().end()
                              ? make_grantee(*account, role, catalog.get_users())
                              : Grantee{.role = Role::kAdmin};
  std::erase_if(names, [&](const std::string& name) {
    const CatalogEntry* schema = find_by_name(catalog.get_schemas(), name);
    return schema == nullptr || (get_privileges(*schema, grantee) & kUsage) == 0;
  });
  return names;
}

const CatalogRelation* CatalogContext::find_visible_relation(const std::string& name) const {
  for (const std::string& schema : list_search_schemas()) {
    if (const CatalogRelation* relation =
            catalog.find_relation(QualifiedName{schema, name}.get_stored_name()))
      return relation;
  }
  return nullptr;
}

std::span<const SystemTable> get_system_tables() {
  static const std::vector<SystemTable> kTables = make_system_tables();
  return kTables;
}

const SystemTable* find_system_table(std::string_view schema_name, std::string_view name) {
  const bool is_catalog = schema_name.empty() || schema_name == "pg_catalog";
  if (is_catalog ? !equals_ignoring_case(name.substr(0, 3), "pg_") : schema_name != "information_schema")
    return nullptr;
  const std::span<const SystemTable> tables = get_system_tables();
  return find_by_name(tables, is_catalog ? std::string(name) : fmt::format("{}.{}", schema_name, name));
}

std::string format_system_query(const SystemTable& table) {
  std::vector<std::string> items;
  items.reserve(table.table.columns.size());
  for (const TableColumn& column : table.table.columns)
    items.push_back(fmt::format("c{} AS {}", items.size(), quote_identifier(column.name)));
  return fmt::format("SELECT {} FROM {}({})", fmt::join(items, ", "), kSystemRowsModule,
                     &table - get_system_tables().data());
}

SystemRows::SystemRows(const CatalogContext& context, const SystemTable& table) {
  const bool has_zeros = table.name.starts_with("pg_");
  for (const TableColumn& column : table.table.columns) {
    column_indexes_[column.name] = default_row_.size();
    const Type type = column.type.type;
    Value& value = default_row_.emplace_back();
    if (has_zeros && (is_integer_type(type) || is_object_name_type(type) || type == Type::kBoolean))
      value = int64_t{0};
    if (has_zeros && type == Type::kSingleChar) value = "";
  }
  default_row_.back() = table.oid;
  if (table.add_rows != nullptr) table.add_rows(context, *this);
}

void SystemRows::add_row(std::initializer_list<SystemField> fields) {
  rows_.push_back(default_row_);
  set_fields(fields);
}

void SystemRows::set_fields(std::initializer_list<SystemField> fields) {
  for (const SystemField& field : fields) rows_.back()[column_indexes_.at(field.column)] = field.value;
}

std::string format_integer_array(std::span<const int64_t> integers) {
  return format_array(std::vector<Value>(integers.begin(), integers.end()), Type::kInt8);
}

}  // namespace quorate::sql
