#include "dialect/catalog/catalog_functions.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/catalog/definition_text.h"
#include "dialect/catalog/object_references.h"
#include "dialect/catalog/privileges.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/catalog/type_catalog.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "dialect/signatures/signature.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/syntax/search_path.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum Type;
using Context = const CatalogContext&;

struct CatalogFunction {
  std::string_view name;
  std::vector<std::vector<Type>> overloads;
  Type result;
  // It gets as many arguments as one of `overloads` has. Only format_type gets a NULL, as its second.
  Value (*call)(Context context, Arguments arguments);
};

bool get_flag(Arguments arguments, size_t index) {
  return index < arguments.size() && get_integer_argument(arguments[index]) != 0;
}

// An argument is an OID, or a name of the given type.
int64_t get_oid(Context context, Value& argument, Type type = kRegClass) {
  const auto* name = std::get_if<std::string>(&argument);
  return name != nullptr ? get_object_oid(context, type, *name) : get_integer_argument(argument);
}

const CatalogRelation* find_relation(Context context, Value& argument, ObjectKind kind) {
  const CatalogRelation* relation = context.catalog.find_relation(get_oid(context, argument));
  return relation != nullptr && relation->entry.kind == kind ? relation : nullptr;
}

Value get_comment(const CatalogEntry* entry) {
  return entry != nullptr && entry->comment ? Value(*entry->comment) : Value();
}

Value format_type(Context context, Arguments arguments) {
  const bool has_modifier = arguments[1] != Value();
  const DeclaredType type = decode_type_modifier(static_cast<Type>(get_integer_argument(arguments[0])),
                                                 has_modifier ? get_integer_argument(arguments[1]) : -1);
  return has_modifier && type == DeclaredType{kChar} ? "bpchar" : format_catalog_type(context, type);
}

std::string qualify_text(Context context, const std::string& text, TextSyntax syntax) {
  return context.qualifies_public() ? qualify_default(context.catalog, text, syntax) : text;
}

// The catalog's columns of expression trees hold text.
Value get_expression(Context context, Arguments arguments) {
  return qualify_text(context, get_text_argument(arguments[0]), TextSyntax::kExpressions);
}

Value get_constraint_definition(Context context, Arguments arguments) {
  const CatalogConstraint* constraint = context.catalog.find_constraint(get_integer_argument(arguments[0]));
  const CatalogEntry* entry = context.catalog.find_entry(get_integer_argument(arguments[0]));
  if (constraint == nullptr &&
      (entry == nullptr || context.catalog.find_domain(entry->parent_oid) == nullptr))
    return {};
  const std::string text =
      constraint != nullptr
          ? format_constraint(*constraint, get_flag(arguments, 1), context.qualifies_public())
          : format_check(*entry, entry->source, get_flag(arguments, 1));
  return qualify_text(context, text, TextSyntax::kTableElement);
}

Value get_index_definition(Context context, Arguments arguments) {
  const CatalogRelation* index = find_relation(context, arguments[0], ObjectKind::kIndex);
  if (index == nullptr) return {};
  if (get_flag(arguments, 1)) return format_index_column(*index, get_integer_argument(arguments[1]) - 1);
  const std::string text =
      format_index(*index, !get_flag(arguments, 2) || context.qualifies_public(), context.qualifies_public());
  return qualify_text(context, text, TextSyntax::kStatement);
}

Value get_view_definition(Context context, Arguments arguments) {
  const CatalogRelation* view = context.catalog.find_relation(get_oid(context, arguments[0]));
  return view != nullptr && !view->query.empty() ? format_view_query(context, *view) : Value();
}

Value get_trigger_definition(Context context, Arguments arguments) {
  const CatalogEntry* entry = context.catalog.find_entry(get_integer_argument(arguments[0]));
  if (entry == nullptr || entry->kind != ObjectKind::kTrigger) return {};
  const std::vector<CatalogTrigger>& triggers = context.catalog.find_relation(entry->parent_oid)->triggers;
  return std::ranges::find(triggers, entry->oid,
                           [](const CatalogTrigger& trigger) { return trigger.entry.oid; })
      ->text;
}

