#include "dialect/catalog/catalog.h"

#include "dialect/catalog/definition_text.h"
#include "dialect/catalog/domains.h"
#include "dialect/catalog/materialized_views.h"
#include "dialect/catalog/restored_source.h"
#include "dialect/catalog/sequences.h"
#include "dialect/catalog/source_text.h"
#include "dialect/catalog/typed_literals.h"
#include "dialect/resolve/view_summary.h"
#include "dialect/syntax/string_forms.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/time_zone.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

template <typename Map, typename Key>
auto find_pointer(const Map& map, const Key& key) {
  const auto found = map.find(key);
  return found != map.end() ? found->second : nullptr;
}

// Triggers have a name space of their own.
std::string make_definition_key(bool is_trigger, std::string_view name) {
  return (is_trigger ? "t" : "r") + to_lower(name);
}

// The source of `entry`, or else that of its `translation`, with the same meaning in every session.
std::string get_portable_source(Schema& schema, const CatalogEntry& parent, CatalogEntry entry,
                                std::string_view translation) {
  entry.source = entry.source.empty() ? restore_source(translation) : simplify_string_forms(entry.source);
  const TimeZoneScope time_zone(entry.get_property(property::kTimeZone));
  return pin_time_constants(schema, parent, entry);
}

void add_columns(Schema& schema, CatalogRelation& relation, std::span<const CatalogEntry* const> children) {
  relation.columns = describe_columns(schema, relation.entry.name);
  auto column = relation.columns.begin();
  for (const CatalogEntry* entry : children) {
    if (entry->kind == kColumn && column != relation.columns.end()) column++->entry = *entry;
  }
}

}  // namespace

int64_t CatalogRelation::get_column_number(std::string_view column) const {
  const CatalogColumn* found = find_by_name(columns, column);
  return found != nullptr ? found->entry.number : 0;
}

Catalog::Catalog(Schema& schema, std::vector<CatalogEntry> entries) : entries_(std::move(entries)) {
  std::ranges::sort(entries_, {}, &CatalogEntry::oid);
  Definitions definitions;
  for (SchemaObject& object : schema.list_objects())
    definitions[make_definition_key(object.type == "trigger", object.name)] = std::move(object.sql);
  Children children;
  for (const CatalogEntry& entry : entries_) {
    children[entry.parent_oid].push_back(&entry);
    if (entry.kind == kSchema) schemas_.push_back(entry);
    if (entry.kind == kSequence) sequence_names_[entry.source] = entry.name;
    if (entry.kind == kUser)
      users_.emplace_back(entry).number = static_cast<int64_t>(schema.get_user_role(entry.name));
    if (entry.kind == kProcedure) procedures_.push_back({entry, *schema.find_procedure(entry.name)});
  }
  if (find_entry(kPublicSchemaOid) == nullptr) {
    schemas_.insert(
        schemas_.begin(),
        {.oid = kPublicSchemaOid, .kind = kSchema, .name = "public", .comment = "standard public schema"});
  }
  users_.insert(
      users_.begin(),
      {.oid = kAdminOid, .kind = kUser, .name = "admin", .number = static_cast<int64_t>(Role::kAdmin)});

  for (const CatalogEntry& entry : list_entries(kDomain)) add_domain(schema, entry, children[entry.oid]);
  for (const CatalogEntry& entry : entries_) {
    if (entry.kind == kSequence && entry.parent_oid == 0) add_sequence(schema, entry, nullptr);
    if (entry.kind == kEnum) {
      CatalogEnum& type = enums_.emplace_back(entry, split_stored_name(schema, entry.name));
      type.schema_oid = get_schema_oid(type.name);
      for (const CatalogEntry* label : children[entry.oid]) type.labels.push_back(*label);
      std::ranges::sort(type.labels, {}, &CatalogEntry::number);
    }
    if ((entry.kind != kTable && entry.kind != kView) || is_materialized_query(entry)) continue;
    CatalogRelation& relation = add_relation(schema, entry);
    const std::vector<const CatalogEntry*>& parts = children[entry.oid];
    const std::string sql = definitions[make_definition_key(false, entry.name)];
    add_columns(schema, relation, parts);
    if (entry.kind == kTable) add_table_parts(schema, relation, sql, parts);
    if (entry.kind == kView || is_materialized_view(entry)) {
      CatalogEntry view = entry.kind == kView
                              ? entry
                              : schema.find_catalog_entry({kView}, get_query_name(entry.name)).value();
      if (view.source.empty())
        view.source = restore_view_source(
            get_view_query(remove_view_summary(definitions[make_definition_key(false, view.name)])),
            relation.columns);
      relation.query = get_portable_source(schema, {}, view, "");
      relation.has_column_list = view.has_property(property::kHasColumnList);
    }
    for (const CatalogEntry* part : parts) {
      const std::string& part_sql = definitions[make_definition_key(part->kind == kTrigger, part->name)];
      if (part->kind == kSequence) add_sequence(schema, *part, &relation);
      if (part->kind == kTrigger)
        relation.triggers.push_back({*part, part->source.empty() ? part_sql : part->source});
      if (part->kind != kIndex) continue;
      add_index(schema, relation, *part,
                parse_index_body(get_portable_source(schema, entry, *part, get_index_body(part_sql))));
      relations_.back().is_unique = part_sql.starts_with("CREATE UNIQUE");
    }
  }
  for (CatalogConstraint& constraint : constraints_) {
    if (constraint.definition.kind == ConstraintKind::kForeignKey) bind_foreign_key(constraint);
  }
}

