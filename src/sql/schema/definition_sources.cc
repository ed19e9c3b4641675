#include "sql/schema/definition_sources.h"

#include <fmt/ranges.h>

#include <ranges>

#include "dialect/catalog/source_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/resolve/view_summary.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/syntax/parser.h"
#include "dialect/syntax/string_forms.h"
#include "dialect/syntax/table_names.h"
#include "sql/schema/bound_functions.h"
#include "sql/schema/definition_checks.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/persistence.h"
#include "sql/schema/sequence_definition.h"
#include "sql/schema/stored_definition.h"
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

// A reference to a table in the FROM clause of a view's source.
struct SourceReference {
  TokenRange range;
  bool has_alias = false;
  bool has_column_list = false;
  uint32_t visible_name_index = 0;  // Of the alias, or else of the name.
};

// Returns nothing if a common table may hide `table`.
std::optional<std::vector<SourceReference>> list_references(const TokenCursor& cursor,
                                                            const QualifiedName& table) {
  if (list_common_table_names(cursor.get_text()).contains(to_lower(table.name))) return std::nullopt;
  std::vector<SourceReference> references;
  for (const uint32_t index : list_source_indexes(cursor)) {
    const bool has_schema = cursor.get_token(index - 1).is(".");
    if (!equals_ignoring_case(unquote_token(cursor.get_token(index)), table.name) ||
        !equals_ignoring_case(has_schema ? unquote_token(cursor.get_token(index - 2)) : "public",
                              table.schema))
      continue;
    const Token& next = cursor.get_token(index + 1);
    const bool has_alias =
        next.is("AS") || (next.is_identifier() && !is_reserved_word(next) &&
                          !next.is_any({"NATURAL", "LEFT", "RIGHT", "FULL", "INNER", "CROSS", "WINDOW",
                                        "OFFSET", "FETCH", "FOR", "INDEXED"}));
    references.push_back({{has_schema ? index - 2 : index, index + 1},
                          has_alias,
                          has_alias && cursor.get_token(index + (next.is("AS") ? 3 : 2)).is("("),
                          index + (next.is("AS") ? 2
                                   : has_alias   ? 1
                                                 : 0)});
  }
  return references;
}

// Replaces each reference to `table` in the sources of views by the result of `replace`, under the table's
// name. That takes the source, and returns the empty text to leave it. A view that cannot follow becomes
// opaque.
void replace_view_references(TransactionContext& context, const std::string& table, bool keeps_positions,
                             absl::FunctionRef<std::string(const std::string&)> replace) {
  const QualifiedName name = split_stored_name(context.schema, table);
  for (CatalogEntry& view : context.schema.get_store().list_children(0, kView)) {
    if (!list_source_names(view.source).contains(to_lower(name.name))) continue;
    const TokenCursor cursor(view.source);
    const auto references = list_references(cursor, name);
    const std::string replacement = replace(view.source);
    std::vector<TextEdit> edits;
    bool is_opaque = !references && !replacement.empty();
    for (const SourceReference& reference : references.value_or(std::vector<SourceReference>())) {
      is_opaque |= reference.has_column_list && !keeps_positions;
      if (!replacement.empty())
        edits.push_back({reference.range,
                         replacement + (reference.has_alias ? "" : " AS " + format_identifier(name.name))});
    }
    view.source = is_opaque ? "" : apply_text_edits(cursor, edits);
    context.schema.get_store().update_entry(view);
  }
}

// Whether the token at `index` is a table's name that stands for its row, as in f(t) and f(t.*).
bool is_row_value(const TokenCursor& cursor, uint32_t index) {
  if (!cursor.get_token(index + 1).is(".")) return !cursor.get_token(index - 1).is_any({".", "AS"});
  return cursor.get_token(index + 2).is("*") && cursor.get_token(index - 1).is("(") &&
         cursor.get_token(index + 3).is_any({")", "ORDER"}) && !cursor.get_token(index - 2).is("ROW");
}

// Whether `query` has a * or a natural join, which stands for the columns that existed at its creation.
bool reads_all_columns(std::string_view query) {
  const TokenCursor cursor(query);
  for (uint32_t index = 1; index < cursor.get_token_count(); ++index) {
    const Token& previous = cursor.get_token(index - 1);
    if (previous.is("NATURAL") ||
        (cursor.get_token(index).is("*") && (previous.is_any({"SELECT", "DISTINCT", "ALL", ","}) ||
                                             (previous.is(".") && !is_row_value(cursor, index - 2)))))
      return true;
  }
  return false;
}

// The views and triggers that may use a whole row of `table` as a value. Their translations list its fields.
std::vector<SchemaObject> list_whole_row_users(TransactionContext& context, const std::string& table) {
  std::vector<SchemaObject> objects = context.schema.list_objects();
  std::erase_if(objects, [&](const SchemaObject& object) {
    if (object.sql.find("quorate_record(") == std::string::npos || !mentions_name(object, table)) return true;
    if (object.type == "trigger") return false;
    const std::string source = context.schema.get_store().find_entry({kView}, object.name).value().source;
    if (source.empty()) return !reads_relation(object, table);
    const TokenCursor cursor(source);
    const auto references = list_references(cursor, split_stored_name(context.schema, table));
    if (!references) return !reads_relation(object, table);
    const std::vector<uint32_t> source_indexes = list_source_indexes(cursor);
    for (uint32_t index = 1; index < cursor.get_token_count(); ++index) {
      const auto is_own_name = [&](const SourceReference& reference) {
        return equals_ignoring_case(unquote_token(cursor.get_token(index)),
                                    unquote_token(cursor.get_token(reference.visible_name_index)));
      };
      if (cursor.get_token(index).is_identifier() && is_row_value(cursor, index) &&
          std::ranges::count(source_indexes, index) == 0 &&
          std::ranges::count(*references, index, &SourceReference::visible_name_index) == 0 &&
          std::ranges::any_of(*references, is_own_name))
        return false;
    }
    return true;
  });
  return objects;
}