// Gives each type the name that the catalog shows.
void normalize_types(Context context, SqlFunction& function) {
  const auto normalize_type = [&](std::string& sql) {
    for (const Type kind : {kRegType, kRegClass}) {
      // The names in a function are in `public`, whatever the search path.
      const std::optional<int64_t> oid =
          sql.empty() ? std::nullopt : find_object_oid({context.catalog}, kind, sql);
      if (oid) return void(sql = format_object_name(context, kind, *oid));
    }
  };
  normalize_type(function.result_sql);
  for (auto* list : {&function.parameters, &function.result_columns}) {
    for (FunctionParameter& parameter : *list) {
      normalize_type(parameter.type_sql);
      parameter.default_sql = qualify_text(context, parameter.default_sql, TextSyntax::kExpressions);
    }
  }
}

std::optional<SqlFunction> find_function(Context context, Value& oid) {
  const CatalogEntry* entry = context.catalog.find_entry(get_integer_argument(oid));
  return entry != nullptr && entry->kind == ObjectKind::kFunction ? std::optional(parse_sql_function(*entry))
                                                                  : std::nullopt;
}

Value get_function_body(Context context, Arguments arguments) {
  const std::optional<SqlFunction> function = find_function(context, arguments[0]);
  if (!function || function->has_string_body) return {};
  const std::string query = format_query(context, function->query);
  const TokenCursor definition(context.catalog.find_entry(get_integer_argument(arguments[0]))->source);
  if (!definition.get_token(function->body_index - 1).is("RETURN"))
    return fmt::format("BEGIN ATOMIC\n {};\nEND", query);
  return "RETURN" + query.substr(std::string_view("SELECT").size());
}

Value get_function_result(Context context, Arguments arguments) {
  std::optional<SqlFunction> function = find_function(context, arguments[0]);
  if (!function) return {};
  normalize_types(context, *function);
  return format_result_type(*function);
}

template <bool has_defaults>
Value get_procedure_arguments(Context context, Arguments arguments) {
  if (std::optional<SqlFunction> function = find_function(context, arguments[0])) {
    normalize_types(context, *function);
    return format_parameters(function->parameters, has_defaults);
  }
  for (const auto& [entry, details] : context.catalog.get_procedures()) {
    if (entry.oid != get_integer_argument(arguments[0])) continue;
    std::vector<std::string> parameters;
    parameters.reserve(details.parameters.size());
    for (const auto& [name, type] : details.parameters)
      parameters.push_back(fmt::format("IN {} {}", format_identifier(name), format_type_name({type.type})));
    return fmt::to_string(fmt::join(parameters, ", "));
  }
  return {};
}

Value get_function_definition(Context context, Arguments arguments) {
  const CatalogEntry* entry = context.catalog.find_entry(get_integer_argument(arguments[0]));
  if (entry == nullptr) return {};
  const std::string name = context.catalog.split_name(entry->name).format_text(/*qualifies_public=*/true);
  if (entry->kind == ObjectKind::kFunction)
    return fmt::format("CREATE OR REPLACE FUNCTION {}{}\n", name, entry->source);
  const std::vector<CatalogProcedure>& procedures = context.catalog.get_procedures();
  const auto procedure = std::ranges::find(procedures, entry->oid,
                                           [](const CatalogProcedure& other) { return other.entry.oid; });
  if (procedure == procedures.end()) return {};
  std::vector<std::string> parameters;
  for (const auto& [parameter, type] : procedure->details.parameters)
    parameters.push_back(fmt::format("IN {} {}", format_identifier(parameter), format_type_name(type)));
  return fmt::format("CREATE OR REPLACE PROCEDURE {}({})\n LANGUAGE sql\nAS $procedure$\n{};\n$procedure$\n",
                     name, fmt::join(parameters, ", "), fmt::join(procedure->details.statements, ";\n"));
}