CatalogRelation& Catalog::add_relation(Schema& schema, const CatalogEntry& entry) {
  CatalogRelation& relation = relations_.emplace_back(entry, split_stored_name(schema, entry.name));
  relation.schema_oid = get_schema_oid(relation.name);
  relations_by_oid_[entry.oid] = &relation;
  relations_by_name_.try_emplace(to_lower(entry.name), &relation);
  return relation;
}

void Catalog::add_table_parts(Schema& schema, CatalogRelation& table, const std::string& sql,
                              std::span<const CatalogEntry* const> children) {
  StoredTable definition = parse_stored_table(sql);
  name_constraints(definition, table.name.name);
  definition.remove_dropped_columns();
  for (size_t index = 0; index < table.columns.size(); ++index) {
    CatalogColumn& column = table.columns[index];
    const StoredColumn& stored = definition.columns.at(index);
    const auto get_source = [&](std::string_view translation) {
      return get_portable_source(schema, table.entry, column.entry, translation);
    };
    for (const char* name : {"nocase", "rtrim"}) {
      if (has_name(stored.collation_sql, name)) column.sqlite_collation = name;
    }
    if (!stored.generated_sql.empty()) {
      column.generated = stored.is_stored ? 's' : 'v';
      column.default_text = enclose_expression(normalize_expression(get_source(stored.generated_sql)));
    } else if (const auto sequence =
                   find_column_sequence(table.entry.name, stored.name, stored.default_sql)) {
      column.default_text =
          format_sequence_default(split_stored_name(schema, sequence_names_[sequence->counter]));
      column.identity = sequence->is_always ? 'a' : '\0';
    } else {
      column.default_text = format_default(schema, get_source(stored.default_sql), column.type);
    }
    parse_number(column.entry.get_property(property::kDomainOid), column.domain_oid);
    if (const CatalogDomain* domain = find_domain(column.domain_oid);
        domain != nullptr && domain->default_text == column.default_text)
      column.default_text.clear();
  }
  for (const CatalogEntry* entry : children) {
    if ((entry->kind != kKey && entry->kind != kConstraint) || is_hidden_check(entry->name)) continue;
    const auto stored = std::ranges::find_if(definition.constraints, [&](const StoredConstraint& constraint) {
      return entry->name ==
                 (constraint.is_key() ? table.name.get_sibling_name(constraint.name) : constraint.name) &&
             constraint.is_key() == (entry->kind == kKey);
    });
    if (stored == definition.constraints.end()) continue;
    CatalogConstraint& constraint = constraints_.emplace_back(*entry, std::move(*stored), &table);
    definition.constraints.erase(stored);  // An imported table may repeat a name.
    table.constraints.push_back(&constraint);
    constraints_by_oid_[entry->oid] = &constraint;
    constraint.entry.source = constraint.definition.condition_sql =
        get_portable_source(schema, table.entry, *entry, constraint.definition.condition_sql);
    if (entry->kind != kKey) continue;
    constraint.index_oid = entry->oid + 1;
    IndexDefinition index{.has_equal_nulls = constraint.definition.has_equal_nulls};
    for (const std::string& column : constraint.definition.columns) index.keys.push_back({.column = column});
    add_index(schema, table, {.oid = constraint.index_oid, .kind = kIndex, .name = entry->name},
              std::move(index));
    relations_.back().is_unique = true;
    if (const std::string comment = entry->get_property(property::kIndexComment); !comment.empty())
      relations_.back().entry.comment = comment;
    relations_.back().is_deferrable = constraint.definition.is_deferrable;
    relations_.back().is_primary = constraint.definition.kind == ConstraintKind::kPrimaryKey;
  }
}

void Catalog::add_index(Schema& schema, CatalogRelation& table, const CatalogEntry& entry,
                        IndexDefinition definition) {
  CatalogRelation& index = add_relation(schema, entry);
  index.table = &table;
  table.indexes.push_back(&index);
  const auto add_column = [&](std::string& name) {
    const CatalogColumn* column = find_by_name(table.columns, name);
    if (column != nullptr) name = column->name;
    index.columns.push_back({.entry = {.number = std::ssize(index.columns) + 1},
                             .type = column != nullptr ? column->type : DeclaredType(),
                             .name = name.empty() ? "expr" : name});
  };
  for (IndexKey& key : definition.keys) add_column(key.column);
  for (std::string& name : definition.included_columns) add_column(name);
  index.index = std::move(definition);
}

void Catalog::add_sequence(Schema& schema, const CatalogEntry& entry, CatalogRelation* table) {
  add_relation(schema, entry).table = table;
  if (table == nullptr || !entry.has_property(property::kIdentity)) return;
  for (CatalogColumn& column : table->columns) {
    if (column.entry.number != entry.number) continue;
    column.default_text.clear();
    column.sequence_oid = entry.oid;
    if (column.identity == '\0') column.identity = 'd';
  }
}

