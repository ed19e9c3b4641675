// The rows of pg_catalog that describe tables, views, indexes and sequences.
#include <fmt/ranges.h>

#include "dialect/catalog/definition_text.h"
#include "dialect/catalog/index_methods.h"
#include "dialect/catalog/materialized_views.h"
#include "dialect/catalog/object_references.h"
#include "dialect/catalog/privileges.h"
#include "dialect/catalog/sequences.h"
#include "dialect/catalog/source_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/catalog/type_catalog.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/search_path.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

constexpr int64_t kHeapOid = 2;

int64_t get_table_oid(std::string_view name) {
  return find_system_table("", name)->oid;
}

int64_t count_constraints(const CatalogRelation& table, ConstraintKind kind) {
  return std::ranges::count(table.constraints, kind,
                            [](const CatalogConstraint* constraint) { return constraint->definition.kind; });
}

// PostgreSQL implements foreign keys with triggers, and psql looks for keys only if this holds.
bool has_triggers(const CatalogRelation& table) {
  return !table.triggers.empty() || table.is_referenced ||
         count_constraints(table, ConstraintKind::kForeignKey) != 0;
}

int64_t count_attributes(const CatalogRelation& relation) {
  return relation.entry.kind == kTable ? relation.entry.number : std::ssize(relation.columns);
}

std::string format_column_numbers(const CatalogRelation& table, std::span<const std::string> columns) {
  std::vector<int64_t> numbers;
  for (const std::string& column : columns) numbers.push_back(table.get_column_number(column));
  return format_integer_array(numbers);
}

char get_persistence(const CatalogRelation& relation) {
  if (is_temporary_name(relation.name.schema)) return 't';
  return (relation.entry.kind == kIndex ? *relation.table : relation).entry.has_property(property::kUnlogged)
             ? 'u'
             : 'p';
}

void add_system_classes(SystemRows& rows) {
  constexpr int64_t kFirstViewOid = 12000;
  for (const SystemTable& table : get_system_tables()) {
    const std::string_view name = split_once(table.name, '.').second;
    rows.add_row({{"oid", table.oid},
                  {"relname", name.empty() ? table.name : name},
                  {"relnamespace", name.empty() ? kCatalogSchemaOid : kInformationSchemaOid},
                  {"relowner", kAdminOid},
                  {"reltuples", Value(-1.0)},
                  {"relpersistence", 'p'},
                  {"relkind", table.oid < kFirstViewOid ? 'r' : 'v'},
                  {"relispopulated", true},
                  {"relreplident", 'n'}});
  }
}

void add_classes(const CatalogContext& context, SystemRows& rows) {
  add_system_classes(rows);
  for (const CatalogRelation& relation : context.catalog.get_relations()) {
    const ObjectKind kind = relation.entry.kind;
    rows.add_row({{"oid", relation.entry.oid},
                  {"relname", relation.name.name},
                  {"relnamespace", relation.schema_oid},
                  // Prisma tells tables from indexes by it. pg_type does not list the types of rows.
                  {"reltype", kind == kTable || kind == kView ? relation.entry.oid + kEnumArrayOffset : 0},
                  {"relowner", get_owner_oid(kind == kIndex ? relation.table->entry : relation.entry)},
                  {"relacl", format_object_acl(relation.entry, context.catalog.get_users())},
                  {"relam", kind == kIndex   ? find_by_name(kIndexMethods, relation.index.method)->oid
                            : kind == kTable ? kHeapOid
                                             : 0},
                  {"relfilenode", kind == kView ? 0 : relation.entry.oid},
                  {"reltuples", Value(-1.0)},
                  {"relhasindex", !relation.indexes.empty()},
                  {"relpersistence", get_persistence(relation)},
                  {"relkind", is_materialized_view(relation.entry) ? 'm' : static_cast<char>(kind)},
                  {"relnatts", count_attributes(relation)},
                  {"relchecks", count_constraints(relation, ConstraintKind::kCheck)},
                  {"relhasrules", !relation.query.empty()},
                  {"relhastriggers", has_triggers(relation)},
                  {"relispopulated", !relation.entry.has_property(property::kUnpopulated)},
                  {"relreplident", kind == kTable ? 'd' : 'n'}});
  }
}

