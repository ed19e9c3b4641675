#include "sql/schema/table_storage.h"

#include "base/sqlstate.h"
#include "dialect/catalog/stored_columns.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "sql/long_changes/garbage.h"
#include "sql/schema/constraint_change.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_rewrite.h"

namespace quorate::sql {
namespace {

// What decides the key under which the rows are stored.
std::string describe_row_key(StoredTable table) {
  if (const StoredColumn* alias = find_rowid_alias(table)) return alias->name;
  return table.has_rowid ? "" : " " + table.find_primary_key()->sql;
}

void check_constraint_name(TransactionContext& context, const QualifiedName& table_name,
                           std::span<const StoredConstraint> others, const StoredConstraint& constraint) {
  if (constraint.name.empty()) return;
  if (constraint.is_key()) check_relation_name_free(context, {table_name.schema, constraint.name});
  const auto other = std::ranges::find(others, constraint.name, &StoredConstraint::name);
  if (other == others.end()) return;
  if (constraint.is_key() && other->is_key())
    throw SqlException(sqlstate::kDuplicateTable,
                       fmt::format("relation {} already exists", quote_for_message(constraint.name)));
  throw SqlException(sqlstate::kDuplicateObject,
                     fmt::format("constraint {} for relation {} already exists",
                                 quote_for_message(constraint.name), quote_for_message(table_name.name)));
}

void generate_free_names(TransactionContext& context, StoredTable& table, const QualifiedName& name) {
  name_constraints(table, name.name, [&](const std::string& key) {
    return is_relation_name_taken(context.schema, name.get_sibling_name(key));
  });
}

}  // namespace

StoredTable load_stored_table(TransactionContext& context, const std::string& name) {
  StoredTable table = parse_stored_table(load_table_object(context, name).sql);
  name_constraints(table, split_stored_name(context.schema, table.name).name);
  return table;
}

void pin_constraint_names(TransactionContext& context, const std::string& table) {
  const SchemaObject object = load_table_object(context, table);
  if (std::ranges::count(parse_stored_table(object.sql).constraints, "", &StoredConstraint::name) != 0)
    store_definition(context, object, format_stored_table(load_stored_table(context, table)));
}

void name_new_constraints(TransactionContext& context, const std::string& table) {
  const SchemaObject object = load_table_object(context, table);
  StoredTable definition = parse_stored_table(object.sql);
  const QualifiedName name = split_stored_name(context.schema, definition.name);
  for (size_t index = 0; index < definition.constraints.size(); ++index)
    check_constraint_name(context, name, std::span(definition.constraints).first(index),
                          definition.constraints[index]);
  generate_free_names(context, definition, name);
  if (!std::ranges::equal(definition.constraints, load_stored_table(context, table).constraints, {},
                          &StoredConstraint::name, &StoredConstraint::name))
    store_definition(context, object, format_stored_table(definition));
}

void name_added_constraint(TransactionContext& context, StoredTable& table, StoredConstraint added) {
  const QualifiedName name = split_stored_name(context.schema, table.name);
  check_constraint_name(context, name, table.constraints, added);
  table.constraints.push_back(std::move(added));
  generate_free_names(context, table, name);
}

bool has_rows(TransactionContext& context, const std::string& table) {
  return !context.connection.run_query(fmt::format("SELECT 1 FROM {} LIMIT 1", quote_identifier(table)))
              .empty();
}

StoredColumn* find_rowid_alias(StoredTable& table) {
  const StoredConstraint* key = table.find_primary_key();
  if (!table.has_rowid || key == nullptr || key->columns.size() != 1) return nullptr;
  StoredColumn* column = find_by_name(table.columns, key->columns.front());
  const TokenCursor type(column->type_sql);
  return type.get_token_count() == 1 && equals_ignoring_case(unquote_token(type.get_token(0)), "INTEGER")
             ? column
             : nullptr;
}

void release_rowid_alias(StoredTable& table) {
  StoredColumn* column = find_rowid_alias(table);
  if (column == nullptr) return;
  const std::optional<Type> type = find_rowid_type(column->type_sql);
  column->type_sql = !type ? "INT" : type == Type::kInt4 ? "INT4" : "BIGINT";
  column->not_null_sql = "NOT NULL";
  std::ranges::find(table.constraints, ConstraintKind::kPrimaryKey, &StoredConstraint::kind)->sql =
      fmt::format("PRIMARY KEY ({})", quote_identifier(column->name));
}

bool write_stored_table(TransactionContext& context, const StoredTable& table) {
  const SchemaObject object = load_table_object(context, table.name);
  if (describe_row_key(parse_stored_table(object.sql)) != describe_row_key(table)) {
    TableRewrite rewrite(context);
    rewrite.replace_definition(table);
    rewrite.finish();
    return false;
  }
  const bool are_keys_unique = replace_constraints(context, object.name, format_stored_table(table));
  context.rows.clear_layouts();
  return are_keys_unique;
}

void drop_hidden_table(TransactionContext& context, const std::string& name) {
  detach_large_trees(context, name);
  context.connection.run_query("DROP TABLE " + name);
}

}  // namespace quorate::sql
