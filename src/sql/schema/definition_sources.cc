#include "sql/schema/definition_sources.h"

#include <fmt/ranges.h>

#include <ranges>

#include "dialect/catalog/source_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/catalog/typed_literals.h"
#include "dialect/resolve/view_summary.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/syntax/string_forms.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/time_zone.h"
#include "sql/schema/definition_checks.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/persistence.h"
#include "sql/schema/sequence_definition.h"
#include "sql/schema/source_edits.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_columns.h"
#include "sql/schema/table_storage.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

// `definition` is the client's, and has the last columns and the last checks that have been added to `table`.
void record_table_parts(TransactionContext& context, const CatalogEntry& table, const StoredTable& definition,
                        bool has_rows) {
  CatalogStore& store = context.schema.get_store();
  std::vector<CatalogEntry> columns = store.list_children(table.oid, kColumn);
  for (size_t index = columns.size() - definition.columns.size();
       const StoredColumn& column : definition.columns) {
    CatalogEntry& entry = columns[index++];
    if (has_rows) entry.properties[property::kAdded];
    if (has_rows || !column.default_sql.empty() || !column.generated_sql.empty())
      record_source(context, entry, column.default_sql + column.generated_sql);
    if (column.is_identity) configure_identity(context, entry, column.sequence_options);
  }
  // The new checks have the highest OIDs.
  StoredTable stored = parse_stored_table(load_table_object(context, table.name).sql);
  name_constraints(stored, split_stored_name(context.schema, table.name).name);
  std::vector<CatalogEntry> checks = store.list_children(table.oid, kConstraint);
  std::erase_if(checks, [&](const CatalogEntry& entry) {
    return std::ranges::none_of(stored.constraints, [&](const StoredConstraint& constraint) {
      return constraint.kind == ConstraintKind::kCheck && constraint.name == entry.name;
    });
  });
  for (const StoredConstraint& constraint : std::views::reverse(definition.constraints)) {
    if (constraint.kind != ConstraintKind::kCheck || checks.empty()) continue;
    record_source(context, checks.back(), constraint.condition_sql);
    checks.pop_back();
  }
}

// A later column must be hidden from each *.
std::string expand_table_commands(std::string_view query) {
  const TokenCursor cursor(query);
  std::vector<TextEdit> edits;
  const ParsedNames names = parse_names(cursor, TextSyntax::kStatement);
  edits.reserve(names.table_command_indexes.size());
  for (const uint32_t index : names.table_command_indexes)
    edits.push_back({{index, index + 1}, "SELECT * FROM"});
  return apply_text_edits(cursor, edits);
}

// The tables and views that the translation of `view` reads.
std::set<std::string> list_read_relations(TransactionContext& context, const std::string& view) {
  std::set<std::string> names = list_source_names(context.schema.find_table(view)->view_sql);
  std::erase_if(names, [&](const std::string& name) {
    return !context.schema.get_store().find_entry({kTable, kView}, name);
  });
  return names;
}

}  // namespace

void record_source(TransactionContext& context, CatalogEntry entry, std::string_view source) {
  entry.source = simplify_string_forms(source);
  entry.properties.erase(property::kTimeZone);
  entry.properties.erase(property::kFormerSource);
  if (!context.time_zone.empty() && source.find_first_of("'$") != std::string_view::npos)
    entry.properties[property::kTimeZone] = context.time_zone;
  context.schema.get_store().update_entry(entry);
}

void record_new_object(TransactionContext& context, const SchemaObject& object, std::string_view text) {
  CatalogStore& store = context.schema.get_store();
  CatalogEntry relation = store.synchronize_relation(object.table_name);
  // The text of an imported object has SQLite's meaning.
  if (context.inputs.is_import()) return;
  TokenCursor cursor(text);
  if (cursor.peek_token(1).is("UNLOGGED")) set_unlogged(store, relation, true);
  if (object.type == "table")
    return record_table_parts(context, relation, parse_stored_table(text), /*has_rows=*/false);
  if (object.type == "view") {
    relation.properties.erase(property::kHasColumnList);
    if (cursor.get_token(skip_terms_until(cursor, {"AS"}).end - 1).is(")"))
      relation.properties[property::kHasColumnList];
    return record_source(context, relation,
                         expand_table_commands(simplify_string_forms(get_view_query(text))));
  }
  const bool is_index = object.type == "index";
  record_source(context, store.find_child(relation.oid, is_index ? kIndex : kTrigger, object.name).value(),
                is_index ? get_index_body(text) : text);
}

void record_added_column(TransactionContext& context, const std::string& table, std::string_view text) {
  StoredTable element = parse_table_element(text);
  element.columns.at(0).is_identity = false;  // add_column has configured its sequence.
  record_table_parts(context, context.schema.get_store().synchronize_relation(table), element,
                     has_rows(context, table));
}

void refresh_whole_rows(TransactionContext& context, const std::string& table) {
  retranslate_objects(context, list_whole_row_users(context, table),
                      fmt::format(R"(change the whole row of "{}")", table));
}

