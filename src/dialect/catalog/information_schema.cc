// The rows of information_schema.
#include <fmt/ranges.h>

#include "dialect/catalog/definition_text.h"
#include "dialect/catalog/materialized_views.h"
#include "dialect/catalog/privileges.h"
#include "dialect/catalog/sequences.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/catalog/type_catalog.h"
#include "dialect/functions/locale_collations.h"
#include "dialect/syntax/search_path.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

const char* format_flag(bool flag) {
  return flag ? "YES" : "NO";
}

std::string describe_data_type(Type type) {
  if (get_element_type(type) != Type::kUnknown) return "ARRAY";
  return is_enum_type(type) ? "USER-DEFINED" : format_type_name({type});
}

bool is_of_other_session(const CatalogContext& context, const CatalogRelation& relation) {
  return is_temporary_name(relation.name.schema) &&
         context.find_visible_relation(relation.name.name) != &relation;
}

void set_table_name(const CatalogContext& context, const CatalogRelation& table, SystemRows& rows) {
  rows.set_fields({{"table_catalog", context.get_database_name()},
                   {"table_schema", table.name.schema},
                   {"table_name", table.name.name}});
}

void add_constraint_row(const CatalogContext& context, const CatalogConstraint& constraint,
                        SystemRows& rows) {
  rows.add_row({{"constraint_catalog", context.get_database_name()},
                {"constraint_schema", constraint.table->name.schema},
                {"constraint_name", constraint.definition.name}});
}

void add_schemata(const CatalogContext& context, SystemRows& rows) {
  std::vector<std::string> names = {"pg_catalog", "information_schema"};
  std::ranges::transform(context.catalog.get_schemas(), std::back_inserter(names), &CatalogEntry::name);
  for (const std::string& name : names)
    rows.add_row(
        {{"catalog_name", context.get_database_name()}, {"schema_name", name}, {"schema_owner", "admin"}});
}

void add_tables(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogRelation& table : context.catalog.get_relations()) {
    if (table.entry.kind != kTable && table.entry.kind != kView) continue;
    if (is_of_other_session(context, table) || is_materialized_view(table.entry)) continue;
    const bool is_table = table.entry.kind == kTable;
    rows.add_row({{"table_type", is_temporary_name(table.name.schema) ? "LOCAL TEMPORARY"
                                 : is_table                           ? "BASE TABLE"
                                                                      : "VIEW"},
                  {"is_insertable_into", format_flag(is_table)},
                  {"is_typed", "NO"}});
    set_table_name(context, table, rows);
  }
}

void add_table_privileges(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogRelation& table : context.catalog.get_relations()) {
    if (table.entry.kind != kTable && table.entry.kind != kView) continue;
    const int64_t owner_oid = get_owner_oid(table.entry);
    for (const auto& [oid, privileges] : list_grants(table.entry)) {
      for (const std::string_view name : kPrivilegeNames) {
        if ((privileges & parse_privilege(name)) == 0) continue;
        rows.add_row({{"grantor", context.catalog.get_user_name(owner_oid)},
                      {"grantee", oid == kPublicGranteeOid ? "PUBLIC" : context.catalog.get_user_name(oid)},
                      {"privilege_type", name},
                      {"is_grantable", format_flag(oid == owner_oid)},
                      {"with_hierarchy", format_flag(name == "SELECT")}});
        set_table_name(context, table, rows);
      }
    }
  }
}

void add_views(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogRelation& view : context.catalog.get_relations()) {
    if (view.entry.kind != kView) continue;
    rows.add_row({{"view_definition", format_view_query(context, view)},
                  {"check_option", "NONE"},
                  {"is_updatable", "NO"},
                  {"is_insertable_into", "NO"}});
    set_table_name(context, view, rows);
  }
}

void set_number_precision(const DeclaredType& type, SystemRows& rows) {
  if (type.type == Type::kNumeric) {
    rows.set_fields({{"numeric_precision_radix", 10}});
    if (type.length >= 0)
      rows.set_fields({{"numeric_precision", type.length}, {"numeric_scale", type.scale}});
  } else if (is_float_type(type.type)) {
    rows.set_fields(
        {{"numeric_precision_radix", 2}, {"numeric_precision", type.type == Type::kFloat4 ? 24 : 53}});
  } else if (is_integer_type(type.type) && type.type != Type::kOid) {
    rows.set_fields({{"numeric_precision_radix", 2},
                     {"numeric_precision", 8 * get_type_size(type.type)},
                     {"numeric_scale", 0}});
  }
}