void add_attributes(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogRelation& relation : context.catalog.get_relations()) {
    auto column = relation.columns.begin();
    for (int64_t number = 1; number <= count_attributes(relation); ++number) {
      rows.add_row({{"attrelid", relation.entry.oid},
                    {"attnum", number},
                    {"attstattarget", -1},
                    {"attcacheoff", -1},
                    {"atttypmod", -1},
                    {"attalign", 'i'},
                    {"attstorage", 'p'},
                    {"attislocal", true}});
      if (column == relation.columns.end() || column->entry.number != number) {
        rows.set_fields(
            {{"attname", fmt::format("........pg.dropped.{}........", number)}, {"attisdropped", true}});
        continue;
      }
      const Type type = column->type.type;
      rows.set_fields({{"attname", column->name},
                       {"atttypid", get_type_oid(type)},
                       {"attlen", get_type_size(type)},
                       {"attndims", get_element_type(type) != Type::kUnknown},
                       {"atttypmod", encode_type_modifier(column->type)},
                       {"attstorage", get_type_size(type) < 0 ? 'x' : 'p'},
                       {"attnotnull", column->is_not_null},
                       {"atthasdef", !column->default_text.empty()},
                       {"attidentity", column->identity},
                       {"attgenerated", column->generated},
                       {"attcollation", get_collation_oid(*column)},
                       {"attacl", format_object_acl(column->entry, context.catalog.get_users())}});
      if (column->domain_oid != 0) rows.set_fields({{"atttypid", column->domain_oid}, {"atttypmod", -1}});
      ++column;
    }
  }
}

void add_defaults(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogRelation& table : context.catalog.get_relations()) {
    for (const CatalogColumn& column : table.columns) {
      if (column.default_text.empty()) continue;
      rows.add_row({{"oid", column.entry.oid},
                    {"adrelid", table.entry.oid},
                    {"adnum", column.entry.number},
                    {"adbin", column.default_text}});
    }
  }
}

char encode_action(std::string_view action) {
  return action == "RESTRICT"      ? 'r'
         : action == "CASCADE"     ? 'c'
         : action == "SET NULL"    ? 'n'
         : action == "SET DEFAULT" ? 'd'
                                   : 'a';
}

void add_domain_checks(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogDomain& domain : context.catalog.get_domains()) {
    for (const CatalogEntry& check : domain.checks) {
      rows.add_row({{"oid", check.oid},
                    {"conname", check.name},
                    {"connamespace", context.catalog.get_schema_oid(domain.name)},
                    {"contype", 'c'},
                    {"convalidated", !check.has_property(property::kNotValid)},
                    {"contypid", domain.entry.oid},
                    {"confupdtype", ' '},
                    {"confdeltype", ' '},
                    {"confmatchtype", ' '},
                    {"conislocal", true},
                    {"conbin", check.source}});
    }
  }
}

