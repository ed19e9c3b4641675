#include "sql/schema/table_rewrite.h"

#include <fmt/ranges.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/catalog/source_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/table_names.h"
#include "sql/long_changes/change_claims.h"
#include "sql/long_changes/garbage.h"
#include "sql/long_changes/row_tracker.h"
#include "sql/schema/constraint_names.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_constraints.h"
#include "sql/schema/table_storage.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

bool is_foreign_key(const StoredConstraint& constraint) {
  return constraint.kind == ConstraintKind::kForeignKey;
}

// A rewrite can start another, as for a new row key.
std::string make_source_name(Connection& connection) {
  std::string name = fmt::format("{}replaced", kInternalPrefix);
  while (has_internal_table(connection, name.c_str())) name += '_';
  return name;
}

// Renames the present table to `source_name`, and creates `table` with its indexes and triggers.
void replace_table(TransactionContext& context, const StoredTable& table, const std::string& source_name) {
  Connection& connection = context.connection;
  const std::string name = load_table_object(context, table.name).name;
  context.rows.get_load_locks().check_rebuild(name);
  std::vector<SchemaObject> attachments = context.schema.list_table_objects(name);
  std::erase_if(attachments,
                [](const SchemaObject& object) { return object.type == "table" || object.sql.empty(); });
  for (const SchemaObject& object : attachments) {
    if (object.type == "index") detach_large_trees(context, object.name);
    connection.run_query(fmt::format("DROP {} {}", object.type, quote_identifier(object.name)));
  }
  const Value position =
      connection.run_query("SELECT rowid FROM sqlite_schema WHERE type = 'table' AND name = ?1", {name})
          .at(0)
          .at(0);
  // With these options, the references of other objects keep the table's name.
  connection.run_with_option(SQLITE_DBCONFIG_ENABLE_FKEY, false, [&] {
    connection.run_with_option(SQLITE_DBCONFIG_LEGACY_ALTER_TABLE, true, [&] {
      connection.run_query(fmt::format("ALTER TABLE {} RENAME TO {}", quote_identifier(name), source_name));
    });
  });
  connection.run_query(format_stored_table(table));
  StoredTable source = load_stored_table(context, source_name);
  std::erase_if(source.constraints, is_foreign_key);
  // The position of a table orders the actions of its foreign keys. A table must precede its indexes.
  edit_schema(context, [&] {
    connection.run_query(
        "UPDATE sqlite_schema SET rowid = (SELECT min(rowid) - 1 FROM sqlite_schema), sql = ?2 WHERE rowid = "
        "?1",
        {position, format_stored_table(source)});
    connection.run_query(
        "UPDATE sqlite_schema SET rowid = ?1 WHERE type = 'table' AND name = ?2 COLLATE NOCASE",
        {position, name});
  });
  for (const SchemaObject& object : attachments) connection.run_query(object.sql);
  context.schema.clear();
  context.rows.clear_layouts();
}

void drop_source(TransactionContext& context, const std::string& table, const std::string& source_name) {
  if (context.schema.find_table("sqlite_sequence") != nullptr) {
    const std::string name = load_table_object(context, table).name;
    context.connection.run_query("DELETE FROM sqlite_sequence WHERE name = ?1", {name});
    context.connection.run_query("UPDATE sqlite_sequence SET name = ?1 WHERE name = ?2", {name, source_name});
  }
  drop_hidden_table(context, source_name);
  context.schema.clear();
  context.rows.clear_layouts();
}

// The tables and views that `copy` reads besides its source.
std::set<std::string> list_other_sources(SchemaCache& schema, const RowCopy& copy) {
  const std::string text = copy.format_insert("target", std::string(kInternalPrefix));
  std::set<std::string> names = list_source_names(text);
  std::erase_if(names, [&](const std::string& name) { return schema.find_table(name) == nullptr; });
  return names;
}

}  // namespace

void TableRewrite::replace_definition(StoredTable table, const std::string& column,
                                      const std::string& expression) {
  const std::string source_name = make_source_name(context_.connection);
  const bool is_first = !source_;
  if (is_first)
    source_ = {source_name, load_stored_table(context_, table.name), find_row_key(context_, table.name)};
  if (!column.empty()) expressions_[column] = expression;
  table.remove_dropped_columns();
  for (StoredColumn& definition : table.columns) definition.missing_sql.clear();
  replace_table(context_, table, source_name);
  if (!is_first) drop_source(context_, table.name, source_name);
}

void TableRewrite::run_after_copy(std::function<void()> check) {
  source_ ? checks_.push_back(std::move(check)) : check();
}

void TableRewrite::finish() {
  if (!source_) return;
  const std::string name = source_->definition.name;
  StoredTable table = load_stored_table(context_, name);
  const ShadowTable shadow = make_shadow_table(table);
  std::vector<std::string> changed_columns;
  changed_columns.reserve(expressions_.size());
  for (const auto& [column, expression] : expressions_) changed_columns.push_back(column);
  const std::set<std::string> other_sources = list_other_sources(context_.schema, shadow.copy);
  if (other_sources.contains(to_lower(name)))
    throw SqlException(sqlstate::kFeatureNotSupported, "USING cannot query the table that it converts");
  // The steps would read another table at many times, and without the writes of this transaction.
  if (!other_sources.empty() || !can_copy_in_steps(table, shadow) ||
      !try_claim_shadow_table(context_, name, source_->name, fmt::to_string(fmt::join(changed_columns, ", ")),
                              shadow))
    copy_rows(table, shadow.copy);
  undo_table_changes(context_, name);
  context_.block_written_tables.insert_or_assign(name, BlockWrite::kChanged);
  drop_source(context_, name, source_->name);
  source_.reset();
  expressions_.clear();
  for (const std::function<void()>& check : std::exchange(checks_, {})) check();
}