void set_column_type(const CatalogContext& context, DeclaredType type, SystemRows& rows) {
  constexpr int64_t kMaxCharacterBytes = 4;
  if (type.type == Type::kUnknown) type = {Type::kText};
  const CatalogEnum* user_type = context.catalog.find_enum(get_type_oid(type.type));
  const CatalogEnum* named_type = is_enum_array_type(type.type)
                                      ? context.catalog.find_enum(get_type_oid(get_element_type(type.type)))
                                      : user_type;
  rows.set_fields({{"data_type", describe_data_type(type.type)},
                   {"udt_catalog", context.get_database_name()},
                   {"udt_schema", named_type != nullptr ? named_type->name.schema : "pg_catalog"},
                   {"udt_name", get_internal_type_name(context.catalog, type.type)}});
  set_number_precision(type, rows);
  if (is_text_type(type.type)) {
    rows.set_fields(
        {{"character_octet_length", type.length < 0 ? int64_t{1} << 30 : kMaxCharacterBytes * type.length}});
    if (type.length >= 0) rows.set_fields({{"character_maximum_length", type.length}});
  } else if (is_datetime_type(type.type) || type.type == Type::kTime || type.type == Type::kInterval) {
    rows.set_fields({{"datetime_precision", type.type == Type::kDate ? 0 : type.scale < 0 ? 6 : type.scale}});
  }
}

void set_identity(const CatalogContext& context, const CatalogColumn& column, SystemRows& rows) {
  const CatalogEntry* sequence = context.catalog.find_entry(column.sequence_oid);
  const SequenceOptions options =
      sequence != nullptr ? get_sequence_options(*sequence) : SequenceOptions{column.type.type};
  rows.set_fields({{"identity_generation", column.identity == 'a' ? "ALWAYS" : "BY DEFAULT"},
                   {"identity_start", std::to_string(options.start)},
                   {"identity_increment", std::to_string(options.increment)},
                   {"identity_maximum", std::to_string(options.get_maximum())},
                   {"identity_minimum", std::to_string(options.get_minimum())},
                   {"identity_cycle", format_flag(options.is_cyclic)}});
}

void add_columns(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogRelation& table : context.catalog.get_relations()) {
    if (table.entry.kind == kIndex || is_of_other_session(context, table) ||
        is_materialized_view(table.entry))
      continue;
    for (const CatalogColumn& column : table.columns) {
      const bool is_generated = column.generated != '\0';
      rows.add_row({{"column_name", column.name},
                    {"ordinal_position", column.entry.number},
                    {is_generated ? "generation_expression" : "column_default",
                     make_optional_text(column.default_text)},
                    {"is_nullable", format_flag(!column.is_not_null)},
                    {"dtd_identifier", std::to_string(column.entry.number)},
                    {"is_self_referencing", "NO"},
                    {"is_identity", format_flag(column.identity != '\0')},
                    {"identity_cycle", "NO"},
                    {"is_generated", is_generated ? "ALWAYS" : "NEVER"},
                    {"is_updatable", format_flag(table.entry.kind == kTable)}});
      if (column.identity != '\0') set_identity(context, column, rows);
      if (const CatalogDomain* domain = context.catalog.find_domain(column.domain_oid)) {
        rows.set_fields({{"domain_catalog", context.get_database_name()},
                         {"domain_schema", domain->name.schema},
                         {"domain_name", domain->name.name},
                         {"is_nullable", format_flag(!column.is_not_null && !domain->is_not_null)}});
      }
      if (const LocaleCode code = get_locale_code(column.collation);
          column.collation != TextCollation::kDefault)
        rows.set_fields({{"collation_schema", "pg_catalog"},
                         {"collation_name", code != 0 ? format_collation_name(code) : "C"}});
      set_table_name(context, table, rows);
      set_column_type(context, column.type, rows);
    }
  }
}