void add_constraints(const CatalogContext& context, SystemRows& rows) {
  add_domain_checks(context, rows);
  for (const CatalogConstraint& constraint : context.catalog.get_constraints()) {
    const StoredConstraint& definition = constraint.definition;
    const CatalogRelation& table = *constraint.table;
    const bool is_check = definition.kind == ConstraintKind::kCheck;
    rows.add_row({{"oid", constraint.entry.oid},
                  {"conname", definition.name},
                  {"connamespace", table.schema_oid},
                  {"contype", "pucf"[static_cast<int>(definition.kind)]},
                  {"condeferrable", definition.is_deferrable},
                  {"condeferred", definition.is_deferred},
                  {"convalidated", !constraint.entry.has_property(property::kNotValid)},
                  {"conrelid", table.entry.oid},
                  {"conindid", constraint.index_oid},
                  {"confupdtype", ' '},
                  {"confdeltype", ' '},
                  {"confmatchtype", ' '},
                  {"conislocal", true},
                  {"connoinherit", !is_check}});
    if (!definition.columns.empty())
      rows.set_fields({{"conkey", format_column_numbers(table, definition.columns)}});
    if (is_check) {
      const std::string& source = constraint.entry.source;
      rows.set_fields({{"conbin", source.empty() ? definition.condition_sql : source}});
    }
    if (constraint.referenced_table == nullptr) continue;
    rows.set_fields(
        {{"confrelid", constraint.referenced_table->entry.oid},
         {"confkey", format_column_numbers(*constraint.referenced_table, definition.referenced_columns)},
         {"confupdtype", encode_action(definition.update_action)},
         {"confdeltype", encode_action(definition.delete_action)},
         {"confmatchtype", definition.is_match_full ? 'f' : 's'}});
  }
}

void add_indexes(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogRelation& index : context.catalog.get_relations()) {
    if (index.entry.kind != kIndex) continue;
    std::vector<std::string> columns;
    std::vector<std::string> expressions;
    std::vector<int64_t> collations;
    std::vector<int64_t> classes;
    std::vector<int64_t> options;
    for (const IndexKey& key : index.index.keys) {
      const CatalogColumn& column = index.columns[columns.size()];
      columns.push_back(key.column);
      if (key.column.empty()) expressions.push_back(enclose_expression(key.expression));
      collations.push_back(get_collation_oid(column));
      classes.push_back(get_operator_class_oid(column.type.type, key.operator_class));
      options.push_back((key.is_descending ? 1 : 0) + (key.has_nulls_first ? 2 : 0));
    }
    std::ranges::copy(index.index.included_columns, std::back_inserter(columns));
    rows.add_row({{"indexrelid", index.entry.oid},
                  {"indrelid", index.table->entry.oid},
                  {"indnatts", columns.size()},
                  {"indnkeyatts", options.size()},
                  {"indisunique", index.is_unique},
                  {"indisprimary", index.is_primary},
                  {"indimmediate", !index.is_deferrable},
                  {"indnullsnotdistinct", index.index.has_equal_nulls},
                  {"indisvalid", true},
                  {"indisready", true},
                  {"indislive", true},
                  {"indkey", format_column_numbers(*index.table, columns)},
                  {"indcollation", format_integer_array(collations)},
                  {"indclass", format_integer_array(classes)},
                  {"indoption", format_integer_array(options)},
                  {"indexprs", make_optional_text(fmt::to_string(fmt::join(expressions, ", ")))},
                  {"indpred", make_optional_text(enclose_expression(index.index.predicate))}});
  }
}

// PostgreSQL lists the two actions and the two checks of a foreign key as internal triggers.
void add_key_triggers(const CatalogConstraint& key, SystemRows& rows) {
  constexpr int64_t kFirstOid = int64_t{1} << 31;  // Above those of all objects and array types.
  const StoredConstraint& definition = key.definition;
  const std::array<std::pair<int, std::string_view>, 4> events = {
      {{9, definition.delete_action}, {17, definition.update_action}, {5, ""}, {17, ""}}};
  for (int64_t oid = kFirstOid + key.entry.oid * 4 % kFirstOid; const auto& [type, action] : events) {
    const bool may_wait = action.empty() || action == "NO ACTION";
    rows.add_row({{"oid", oid},
                  {"tgrelid", (action.empty() ? key.table : key.referenced_table)->entry.oid},
                  {"tgname", fmt::format("RI_ConstraintTrigger_{}_{}", action.empty() ? 'c' : 'a', oid)},
                  {"tgtype", type},
                  {"tgenabled", 'O'},
                  {"tgisinternal", true},
                  {"tgconstrrelid", (action.empty() ? key.referenced_table : key.table)->entry.oid},
                  {"tgconstrindid", key.index_oid},
                  {"tgconstraint", key.entry.oid},
                  {"tgdeferrable", may_wait && definition.is_deferrable},
                  {"tginitdeferred", may_wait && definition.is_deferred},
                  {"tgattr", "[]"},
                  {"tgargs", Value(Blob())}});
    ++oid;
  }
}