// Takes an index, the position of a key, and the name of a property of its order.
Value check_index_column_property(Context context, Arguments arguments) {
  const CatalogRelation* index = find_relation(context, arguments[0], ObjectKind::kIndex);
  const int64_t position = get_integer_argument(arguments[1]);
  if (index == nullptr || position < 1 || position > std::ssize(index->index.keys)) return {};
  const IndexKey& key = index->index.keys[position - 1];
  const Token name{.text = get_text_argument(arguments[2])};
  if (!name.is_any({"orderable", "asc", "desc", "nulls_first", "nulls_last"}))
    throw SqlException(
        sqlstate::kFeatureNotSupported,
        fmt::format("the property {} of an index is not supported", quote_for_message(name.text)));
  return int64_t{index->index.method == "btree" &&
                 name.is_any({"orderable", key.is_descending ? "desc" : "asc",
                              key.has_nulls_first ? "nulls_first" : "nulls_last"})};
}

Value get_object_comment(Context context, Arguments arguments) {
  const int64_t oid = get_integer_argument(arguments[0]);
  if (oid == kPublicSchemaOid) return get_comment(&context.catalog.get_schemas().front());
  if (const CatalogRelation* relation = context.catalog.find_relation(oid))
    return get_comment(&relation->entry);
  const CatalogEntry* entry = context.catalog.find_entry(oid);
  return entry != nullptr && entry->kind == ObjectKind::kColumn ? Value() : get_comment(entry);
}

Value get_column_comment(Context context, Arguments arguments) {
  const CatalogRelation* relation = context.catalog.find_relation(get_integer_argument(arguments[0]));
  const int64_t number = get_integer_argument(arguments[1]);
  if (relation == nullptr) return {};
  const auto column = std::ranges::find(relation->columns, number,
                                        [](const CatalogColumn& other) { return other.entry.number; });
  return get_comment(number == 0                         ? &relation->entry
                     : column != relation->columns.end() ? &column->entry
                                                         : nullptr);
}

Value check_visibility(Context context, Arguments arguments) {
  const int64_t oid = get_integer_argument(arguments[0]);
  if (oid < kFirstUserOid) {
    return int64_t{std::ranges::none_of(get_system_tables(), [&](const SystemTable& table) {
      return table.oid == oid && contains_character(table.name, '.');
    })};
  }
  const CatalogRelation* relation = context.catalog.find_relation(oid);
  if (relation != nullptr) return int64_t{context.find_visible_relation(relation->name.name) == relation};
  const CatalogEntry* entry = context.catalog.find_entry(oid % kEnumArrayOffset);
  if (entry == nullptr) return {};
  return int64_t{
      std::ranges::count(context.list_search_schemas(), context.catalog.split_name(entry->name).schema) != 0};
}

Value get_user_name(Context context, Arguments arguments) {
  const int64_t oid = get_integer_argument(arguments[0]);
  const std::string name = context.catalog.get_user_name(oid);
  return !name.empty() ? name : fmt::format("unknown (OID={})", oid);
}

template <Type type>
Value find_named_object(Context context, Arguments arguments) {
  const std::optional<int64_t> oid = find_object_oid(context, type, get_text_argument(arguments[0]));
  return oid ? Value(*oid) : Value();
}

// These two take a value and the OID of a type for which is_object_name_type holds.
Value convert_name_to_oid(Context context, Arguments arguments) {
  return get_oid(context, arguments[0], static_cast<Type>(get_integer_argument(arguments[1])));
}

Value convert_oid_to_name(Context context, Arguments arguments) {
  return format_object_name(context, static_cast<Type>(get_integer_argument(arguments[1])),
                            get_integer_argument(arguments[0]));
}