// The edits of a view's source find its tables only in FROM.
std::string expand_table_commands(std::string_view query) {
  const TokenCursor cursor(query);
  std::vector<TextEdit> edits;
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index).is("TABLE") && cursor.get_token(index + 1).is_identifier() &&
        !cursor.get_token(index + 1).is("FROM"))
      edits.push_back({{index, index + 1}, "SELECT * FROM"});
  }
  return apply_text_edits(cursor, edits);
}

// A trigger has too many places for a name, such as the lists of INSERT and UPDATE.
void discard_trigger_sources(TransactionContext& context, const std::string& table,
                             const std::string& column) {
  for (const SchemaObject& object : context.schema.list_objects()) {
    if (object.type != "trigger" || !mentions_name(object, table)) continue;
    CatalogEntry trigger = context.schema.get_store().find_entry({kTrigger}, object.name).value();
    if (!column.empty() && !has_name(trigger.source, column)) continue;
    trigger.source.clear();
    context.schema.get_store().update_entry(trigger);
  }
}

}  // namespace

void record_source(TransactionContext& context, CatalogEntry entry, std::string_view source) {
  entry.source = simplify_string_forms(source);
  entry.properties.erase(property::kTimeZone);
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
    return record_source(context, relation, expand_table_commands(get_view_query(text)));
  }
  const bool is_index = object.type == "index";
  record_source(context, store.find_child(relation.oid, is_index ? kIndex : kTrigger, object.name).value(),
                is_index ? get_index_body(text) : text);
}

void record_added_column(TransactionContext& context, const std::string& table, std::string_view text) {
  record_table_parts(context, context.schema.get_store().synchronize_relation(table),
                     parse_table_element(text), has_rows(context, table));
}

void follow_table_rename(TransactionContext& context, const std::string& table,
                         const QualifiedName& new_name) {
  replace_view_references(context, table, /*keeps_positions=*/true,
                          [&](const std::string&) { return new_name.format_text(); });
  discard_trigger_sources(context, table, "");
}

void follow_column_change(TransactionContext& context, const CatalogEntry& table, const std::string& column,
                          const std::string& new_name) {
  const std::vector<CatalogEntry> children = context.schema.get_store().list_children(table.oid);
  const bool is_added = !context.schema.get_store().find_child(table.oid, kColumn, column);
  if (is_added || !new_name.empty()) check_new_column_unbound(context, table, is_added ? column : new_name);
  // The subquery below would also fix the fields of the table's whole row.
  for (const SchemaObject& view : list_whole_row_users(context, table.name)) {
    if (view.type != "view" || (new_name.empty() && !is_added)) continue;
    const std::string source = context.schema.get_store().find_entry({kView}, view.name).value().source;
    if (reads_all_columns(source) || has_name(source, column) || has_name(source, new_name))
      throw_dependent_error(fmt::format(R"(change column "{}" in the whole row of "{}")", column, table.name),
                            view.type, view.name);
  }
  // A subquery presents the table with the columns and the names that the view knows.
  replace_view_references(
      context, table.name, /*keeps_positions=*/false, [&](const std::string& source) -> std::string {
        const bool reads_all = reads_all_columns(source);
        if ((new_name.empty() && !is_added) ||
            !(reads_all || has_name(source, column) || has_name(source, new_name)))
          return "";
        std::vector<std::string> items;
        for (const CatalogEntry& entry : children) {
          if (entry.kind != kColumn || !(reads_all || has_name(source, entry.name))) continue;
          items.push_back(
              (equals_ignoring_case(entry.name, column) ? format_identifier(new_name) + " AS " : "") +
              format_identifier(entry.name));
        }
        return fmt::format("(SELECT {} FROM {})",
                           items.empty() ? "1" : fmt::to_string(fmt::join(items, ", ")),
                           split_stored_name(context.schema, table.name).format_text());
      });
  if (new_name.empty()) return;
  discard_trigger_sources(context, table.name, column);
  for (CatalogEntry entry : children) {
    if ((entry.kind != kColumn && entry.kind != kConstraint && entry.kind != kIndex) ||
        !has_name(entry.source, column))
      continue;
    const TokenCursor cursor(entry.source);
    const std::optional<ParsedNames> names = find_names(cursor, get_source_syntax(entry.kind));
    std::vector<TextEdit> edits;
    for (const ReferenceUse& use : names ? names->columns : std::vector<ReferenceUse>()) {
      if (has_last_name(cursor, use, column)) edits.push_back({use.range, quote_identifier(new_name)});
    }
    entry.source = names ? apply_text_edits(cursor, edits) : "";
    context.schema.get_store().update_entry(entry);
  }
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
                         std::string_view change) {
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
    replace_view(
        context, object,
        fmt::format("CREATE VIEW {} ({}) AS {}", split_stored_name(context.schema, entry.name).format_text(),
                    quote_identifiers(names), entry.source));
  }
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
    const std::string added_name = context.schema.find_table(view.name)->columns[old_columns.size()].name;
    follow_column_change(context, context.schema.get_store().find_entry({kView}, view.name).value(),
                         added_name, "");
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