void add_triggers(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogConstraint& key : context.catalog.get_constraints()) {
    if (key.referenced_table != nullptr) add_key_triggers(key, rows);
  }
  for (const CatalogRelation& table : context.catalog.get_relations()) {
    for (const CatalogTrigger& trigger : table.triggers) {
      // PostgreSQL's bits of tgtype. Each trigger runs for each row.
      constexpr std::pair<std::string_view, int> kTypeBits[] = {
          {"BEFORE", 2}, {"INSERT", 4}, {"DELETE", 8}, {"UPDATE", 16}, {"INSTEAD", 64}};
      int type = 1;
      for (TokenCursor cursor(trigger.text); !cursor.accept_token("ON"); cursor.read_token()) {
        for (const auto& [keyword, bit] : kTypeBits) type |= cursor.peek_token().is(keyword) ? bit : 0;
      }
      rows.add_row({{"oid", trigger.entry.oid},
                    {"tgrelid", table.entry.oid},
                    {"tgname", trigger.entry.name},
                    {"tgtype", type},
                    {"tgenabled", 'O'},
                    {"tgattr", "[]"},
                    {"tgargs", Value(Blob())}});
    }
  }
}

// A view's rule has the OID of the view's first column.
int64_t get_rule_oid(const CatalogRelation& view) {
  return view.columns.empty() ? view.entry.oid : view.columns.front().entry.oid;
}

void add_rules(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogRelation& view : context.catalog.get_relations()) {
    if (view.query.empty()) continue;
    rows.add_row({{"oid", get_rule_oid(view)},
                  {"rulename", "_RETURN"},
                  {"ev_class", view.entry.oid},
                  {"ev_type", '1'},
                  {"ev_enabled", 'O'},
                  {"is_instead", true},
                  {"ev_action", view.query}});
  }
}

void add_sequences(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogRelation& sequence : context.catalog.get_relations()) {
    if (sequence.entry.kind != kSequence) continue;
    const SequenceOptions options = get_sequence_options(sequence.entry);
    rows.add_row({{"seqrelid", sequence.entry.oid},
                  {"seqtypid", get_type_oid(options.type)},
                  {"seqstart", options.start},
                  {"seqincrement", options.increment},
                  {"seqmax", options.get_maximum()},
                  {"seqmin", options.get_minimum()},
                  {"seqcycle", options.is_cyclic},
                  {"seqcache", 1}});
  }
}