std::vector<SchemaObject> list_column_users(TransactionContext& context, const std::string& table,
                                            const std::string& column) {
  std::vector<SchemaObject> objects = context.schema.list_objects();
  std::erase_if(objects, [&](const SchemaObject& object) {
    if (!mentions_name(object, table)) return true;
    const TriggerTargets targets = find_trigger_targets(object, table);
    return !targets.has_positional_insert && !targets.columns.contains(to_lower(column)) &&
           std::ranges::none_of(find_column_accesses(context, object).value_or(std::vector<ColumnAccess>()),
                                [&](const ColumnAccess& access) {
                                  return equals_ignoring_case(access.table, table) &&
                                         equals_ignoring_case(access.column, column);
                                });
  });
  return objects;
}

void retranslate_objects(TransactionContext& context, std::span<const SchemaObject> objects,
                         std::string_view change, bool may_read_other_tables) {
  for (const SchemaObject& object : objects) {
    const bool is_view = object.type == "view";
    const CatalogEntry entry =
        context.schema.get_store().find_entry({is_view ? kView : kTrigger}, object.name).value();
    if (entry.source.empty()) throw_dependent_error(change, object.type, object.name);
    const TimeZoneScope time_zone(get_source_zone(entry));
    if (!is_view) {
      store_definition(context, object, translate_generated_definition(context, entry.source).text);
      check_new_object(context, object);
      continue;
    }
    std::vector<std::string> names;
    std::ranges::transform(context.schema.find_table(object.name)->columns, std::back_inserter(names),
                           &TableColumn::name);
    const std::set<std::string> relations = list_read_relations(context, object.name);
    replace_view(
        context, object,
        fmt::format("CREATE VIEW {} ({}) AS {}", split_stored_name(context.schema, entry.name).format_text(),
                    quote_identifiers(names), entry.source));
    // Release 0.4.0 has left some sources behind their translations.
    if (context.schema.find_table(object.name)->columns.size() != names.size() ||
        (!may_read_other_tables && list_read_relations(context, object.name) != relations))
      throw_dependent_error(change, object.type, object.name);
  }
}

bool can_translate(TransactionContext& context, const CatalogEntry& parent, const CatalogEntry& entry) {
  if (entry.source.empty()) return false;
  const TimeZoneScope time_zone(get_source_zone(entry));
  try {
    translate_source(context.schema, parent, entry);
  } catch (const SqlException& exception) {
    if (!is_definition_error(exception.get_error())) throw;
    return false;
  }
  return true;
}

bool try_retranslate_default(TransactionContext& context, const CatalogEntry& table,
                             const CatalogEntry& column) {
  if (find_by_name(context.schema.find_table(table.name)->columns, column.name)->is_generated ||
      !can_translate(context, table, column))
    return false;
  const TimeZoneScope time_zone(get_source_zone(column));
  set_column_default(context, table, column.name, pin_time_constants(context.schema, table, column));
  return true;
}

SchemaObject load_schema_object(TransactionContext& context, const CatalogEntry& entry) {
  const std::vector<Row> rows = context.connection.run_query(
      "SELECT type, name, tbl_name, sql FROM sqlite_schema WHERE type = ?1 AND name = ?2 COLLATE NOCASE",
      {std::string(describe_kind(entry.kind)), entry.name});
  const Row& row = rows.at(0);
  return {get_text(row[0]), get_text(row[1]), get_text(row[2]), get_text(row[3])};
}

void replace_view(TransactionContext& context, const SchemaObject& view, const std::string& text) {
  const auto list_columns = [&] {
    return parse_view_summary(context.schema.find_table(view.name)->view_sql).value_or(ViewSummary()).columns;
  };
  const ResolvedColumns old_columns = list_columns();
  // SQLite compares the name in the text with sqlite_schema.tbl_name, with its case.
  const std::string sql = translate_generated_definition(context, text).text;
  const std::string name(TokenCursor(view.sql).get_token(2).text);
  store_definition(context, view, apply_text_edits(TokenCursor(sql), {{{2, 3}, name}}));
  check_new_object(context, view);
  // The translations of its readers rely on these properties.
  const auto get_properties = [](const ResolvedColumn& column) {
    const ValueType& type = column.type;
    return std::tuple(type.declared, type.is_stored_form, type.is_not_null, type.typing);
  };
  ResolvedColumns new_columns = list_columns();
  if (new_columns.size() > old_columns.size() && !old_columns.empty()) {
    std::vector<std::string> added_names;
    std::ranges::transform(
        std::span(context.schema.find_table(view.name)->columns).subspan(old_columns.size()),
        std::back_inserter(added_names), &TableColumn::name);
    follow_new_columns(context, context.schema.get_store().find_entry({kView}, view.name).value(),
                       added_names);
    refresh_whole_rows(context, view.name);
  }
  new_columns.resize(old_columns.size());
  if (std::ranges::equal(old_columns, new_columns, {}, get_properties, get_properties)) return;
  std::vector<SchemaObject> readers = context.schema.list_objects();
  std::erase_if(readers, [&](const SchemaObject& object) {
    return object.type == "view" ? !reads_relation(object, view.name) : !mentions_name(object, view.name);
  });
  retranslate_objects(context, readers, fmt::format("change view \"{}\"", view.name));
}

}  // namespace quorate::sql