Value list_current_schemas(Context context, Arguments arguments) {
  std::vector<Value> names;
  for (const std::string& name : context.list_search_schemas()) {
    if (get_flag(arguments, 0) || !is_temporary_name(name)) names.emplace_back(name);
  }
  const bool has_temporary = !names.empty() && is_temporary_name(std::get<std::string>(names.front()));
  if (get_flag(arguments, 0)) names.emplace(names.begin() + (has_temporary ? 1 : 0), "pg_catalog");
  return format_array(names, kText);
}

Value get_current_schema(Context context, Arguments /*arguments*/) {
  const std::vector<std::string> names = context.list_search_schemas();
  const auto name = std::ranges::find_if_not(names, is_temporary_name);
  return name != names.end() ? Value(*name) : Value();
}

Value get_temporary_schema_oid(Context context, Arguments /*arguments*/) {
  const std::vector<std::string> names = context.list_search_schemas();
  return !names.empty() && is_temporary_name(names.front())
             ? find_by_name(context.catalog.get_schemas(), names.front())->oid
             : 0;
}

Value check_other_temporary_schema(Context context, Arguments arguments) {
  const CatalogEntry* schema = context.catalog.find_entry(get_integer_argument(arguments[0]));
  return int64_t{schema != nullptr && schema->kind == ObjectKind::kSchema &&
                 is_temporary_name(schema->name) &&
                 get_temporary_schema_oid(context, {}) != Value(schema->oid)};
}

const CatalogEntry& get_user(Context context, const Value& name_or_oid) {
  static const CatalogEntry kPublic{.oid = kPublicGranteeOid,
                                    .number = static_cast<int64_t>(Role::kReadWrite),
                                    .properties = {{property::kGrantsOnly, ""}}};
  for (const CatalogEntry& user : context.catalog.get_users()) {
    if (name_or_oid == Value(user.name) || name_or_oid == Value(user.oid)) return user;
  }
  if (name_or_oid == Value("public")) return kPublic;
  throw SqlException(sqlstate::kUndefinedObject, "the role does not exist");
}

Grantee get_grantee(Context context, const Value& name_or_oid) {
  const CatalogEntry& user = get_user(context, name_or_oid);
  return make_grantee(user, Catalog::get_role(user), context.catalog.get_users());
}

// The arguments are a user unless it is the current one, an object of `type`, `column_count` columns, and a
// list of privileges, of which any suffices. kText stands for the database.
template <Type type, size_t column_count = 0, bool includes_columns = column_count != 0>
Value check_privilege(Context context, Arguments arguments) {
  const bool has_user = arguments.size() == 3 + column_count;
  const Grantee grantee = get_grantee(context, has_user ? arguments[0] : Value(std::string(context.user)));
  const int64_t oid = type == kText ? 0 : get_oid(context, arguments[has_user ? 1 : 0], type);
  const CatalogEntry* object =
      oid == kPublicSchemaOid ? &context.catalog.get_schemas().front() : context.catalog.find_entry(oid);
  if (object == nullptr && oid >= kFirstUserOid) return {};
  Privileges privileges = object != nullptr ? get_privileges(*object, grantee) : kSelect | kUsage | kExecute;
  if (const CatalogRelation* table = includes_columns ? context.catalog.find_relation(oid) : nullptr) {
    const Value& name_or_number = arguments[arguments.size() - 2];
    for (const CatalogColumn& column : table->columns) {
      if (column_count == 0 || name_or_number == Value(column.name) ||
          name_or_number == Value(column.entry.number))
        privileges |= get_privileges(column.entry, grantee);
    }
  }
  for (const auto item : absl::StrSplit(get_text_argument(arguments.back()), ',')) {
    const Token name{.text = strip_whitespace({item.data(), item.size()})};
    if (grantee.role == Role::kAdmin || name.is("CONNECT") || (privileges & parse_privilege(name.text)) != 0)
      return int64_t{1};
  }
  return int64_t{0};
}