void add_dependencies(const CatalogContext& context, SystemRows& rows) {
  const auto add_dependency = [&](std::string_view table, int64_t oid, std::string_view referenced_table,
                                  int64_t referenced_oid, int64_t column_number, char type) {
    rows.add_row({{"classid", get_table_oid(table)},
                  {"objid", oid},
                  {"refclassid", get_table_oid(referenced_table)},
                  {"refobjid", referenced_oid},
                  {"refobjsubid", column_number},
                  {"deptype", type}});
  };
  std::map<std::string, int64_t> function_oids;
  for (const CatalogEntry& function : context.catalog.list_entries(kFunction))
    function_oids[to_lower(function.name)] = function.oid;
  const auto add_named_objects = [&](const char* table, int64_t oid, const CatalogEntry& definition) {
    for (const std::string& name : list_named_objects(definition, NameRole::kRelation)) {
      if (const CatalogRelation* relation = context.catalog.find_relation(name))
        add_dependency(table, oid, "pg_class", relation->entry.oid, 0, 'n');
    }
    if (function_oids.empty()) return;
    for (const std::string& name : list_named_objects(definition, NameRole::kFunction)) {
      if (const auto found = function_oids.find(name); found != function_oids.end())
        add_dependency(table, oid, "pg_proc", found->second, 0, 'n');
    }
  };
  for (const CatalogRelation& relation : context.catalog.get_relations()) {
    const CatalogEntry& entry = relation.entry;
    if (entry.kind != kIndex)
      add_dependency("pg_class", entry.oid, "pg_namespace", relation.schema_oid, 0, 'n');
    if (entry.kind == kSequence && relation.table != nullptr) {
      add_dependency("pg_class", entry.oid, "pg_class", relation.table->entry.oid, entry.number,
                     entry.has_property(property::kIdentity) ? 'i' : 'a');
    }
    if (entry.kind == kIndex && entry.parent_oid != 0)
      add_dependency("pg_class", entry.oid, "pg_class", entry.parent_oid, 0, 'a');
    if (!relation.query.empty())
      add_dependency("pg_rewrite", get_rule_oid(relation), "pg_class", entry.oid, 0, 'i');
    add_named_objects("pg_rewrite", get_rule_oid(relation), {.kind = kView, .source = relation.query});
    for (const CatalogColumn& column :
         entry.kind == kIndex ? std::span<const CatalogColumn>() : relation.columns) {
      if (column.domain_oid != 0 || is_enum_type(column.type.type) || is_enum_array_type(column.type.type)) {
        add_dependency("pg_class", entry.oid, "pg_type",
                       column.domain_oid != 0 ? column.domain_oid : get_type_oid(column.type.type), 0, 'n');
        rows.set_fields({{"objsubid", column.entry.number}});
      }
      if (column.default_text.empty()) continue;
      add_dependency("pg_attrdef", column.entry.oid, "pg_class", entry.oid, column.entry.number, 'a');
      add_named_objects("pg_attrdef", column.entry.oid, {.kind = kColumn, .source = column.default_text});
    }
  }
  for (const CatalogDomain& domain : context.catalog.get_domains()) {
    add_dependency("pg_type", domain.entry.oid, "pg_type", get_type_oid(domain.base_type.type), 0, 'n');
    add_named_objects("pg_type", domain.entry.oid, domain.entry);
    for (const CatalogEntry& check : domain.checks) add_named_objects("pg_type", domain.entry.oid, check);
  }
  for (const CatalogEntry& function : context.catalog.list_entries(kFunction)) {
    // A body that is a string counts too, because a definition that calls it needs its tables.
    add_named_objects("pg_proc", function.oid, function);
    const std::string result = parse_sql_function(function).result_sql;
    if (result.empty() || parse_written_type(result).type != Type::kUnknown || result.ends_with(']'))
      continue;
    if (const std::optional<int64_t> oid = find_object_oid({context.catalog}, Type::kRegClass, result))
      add_dependency("pg_proc", function.oid, "pg_class", *oid, 0, 'n');
  }
  for (const CatalogConstraint& constraint : context.catalog.get_constraints()) {
    const int64_t oid = constraint.entry.oid;
    for (const std::string& column : constraint.definition.columns)
      add_dependency("pg_constraint", oid, "pg_class", constraint.table->entry.oid,
                     constraint.table->get_column_number(column), 'a');
    add_named_objects("pg_constraint", oid, constraint.entry);
    if (constraint.definition.is_key())
      add_dependency("pg_class", constraint.index_oid, "pg_constraint", oid, 0, 'i');
    if (constraint.referenced_table == nullptr) continue;
    for (const std::string& column : constraint.definition.referenced_columns) {
      add_dependency("pg_constraint", oid, "pg_class", constraint.referenced_table->entry.oid,
                     constraint.referenced_table->get_column_number(column), 'n');
    }
    add_dependency("pg_constraint", oid, "pg_class", constraint.index_oid, 0, 'n');
  }
}