void Catalog::add_domain(Schema& schema, const CatalogEntry& entry,
                         std::span<const CatalogEntry* const> checks) {
  CatalogDomain& domain =
      domains_.emplace_back(entry, split_stored_name(schema, entry.name), get_base_type(schema, entry));
  domain.default_text =
      format_default(schema, entry.get_property(property::kDomainDefault), domain.base_type);
  for (const CatalogEntry* check : checks) {
    domain.is_not_null |= check->name.empty();
    if (!check->name.empty()) domain.checks.push_back(*check);
  }
}

void Catalog::bind_foreign_key(CatalogConstraint& key) {
  CatalogRelation* parent = find_pointer(relations_by_name_, to_lower(key.definition.referenced_table));
  if (parent == nullptr) return;
  key.referenced_table = parent;
  parent->is_referenced = true;
  std::vector<std::string>& columns = key.definition.referenced_columns;
  for (std::string& name : columns) {
    if (const CatalogColumn* column = find_by_name(parent->columns, name)) name = column->name;
  }
  for (const CatalogRelation* index : parent->indexes) {
    std::vector<std::string> key_columns;
    std::ranges::transform(index->index.keys, std::back_inserter(key_columns), &IndexKey::column);
    if (columns.empty() && index->is_primary) columns = key_columns;
    if (key.index_oid == 0 && index->is_unique && index->index.predicate.empty() &&
        std::ranges::is_permutation(columns, key_columns))
      key.index_oid = index->entry.oid;
  }
}

int64_t Catalog::get_schema_oid(const QualifiedName& name) const {
  return find_by_name(schemas_, name.schema)->oid;
}

const CatalogRelation* Catalog::find_relation(int64_t oid) const {
  return find_pointer(relations_by_oid_, oid);
}

const CatalogRelation* Catalog::find_relation(std::string_view stored_name) const {
  return find_pointer(relations_by_name_, to_lower(stored_name));
}

const CatalogConstraint* Catalog::find_constraint(int64_t oid) const {
  return find_pointer(constraints_by_oid_, oid);
}

const CatalogEnum* Catalog::find_enum(int64_t oid) const {
  const auto found = std::ranges::find(enums_, oid, [](const CatalogEnum& type) { return type.entry.oid; });
  return found != enums_.end() ? &*found : nullptr;
}

const CatalogDomain* Catalog::find_domain(int64_t oid) const {
  const auto found =
      std::ranges::find(domains_, oid, [](const CatalogDomain& domain) { return domain.entry.oid; });
  return found != domains_.end() ? &*found : nullptr;
}

QualifiedName Catalog::split_name(const std::string& stored_name) const {
  const auto [schema, name] = split_once(stored_name, '.');
  return !name.empty() && find_by_name(schemas_, schema) != nullptr
             ? QualifiedName{std::string(schema), std::string(name)}
             : QualifiedName{.name = stored_name};
}

std::string Catalog::get_user_name(int64_t oid) const {
  const auto user = std::ranges::find(users_, oid, &CatalogEntry::oid);
  return user != users_.end() ? user->name : "";
}

std::vector<CatalogEntry> Catalog::list_entries(ObjectKind kind) const {
  std::vector<CatalogEntry> entries;
  std::ranges::copy_if(entries_, std::back_inserter(entries),
                       [&](const CatalogEntry& entry) { return entry.kind == kind; });
  return entries;
}

const CatalogEntry* Catalog::find_entry(int64_t oid) const {
  const auto found = std::ranges::lower_bound(entries_, oid, {}, &CatalogEntry::oid);
  return found != entries_.end() && found->oid == oid ? &*found : nullptr;
}

std::vector<CatalogColumn> describe_columns(Schema& schema, const std::string& name) {
  std::vector<CatalogColumn> columns;
  ResolvedColumns results;
  for (const TableColumn& column : list_relation_columns(schema, name)) {
    if (columns.empty())
      results = parse_view_summary(schema.find_table(name)->view_sql).value_or(ViewSummary()).columns;
    DeclaredType type = column.type;
    if (columns.size() < results.size()) {
      const ValueType& result = results[columns.size()].type;
      type = {result.declared.type, std::max(result.modifier.length, -1),
              std::max(result.modifier.scale, -1)};
    }
    columns.push_back({.type = type,
                       .is_not_null = column.is_not_null,
                       .collation = column.collation,
                       .name = column.name});
  }
  return columns;
}

std::span<const TableColumn> list_relation_columns(Schema& schema, const std::string& name) {
  try {
    if (const Table* table = schema.find_table(name)) return table->columns;
  } catch (const SqlException& exception) {
    if (!exception.get_error().sqlstate.starts_with("42")) throw;
  }
  return {};
}

std::string_view get_view_query(std::string_view sql) {
  TokenCursor cursor(sql);
  skip_terms_until(cursor, {"AS"});
  return cursor.get_text({cursor.get_index() + 1, cursor.get_token_count()});
}

}  // namespace quorate::sql