// pg_has_role. The arguments are a user unless it is the current one, a role, and a kind of membership.
Value check_membership(Context context, Arguments arguments) {
  const Grantee grantee =
      get_grantee(context, arguments.size() == 3 ? arguments[0] : Value(std::string(context.user)));
  const int64_t role_oid = get_user(context, arguments[arguments.size() - 2]).oid;
  return int64_t{grantee.role == Role::kAdmin || std::ranges::count(grantee.oids, role_oid) != 0};
}

// Takes PostgreSQL's letter for a kind of object, and the OID of its owner.
Value format_default_acl(Context context, Arguments arguments) {
  const std::string& letter = get_text_argument(arguments[0]);
  const int64_t owner_oid = get_integer_argument(arguments[1]);
  if (letter.size() != 1 || !contains_character("rsnfT", letter[0])) return {};
  constexpr std::array kKinds = {ObjectKind::kTable, ObjectKind::kSequence, ObjectKind::kSchema,
                                 ObjectKind::kProcedure, ObjectKind::kEnum};
  const CatalogEntry object{.kind = kKinds.at(std::string_view("rsnfT").find(letter[0])),
                            .properties = {{property::kOwner, std::to_string(owner_oid)}}};
  return format_acl(list_grants(object), owner_oid, context.catalog.get_users());
}

template <bool includes_own_pages, bool includes_indexes>
Value get_relation_size(Context context, Arguments arguments) {
  const CatalogRelation* relation = context.catalog.find_relation(get_oid(context, arguments[0]));
  if (relation == nullptr) return {};
  int64_t byte_count = includes_own_pages ? context.measure_relation(*relation) : 0;
  for (const CatalogRelation* index : relation->indexes)
    byte_count += includes_indexes ? context.measure_relation(*index) : 0;
  return byte_count;
}

Value get_database_size(Context context, Arguments /*arguments*/) {
  int64_t byte_count = 0;
  for (const CatalogRelation& relation : context.catalog.get_relations())
    byte_count += context.measure_relation(relation);
  return byte_count;
}

// pg_size_pretty. It changes the unit at 10,240, and rounds half away from zero.
Value format_size(Context /*context*/, Arguments arguments) {
  constexpr int64_t kLimit = 10 * 1024;
  const int64_t byte_count = get_integer_argument(arguments[0]);
  if (byte_count > -kLimit && byte_count < kLimit) return fmt::format("{} bytes", byte_count);
  int64_t half_count = byte_count / 512;
  std::string_view prefixes = "kMGTP";
  for (; prefixes.size() > 1 && std::abs(half_count) >= 2 * kLimit - 1; half_count /= 1024)
    prefixes.remove_prefix(1);
  return fmt::format("{} {}B", (half_count + (half_count < 0 ? -1 : 1)) / 2, prefixes.front());
}

Value get_setting(Context context, Arguments arguments) {
  const std::string& name = get_text_argument(arguments[0]);
  if (const std::string* value = context.find_setting(name)) return *value;
  if (get_flag(arguments, 1)) return {};
  throw SqlException(sqlstate::kUndefinedObject,
                     "unrecognized configuration parameter " + quote_for_message(name));
}

Value get_changed_setting(Context context, Arguments arguments) {
  if (context.find_setting(kAppliedChangesSetting) != nullptr)
    return get_setting(context, arguments.first(1));
  throw SqlException(
      sqlstate::kFeatureNotSupported,
      "set_config must be an item of a SELECT without FROM, with literals or parameters as arguments");
}

// For objects of a kind that Quorate lacks, such as partitions.
Value return_null(Context /*context*/, Arguments /*arguments*/) {
  return {};
}

Value return_false(Context /*context*/, Arguments /*arguments*/) {
  return int64_t{0};
}