StoredTable TableRewrite::remove_invalid_checks(StoredTable table) const {
  const CatalogEntry entry = get_relation_entry(context_, table.name, {ObjectKind::kTable});
  const std::vector<CatalogEntry> entries =
      context_.schema.get_store().list_children(entry.oid, ObjectKind::kConstraint);
  std::erase_if(table.constraints, [&](const StoredConstraint& constraint) {
    const auto found = std::ranges::find(entries, constraint.name, &CatalogEntry::name);
    return constraint.kind == ConstraintKind::kCheck && found != entries.end() &&
           found->has_property(property::kNotValid);
  });
  return table;
}

ShadowTable TableRewrite::make_shadow_table(const StoredTable& table) const {
  ShadowTable shadow{.key = source_->key, .time_zone = std::string(context_.time_zone)};
  StoredTable definition = remove_invalid_checks(table);
  std::erase_if(definition.constraints, is_foreign_key);
  const bool keeps_rowids = source_->definition.has_rowid && table.has_rowid &&
                            find_rowid_alias(definition) == nullptr && !shadow.key.empty() &&
                            find_row_key(context_, table.name) == shadow.key &&
                            std::cmp_less(table.columns.size(), limits::kMaxColumnCount);
  std::vector<std::string> columns;
  std::vector<std::string> values;
  for (StoredColumn& column : definition.columns) {
    const auto expression = expressions_.find(column.name);
    if (expression != expressions_.end() && expression->second.empty()) continue;
    column.default_sql.clear();
    shadow.read_columns.push_back(column.name);
    const auto reads_it = [&](const auto& entry) { return has_column_reference(entry.second, column.name); };
    if (std::ranges::any_of(expressions_, reads_it)) {
      const StoredColumn& old_column = *find_by_name(source_->definition.columns, column.name);
      shadow.converted_columns.push_back(column.name);
      shadow.converted_types += describe_column_type(old_column);
    }
    if (!column.generated_sql.empty()) continue;
    columns.push_back(column.name);
    values.push_back(expression != expressions_.end() ? expression->second : quote_identifier(column.name));
  }
  shadow.copy = RowCopy::translate(context_, table.name, source_->name,
                                   keeps_rowids ? shadow.key.front() : "", columns, values);
  shadow.table_sql = format_stored_table(definition);
  for (const SchemaObject& object : context_.schema.list_table_objects(table.name)) {
    if (object.type == "index" && !object.sql.empty())
      shadow.indexes.push_back(
          {object.name, object.sql.starts_with("CREATE UNIQUE"), std::string(get_index_body(object.sql))});
  }
  return shadow;
}

// A write finds the copy of a row by the row's key, so that must not change.
bool TableRewrite::can_copy_in_steps(StoredTable& table, const ShadowTable& shadow) {
  if (shadow.key.empty() || table.has_rowid != source_->definition.has_rowid ||
      find_row_key(context_, table.name) != shadow.key || !has_rows(context_, source_->name))
    return false;
  const StoredColumn* alias = find_rowid_alias(table);
  const StoredColumn* old_alias = find_rowid_alias(source_->definition);
  if (alias != nullptr && (old_alias == nullptr || old_alias->name != alias->name)) return false;
  const bool is_key_stored_as_columns = alias != nullptr || !table.has_rowid;
  if (!is_key_stored_as_columns && shadow.copy.rowid_name.empty()) return false;
  const auto is_deferrable_key = [](const StoredConstraint& key) {
    return key.is_key() && key.is_deferrable;
  };
  const auto is_changed_key = [&](const auto& entry) {
    return is_key_stored_as_columns && table.find_primary_key()->has_column(entry.first);
  };
  // The shadow's text has only the default of an added column.
  return std::ranges::none_of(table.constraints, is_deferrable_key) &&
         std::ranges::none_of(expressions_, is_changed_key) && !needs_session(shadow.table_sql) &&
         !needs_session(shadow.copy.format_insert(table.name, source_->name));
}

void TableRewrite::copy_rows(const StoredTable& table, const RowCopy& copy) {
  const StoredTable checked_table = remove_invalid_checks(table);
  const bool has_invalid_checks = checked_table.constraints.size() != table.constraints.size();
  const SchemaObject object = load_table_object(context_, table.name);
  if (has_invalid_checks) store_definition(context_, object, format_stored_table(checked_table));
  try {
    context_.connection.run_with_option(SQLITE_DBCONFIG_ENABLE_TRIGGER, false, [&] {
      context_.connection.run_with_option(SQLITE_DBCONFIG_ENABLE_FKEY, false,
                                          [&] { copy.copy_rows(context_, table.name, source_->name); });
    });
  } catch (const SqlException& exception) {
    Error error = exception.get_error();
    add_constraint_names(context_.schema, {&table.name, 1}, error);
    throw SqlException(std::move(error));
  }
  if (has_invalid_checks) store_definition(context_, object, object.sql);
}

}  // namespace quorate::sql