void add_descriptions(const CatalogContext& context, SystemRows& rows) {
  const auto add_comment = [&](const CatalogEntry& entry, std::string_view table) {
    if (!entry.comment) return;
    const bool is_column = entry.kind == kColumn;
    rows.add_row({{"objoid", is_column ? entry.parent_oid : entry.oid},
                  {"classoid", get_table_oid(table)},
                  {"objsubid", is_column ? entry.number : 0},
                  {"description", *entry.comment}});
  };
  const Catalog& catalog = context.catalog;
  for (const CatalogRelation& relation : catalog.get_relations()) {
    add_comment(relation.entry, "pg_class");
    for (const CatalogColumn& column : relation.columns) add_comment(column.entry, "pg_class");
    for (const CatalogTrigger& trigger : relation.triggers) add_comment(trigger.entry, "pg_trigger");
  }
  for (const CatalogConstraint& constraint : catalog.get_constraints())
    add_comment(constraint.entry, "pg_constraint");
  for (const CatalogEntry& schema : catalog.get_schemas()) add_comment(schema, "pg_namespace");
  for (const CatalogEnum& type : catalog.get_enums()) add_comment(type.entry, "pg_type");
  for (const CatalogDomain& domain : catalog.get_domains()) add_comment(domain.entry, "pg_type");
  for (const CatalogEntry& function : catalog.list_entries(kFunction)) add_comment(function, "pg_proc");
  for (const CatalogProcedure& procedure : catalog.get_procedures()) add_comment(procedure.entry, "pg_proc");
}

template <ObjectKind kind, void (*add_row)(const CatalogContext&, const CatalogRelation&, SystemRows&),
          bool is_materialized = false>
void add_relations_of(const CatalogContext& context, SystemRows& rows) {
  for (const CatalogRelation& relation : context.catalog.get_relations()) {
    if (relation.entry.kind != kind || is_materialized_view(relation.entry) != is_materialized) continue;
    add_row(context, relation, rows);
    rows.set_fields({{"schemaname", relation.name.schema}});
  }
}

void add_table_summary(const CatalogContext& context, const CatalogRelation& table, SystemRows& rows) {
  rows.add_row({{"tablename", table.name.name},
                {"tableowner", context.catalog.get_user_name(get_owner_oid(table.entry))},
                {"hasindexes", !table.indexes.empty()},
                {"hastriggers", has_triggers(table)}});
}

void add_table_statistics(const CatalogContext& /*context*/, const CatalogRelation& table, SystemRows& rows) {
  rows.add_row({{"relid", table.entry.oid},
                {"relname", table.name.name},
                {"heap_blks_read", Value()},
                {"heap_blks_hit", Value()},
                {"idx_blks_read", Value()},
                {"idx_blks_hit", Value()}});
}

// No use of a table or an index is counted.
void add_table_use(const CatalogContext& /*context*/, const CatalogRelation& table, SystemRows& rows) {
  rows.add_row({{"relid", table.entry.oid},
                {"relname", table.name.name},
                {"seq_scan", Value()},
                {"idx_scan", Value()},
                {"n_live_tup", Value()},
                {"n_dead_tup", Value()}});
}

void add_index_use(const CatalogContext& /*context*/, const CatalogRelation& index, SystemRows& rows) {
  rows.add_row({{"relid", index.table->entry.oid},
                {"indexrelid", index.entry.oid},
                {"relname", index.table->name.name},
                {"indexrelname", index.name.name},
                {"idx_scan", Value()},
                {"idx_tup_read", Value()},
                {"idx_tup_fetch", Value()}});
}

void add_view_summary(const CatalogContext& context, const CatalogRelation& view, SystemRows& rows) {
  rows.add_row({{"viewname", view.name.name},
                {"viewowner", context.catalog.get_user_name(get_owner_oid(view.entry))},
                {"definition", format_view_query(context, view)}});
}