const std::vector<CatalogFunction>& get_functions() {
  static const std::vector<std::vector<Type>> kObjectAndPrivilege = {
      {kOid, kText},         {kText, kText},      {kText, kOid, kText},
      {kText, kText, kText}, {kOid, kOid, kText}, {kOid, kText, kText}};
  static const std::vector<CatalogFunction> kFunctions = {
      {"format_type", {{kOid, kInt4}}, kText, format_type},
      {"pg_get_expr", {{kText, kOid}, {kText, kOid, kBoolean}}, kText, get_expression},
      {"pg_get_constraintdef", {{kOid}, {kOid, kBoolean}}, kText, get_constraint_definition},
      {"pg_get_indexdef", {{kOid}, {kOid, kInt8, kBoolean}}, kText, get_index_definition},
      {"pg_get_viewdef", {{kOid}, {kOid, kBoolean}, {kText}, {kText, kBoolean}}, kText, get_view_definition},
      {"pg_get_triggerdef", {{kOid}, {kOid, kBoolean}}, kText, get_trigger_definition},
      {"pg_get_function_arguments", {{kOid}}, kText, get_procedure_arguments<true>},
      {"pg_get_function_identity_arguments", {{kOid}}, kText, get_procedure_arguments<false>},
      {"obj_description", {{kOid}, {kOid, kText}}, kText, get_object_comment},
      {"col_description", {{kOid, kInt4}}, kText, get_column_comment},
      {"pg_table_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_type_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_function_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_collation_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_conversion_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_opclass_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_operator_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_opfamily_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_statistics_obj_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_ts_config_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_ts_dict_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_ts_parser_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_ts_template_is_visible", {{kOid}}, kBoolean, check_visibility},
      {"pg_get_userbyid", {{kOid}}, kText, get_user_name},
      {"to_regclass", {{kText}}, kRegClass, find_named_object<kRegClass>},
      {"to_regtype", {{kText}}, kRegType, find_named_object<kRegType>},
      {"to_regnamespace", {{kText}}, kRegNamespace, find_named_object<kRegNamespace>},
      {"to_regproc", {{kText}}, kRegProc, find_named_object<kRegProc>},
      {"quorate_name_to_oid", {{kText, kOid}}, kOid, convert_name_to_oid},
      {"quorate_oid_to_name", {{kOid, kOid}}, kText, convert_oid_to_name},
      {"current_schemas", {{kBoolean}}, kTextArray, list_current_schemas},
      {"current_schema", {{}}, kText, get_current_schema},
      {"current_setting", {{kText}, {kText, kBoolean}}, kText, get_setting},
      {"current_database current_catalog",
       {{}},
       kText,
       [](Context context, Arguments) -> Value { return context.get_database_name(); }},
      {"pg_backend_pid",
       {{}},
       kInt4,
       [](Context context, Arguments) -> Value {
         return int64_t{std::stoi(*context.find_setting(kProcessIdSetting))};
       }},
      {"quote_ident",
       {{kText}},
       kText,
       [](Context, Arguments arguments) -> Value {
         return format_identifier(get_text_argument(arguments[0]));
       }},
      {"set_config", {{kText, kText, kBoolean}}, kText, get_changed_setting},
      {"has_database_privilege", kObjectAndPrivilege, kBoolean, check_privilege<kText>},
      {"has_schema_privilege", kObjectAndPrivilege, kBoolean, check_privilege<kRegNamespace>},
      {"has_table_privilege", kObjectAndPrivilege, kBoolean, check_privilege<kRegClass>},
      {"has_sequence_privilege", kObjectAndPrivilege, kBoolean, check_privilege<kRegClass>},
      {"has_function_privilege", kObjectAndPrivilege, kBoolean, check_privilege<kRegProcedure>},
      {"has_any_column_privilege", kObjectAndPrivilege, kBoolean, check_privilege<kRegClass, 0, true>},
      {"has_column_privilege",
       {{kOid, kInt2, kText}, {kOid, kText, kText}, {kText, kText, kText}, {kText, kText, kText, kText}},
       kBoolean,
       check_privilege<kRegClass, 1>},
      {"pg_has_role", kObjectAndPrivilege, kBoolean, check_membership},
      {"pg_relation_size", {{kRegClass}}, kInt8, get_relation_size<true, false>},
      {"pg_table_size", {{kRegClass}}, kInt8, get_relation_size<true, false>},
      {"pg_indexes_size", {{kRegClass}}, kInt8, get_relation_size<false, true>},
      {"pg_total_relation_size", {{kRegClass}}, kInt8, get_relation_size<true, true>},
      {"pg_database_size", {{kText}, {kOid}}, kInt8, get_database_size},
      {"pg_size_pretty", {{kInt8}, {kNumeric}}, kText, format_size},
      {"pg_encoding_to_char", {{kInt4}}, kText, [](Context, Arguments) -> Value { return "UTF8"; }},
      {"getdatabaseencoding", {{}}, kText, [](Context, Arguments) -> Value { return "UTF8"; }},
      {"pg_client_encoding", {{}}, kText, [](Context, Arguments) -> Value { return "UTF8"; }},
      {"pg_get_functiondef", {{kOid}}, kText, get_function_definition},
      {"pg_index_column_has_property", {{kRegClass, kInt4, kText}}, kBoolean, check_index_column_property},
      {"pg_is_in_recovery", {{}}, kBoolean, return_false},
      {"pg_tablespace_location", {{kOid}}, kText, [](Context, Arguments) -> Value { return ""; }},
      {"pg_is_other_temp_schema", {{kOid}}, kBoolean, check_other_temporary_schema},
      {"pg_my_temp_schema", {{}}, kOid, get_temporary_schema_oid},
      {"pg_relation_is_publishable", {{kRegClass}}, kBoolean, return_false},
      {"pg_partition_ancestors", {{kRegClass}}, kRegClass, return_null},
      {"pg_get_partkeydef", {{kOid}}, kText, return_null},
      {"pg_get_function_result", {{kOid}}, kText, get_function_result},
      {"pg_get_function_sqlbody", {{kOid}}, kText, get_function_body},
      {"pg_get_ruledef", {{kOid}, {kOid, kBoolean}}, kText, return_null},
      {"pg_get_statisticsobjdef", {{kOid}}, kText, return_null},
      {"pg_get_statisticsobjdef_columns", {{kOid}}, kText, return_null},
      {"shobj_description", {{kOid, kText}}, kText, return_null},
      {"acldefault", {{kSingleChar, kOid}}, kTextArray, format_default_acl},
  };
  return kFunctions;
}

}  // namespace