void add_table_constraints(const CatalogContext& context, SystemRows& rows) {
  constexpr const char* kTypeNames[] = {"PRIMARY KEY", "UNIQUE", "CHECK", "FOREIGN KEY"};
  for (const CatalogConstraint& constraint : context.catalog.get_constraints()) {
    const StoredConstraint& definition = constraint.definition;
    add_constraint_row(context, constraint, rows);
    set_table_name(context, *constraint.table, rows);
    rows.set_fields({{"constraint_type", kTypeNames[static_cast<int>(definition.kind)]},
                     {"is_deferrable", format_flag(definition.is_deferrable)},
                     {"initially_deferred", format_flag(definition.is_deferred)},
                     {"enforced", "YES"}});
  }
}

void add_key_columns(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogConstraint& constraint : context.catalog.get_constraints()) {
    const StoredConstraint& key = constraint.definition;
    for (size_t index = 0; index < key.columns.size() && key.kind != ConstraintKind::kCheck; ++index) {
      add_constraint_row(context, constraint, rows);
      set_table_name(context, *constraint.table, rows);
      rows.set_fields({{"column_name", key.columns[index]}, {"ordinal_position", index + 1}});
      const CatalogRelation* parent_index =
          key.is_key() ? nullptr : context.catalog.find_relation(constraint.index_oid);
      if (parent_index == nullptr || index >= key.referenced_columns.size()) continue;
      rows.set_fields({{"position_in_unique_constraint",
                        parent_index->get_column_number(key.referenced_columns[index])}});
    }
  }
}

void add_constraint_columns(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogConstraint& constraint : context.catalog.get_constraints()) {
    const CatalogRelation* parent = constraint.referenced_table;
    for (const std::string& column :
         parent != nullptr ? constraint.definition.referenced_columns : constraint.definition.columns) {
      add_constraint_row(context, constraint, rows);
      set_table_name(context, parent != nullptr ? *parent : *constraint.table, rows);
      rows.set_fields({{"column_name", column}});
    }
  }
}

void add_referential_constraints(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogConstraint& constraint : context.catalog.get_constraints()) {
    const StoredConstraint& key = constraint.definition;
    if (key.kind != ConstraintKind::kForeignKey) continue;
    add_constraint_row(context, constraint, rows);
    rows.set_fields({{"match_option", key.is_match_full ? "FULL" : "NONE"},
                     {"update_rule", key.update_action},
                     {"delete_rule", key.delete_action}});
    const CatalogConstraint* parent_key = context.catalog.find_constraint(constraint.index_oid - 1);
    if (parent_key == nullptr || parent_key->index_oid != constraint.index_oid) continue;
    rows.set_fields({{"unique_constraint_catalog", context.get_database_name()},
                     {"unique_constraint_schema", parent_key->table->name.schema},
                     {"unique_constraint_name", parent_key->definition.name}});
  }
}

void add_check_constraints(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogConstraint& constraint : context.catalog.get_constraints()) {
    if (constraint.definition.kind != ConstraintKind::kCheck) continue;
    add_constraint_row(context, constraint, rows);
    rows.set_fields(
        {{"check_clause",
          format_constraint(constraint, false, false).substr(std::string_view("CHECK ").size())}});
  }
}

void add_sequences(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogRelation& sequence : context.catalog.get_relations()) {
    if (sequence.entry.kind != kSequence || sequence.entry.has_property(property::kIdentity)) continue;
    const SequenceOptions options = get_sequence_options(sequence.entry);
    rows.add_row({{"sequence_catalog", context.get_database_name()},
                  {"sequence_schema", sequence.name.schema},
                  {"sequence_name", sequence.name.name},
                  {"data_type", format_type_name({options.type})},
                  {"start_value", std::to_string(options.start)},
                  {"minimum_value", std::to_string(options.get_minimum())},
                  {"maximum_value", std::to_string(options.get_maximum())},
                  {"increment", std::to_string(options.increment)},
                  {"cycle_option", format_flag(options.is_cyclic)}});
    set_number_precision({options.type}, rows);
  }
}