void add_materialized_summary(const CatalogContext& context, const CatalogRelation& view, SystemRows& rows) {
  rows.add_row({{"matviewname", view.name.name},
                {"matviewowner", context.catalog.get_user_name(get_owner_oid(view.entry))},
                {"hasindexes", !view.indexes.empty()},
                {"ispopulated", !view.entry.has_property(property::kUnpopulated)},
                {"definition", format_view_query(context, view)}});
}

void add_index_summary(const CatalogContext& /*context*/, const CatalogRelation& index, SystemRows& rows) {
  rows.add_row({{"tablename", index.table->name.name},
                {"indexname", index.name.name},
                {"indexdef", format_index(index, true)}});
}

// A sequence's last value is not known on one node.
void add_sequence_summary(const CatalogContext& /*context*/, const CatalogRelation& sequence,
                          SystemRows& rows) {
  const SequenceOptions options = get_sequence_options(sequence.entry);
  rows.add_row({{"sequencename", sequence.name.name},
                {"sequenceowner", "admin"},
                {"data_type", get_type_oid(options.type)},
                {"start_value", options.start},
                {"min_value", options.get_minimum()},
                {"max_value", options.get_maximum()},
                {"increment_by", options.increment},
                {"cycle", options.is_cyclic},
                {"cache_size", 1},
                {"last_value", Value()}});
}

void add_access_methods(const CatalogContext& /*context*/, SystemRows& rows) {
  rows.add_row({{"oid", kHeapOid}, {"amname", "heap"}, {"amtype", 't'}});
  for (const IndexMethod& method : kIndexMethods)
    rows.add_row({{"oid", method.oid}, {"amname", method.name}, {"amtype", 'i'}});
}

void add_operator_classes(const CatalogContext& /*context*/, SystemRows& rows) {
  const auto add_class = [&](int64_t oid, std::string_view name, Type type, bool is_default) {
    rows.add_row({{"oid", oid},
                  {"opcmethod", kIndexMethods.front().oid},
                  {"opcname", name},
                  {"opcnamespace", kCatalogSchemaOid},
                  {"opcowner", kAdminOid},
                  {"opcintype", get_type_oid(type)},
                  {"opcdefault", is_default}});
  };
  for (const TypeProperties& type : get_type_properties()) {
    if (type.type != Type::kVarchar)
      add_class(get_operator_class_oid(type.type), fmt::format("{}_ops", type.internal_name), type.type,
                true);
  }
  for (const auto& [name, type] : kPatternOperatorClasses)
    add_class(get_operator_class_oid(type, name), name, type, false);
}

}  // namespace

SystemRowSources list_relation_row_sources() {
  return {{"pg_class", add_classes},
          {"pg_attribute", add_attributes},
          {"pg_attrdef", add_defaults},
          {"pg_constraint", add_constraints},
          {"pg_index", add_indexes},
          {"pg_trigger", add_triggers},
          {"pg_rewrite", add_rules},
          {"pg_sequence", add_sequences},
          {"pg_depend", add_dependencies},
          {"pg_description", add_descriptions},
          {"pg_am", add_access_methods},
          {"pg_opclass", add_operator_classes},
          {"pg_tables", add_relations_of<kTable, add_table_summary>},
          {"pg_statio_all_tables", add_relations_of<kTable, add_table_statistics>},
          {"pg_stat_all_tables", add_relations_of<kTable, add_table_use>},
          {"pg_stat_user_tables", add_relations_of<kTable, add_table_use>},
          {"pg_stat_user_indexes", add_relations_of<kIndex, add_index_use>},
          {"pg_views", add_relations_of<kView, add_view_summary>},
          {"pg_matviews", add_relations_of<kTable, add_materialized_summary, true>},
          {"pg_indexes", add_relations_of<kIndex, add_index_summary>},
          {"pg_sequences", add_relations_of<kSequence, add_sequence_summary>}};
}

}  // namespace quorate::sql