std::vector<Signature> list_catalog_signatures() {
  static std::deque<std::string> templates;  // The one call keeps views of them.
  std::vector<Signature> signatures;
  for (const CatalogFunction& function : get_functions()) {
    for (const std::vector<Type>& parameters : function.overloads) {
      std::string& sql = templates.emplace_back(fmt::format("{}('{}'", kCatalogCallFunction, function.name));
      for (size_t index = 0; index < parameters.size(); ++index) sql += fmt::format(", {{{}}}", index);
      signatures.push_back({function.name, parameters, function.result, sql += ")"});
    }
  }
  return signatures;
}

Value call_catalog_function(const CatalogContext& context, std::span<Value> arguments) {
  const CatalogFunction* function =
      arguments.empty() ? nullptr : find_by_name(get_functions(), get_text_argument(arguments[0]));
  if (function == nullptr ||
      std::ranges::count(function->overloads, arguments.size() - 1, &std::vector<Type>::size) == 0)
    throw SqlException(sqlstate::kUndefinedFunction, "no catalog function takes these arguments");
  arguments = arguments.subspan(1);
  const Arguments required = function->name == "format_type" ? arguments.first(1) : arguments;
  return std::ranges::count(required, Value()) != 0 ? Value() : function->call(context, arguments);
}

}  // namespace quorate::sql