void add_domains(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogDomain& domain : context.catalog.get_domains()) {
    const DeclaredType& type = domain.base_type;
    rows.add_row({{"domain_catalog", context.get_database_name()},
                  {"domain_schema", domain.name.schema},
                  {"domain_name", domain.name.name},
                  {"data_type", describe_data_type(type.type)},
                  {"character_maximum_length",
                   is_text_type(type.type) && type.length >= 0 ? Value(int64_t{type.length}) : Value()},
                  {"domain_default", make_optional_text(domain.default_text)},
                  {"udt_name", get_internal_type_name(context.catalog, type.type)}});
  }
}

void add_routines(const CatalogContext& context, SystemRows& rows) {
  const auto add_routine = [&](const CatalogEntry& entry, const std::string& body) {
    const QualifiedName name = context.catalog.split_name(entry.name);
    rows.add_row({{"specific_catalog", context.get_database_name()},
                  {"specific_schema", name.schema},
                  {"specific_name", fmt::format("{}_{}", name.name, entry.oid)},
                  {"routine_catalog", context.get_database_name()},
                  {"routine_schema", name.schema},
                  {"routine_name", name.name},
                  {"routine_type", entry.kind == kFunction ? "FUNCTION" : "PROCEDURE"},
                  {"routine_body", "SQL"},
                  {"routine_definition", body},
                  {"external_language", "SQL"},
                  {"is_deterministic", "NO"},
                  {"security_type", "INVOKER"}});
  };
  for (const CatalogEntry& entry : context.catalog.list_entries(kFunction)) {
    const SqlFunction function = parse_sql_function(entry);
    const Type type = parse_written_type(function.result_sql).type;
    add_routine(entry, function.body);
    rows.set_fields({{"is_deterministic", format_flag(function.volatility == 'i')},
                     {"data_type", function.result_sql.empty() ? "record"
                                   : type == Type::kUnknown    ? "USER-DEFINED"
                                                               : describe_data_type(type)}});
  }
  for (const auto& [entry, details] : context.catalog.get_procedures())
    add_routine(entry, fmt::format("{};", fmt::join(details.statements, ";\n")));
}

void add_triggers(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogRelation& table : context.catalog.get_relations()) {
    for (const CatalogTrigger& trigger : table.triggers) {
      TokenCursor cursor(trigger.text);
      while (!cursor.peek_token().is_any({"INSERT", "UPDATE", "DELETE"})) cursor.read_token();
      const Token& timing = cursor.get_token(cursor.get_index() - 1);
      const std::string event = to_upper(cursor.peek_token().text);
      while (!cursor.peek_token().is("BEGIN")) cursor.read_token();
      rows.add_row({{"trigger_catalog", context.get_database_name()},
                    {"trigger_schema", table.name.schema},
                    {"trigger_name", trigger.entry.name},
                    {"event_manipulation", event},
                    {"event_object_catalog", context.get_database_name()},
                    {"event_object_schema", table.name.schema},
                    {"event_object_table", table.name.name},
                    {"action_statement", cursor.get_text({cursor.get_index(), cursor.get_token_count()})},
                    {"action_orientation", "ROW"},
                    {"action_timing", timing.is("OF")      ? "INSTEAD OF"
                                      : timing.is("AFTER") ? "AFTER"
                                                           : "BEFORE"}});
    }
  }
}

}  // namespace

SystemRowSources list_information_schema_row_sources() {
  return {{"information_schema.schemata", add_schemata},
          {"information_schema.tables", add_tables},
          {"information_schema.table_privileges", add_table_privileges},
          {"information_schema.role_table_grants", add_table_privileges},
          {"information_schema.views", add_views},
          {"information_schema.columns", add_columns},
          {"information_schema.table_constraints", add_table_constraints},
          {"information_schema.key_column_usage", add_key_columns},
          {"information_schema.constraint_column_usage", add_constraint_columns},
          {"information_schema.referential_constraints", add_referential_constraints},
          {"information_schema.check_constraints", add_check_constraints},
          {"information_schema.domains", add_domains},
          {"information_schema.routines", add_routines},
          {"information_schema.triggers", add_triggers},
          {"information_schema.sequences", add_sequences}};
}

}  // namespace quorate::sql
