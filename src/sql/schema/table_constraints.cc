#include "sql/schema/table_constraints.h"

#include "base/sqlstate.h"
#include "dialect/catalog/domains.h"
#include "dialect/catalog/source_text.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "sql/schema/definition_checks.h"
#include "sql/schema/definition_sources.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/key_dependents.h"
#include "sql/schema/row_rules.h"
#include "sql/schema/table_columns.h"
#include "sql/schema/table_storage.h"
#include "sql/writes/deferrable_keys.h"

namespace quorate::sql {
namespace {

bool have_same_columns(std::span<const std::string> left, std::span<const std::string> right) {
  return std::ranges::is_permutation(left, right, equals_ignoring_case);
}

// SQLite would refuse the whole schema for a missing column, or for an expression that a check cannot have.
void check_table_compiles(TransactionContext& context, StoredTable table, const StoredConstraint& added) {
  for (const std::string& name : added.columns) {
    const StoredColumn* column = find_by_name(table.columns, name);
    if (column == nullptr)
      throw SqlException(sqlstate::kUndefinedColumn,
                         fmt::format("column {} named in key does not exist", quote_for_message(name)));
    if (added.is_key() && parse_declared_type(column->type_sql).type == Type::kJson)
      throw SqlException(sqlstate::kUndefinedObject,
                         "type json has no comparison operator, and cannot be in a key");
    if (!column->generated_sql.empty() &&
        (added.update_action == "CASCADE" || added.update_action.starts_with("SET") ||
         added.delete_action.starts_with("SET")))
      throw SqlException(sqlstate::kSyntaxError, "a foreign key's action cannot set a generated column");
  }
  table.name = "quorate_checked_table";
  // A check may name its table.
  std::erase_if(table.constraints,
                [](const StoredConstraint& other) { return contains_character(other.condition_sql, '.'); });
  remove_error_position([&] { context.connection.prepare_statement(format_stored_table(table)); });
}

void prepare_primary_key(TransactionContext& context, StoredTable& table) {
  if (std::ranges::count(table.constraints, ConstraintKind::kPrimaryKey, &StoredConstraint::kind) > 1) {
    throw SqlException(
        sqlstate::kInvalidTableDefinition,
        fmt::format("multiple primary keys for table {} are not allowed", quote_for_message(table.name)));
  }
  for (StoredColumn& column : table.columns) {
    if (!table.constraints.back().has_column(column.name) || !column.not_null_sql.empty()) continue;
    check_no_nulls(context, table.name, column.name);
    column.not_null_sql = "NOT NULL";
  }
  // An index changes no row, as making the key the rowid would.
  if (table.has_rowid && table.constraints.back().columns.size() == 1 &&
      find_by_name(table.columns, table.constraints.back().columns[0]) != nullptr)
    release_rowid_alias(table);
}

}  // namespace

size_t count_unique_keys(TransactionContext& context, const std::string& table,
                         std::span<const std::string> columns) {
  size_t key_count = std::ranges::count_if(
      load_stored_table(context, table).constraints,
      [&](const StoredConstraint& key) { return key.is_key() && have_same_columns(key.columns, columns); });
  for (const SchemaObject& object : context.schema.list_table_objects(table)) {
    if (const auto key = find_unique_columns(object); key && have_same_columns(*key, columns)) ++key_count;
  }
  return key_count;
}

StoredConstraint translate_constraint(TransactionContext& context, const StoredTable& table,
                                      std::string_view text) {
  const std::string sql =
      translate_generated_definition(context,
                                     fmt::format("ALTER TABLE {} ADD {}", quote_identifier(table.name), text))
          .text;
  TokenCursor cursor(sql);
  while (!cursor.accept_token("ADD")) cursor.read_token();
  const StoredTable element =
      parse_table_element(std::string_view(sql).substr(cursor.get_offset(cursor.peek_token())));
  // SQLite's grammar allows a name without a constraint, and several constraints without a comma.
  if (element.constraints.size() != 1)
    throw SqlException(sqlstate::kSyntaxError,
                       "ADD needs exactly one CHECK, UNIQUE, PRIMARY KEY or FOREIGN KEY constraint");
  StoredConstraint constraint = element.constraints.front();
  for (const StoredColumn& column : table.columns) {
    if (reads_column(constraint.condition_sql, column.name)) constraint.columns.push_back(column.name);
    std::ranges::replace_if(
        constraint.columns, [&](const std::string& name) { return equals_ignoring_case(name, column.name); },
        column.name);
  }
  return constraint;
}

void check_keys_differ(const StoredTable& table) {
  for (const StoredConstraint& key : table.constraints) {
    const auto shares_index = [&](const StoredConstraint& other) {
      return &other != &key && other.is_key() &&
             std::ranges::equal(key.columns, other.columns, equals_ignoring_case);
    };
    if (key.is_key() && (key.is_deferrable || key.has_equal_nulls) &&
        std::ranges::any_of(table.constraints, shares_index))
      throw SqlException(
          sqlstate::kFeatureNotSupported,
          "a second key on the columns of a key with DEFERRABLE or NULLS NOT DISTINCT is not supported");
  }
}

void add_constraint(TransactionContext& context, const std::string& table_name, std::string_view text,
                    bool is_valid) {
  StoredTable table = load_stored_table(context, table_name);
  name_added_constraint(context, table, translate_constraint(context, table, text));
  const StoredConstraint constraint = table.constraints.back();
  if (constraint.is_key() && !is_valid)
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "a primary key or a unique constraint cannot be marked NOT VALID");
  if (constraint.kind == ConstraintKind::kPrimaryKey) prepare_primary_key(context, table);
  check_keys_differ(table);
  check_table_compiles(context, table, constraint);
  const std::vector<ForeignKey> earlier_keys = context.schema.get_traits(table.name).foreign_keys;
  const bool is_known_unique = write_stored_table(context, table);
  if (constraint.kind == ConstraintKind::kForeignKey) check_foreign_keys(context, table.name, earlier_keys);
  if (is_valid && !is_known_unique) validate_constraint(context, table.name, constraint);

  CatalogEntry entry =
      get_constraint_entry(context, context.schema.get_store().synchronize_relation(table.name), constraint);
  if (!is_valid) entry.properties[property::kNotValid];
  record_source(context, std::move(entry), parse_table_element(text).constraints.at(0).condition_sql);
}

void validate_constraint(TransactionContext& context, const std::string& table,
                         const StoredConstraint& constraint) {
  if (constraint.is_key()) {
    if (constraint.is_deferrable) check_no_duplicates(context, table, constraint);
    return;
  }
  const bool is_check = constraint.kind == ConstraintKind::kCheck;
  Error error{.sqlstate = is_check ? sqlstate::kCheckViolation : sqlstate::kForeignKeyViolation,
              .message = fmt::format("{} constraint {} of relation {} is violated by some row",
                                     is_check ? "check" : "foreign key", quote_for_message(constraint.name),
                                     quote_for_message(table))};
  error.table = split_stored_name(context.schema, table).name;
  error.constraint = constraint.name;
  if (is_hidden_check(constraint.name)) error = make_domain_violation(constraint.name);
  validate_rows(context, make_constraint_rule(context.schema, table, constraint), error);
}

StoredConstraint* find_constraint(StoredTable& table, const std::string& name) {
  const auto exact = std::ranges::find(table.constraints, name, &StoredConstraint::name);
  return exact != table.constraints.end() ? &*exact : find_by_name(table.constraints, name);
}

StoredConstraint& get_constraint(StoredTable& table, const std::string& name) {
  if (StoredConstraint* constraint = find_constraint(table, name)) return *constraint;
  throw SqlException(sqlstate::kUndefinedObject,
                     fmt::format("constraint {} of relation {} does not exist", quote_for_message(name),
                                 quote_for_message(table.name)));
}

CatalogEntry get_constraint_entry(TransactionContext& context, const CatalogEntry& table,
                                  const StoredConstraint& constraint) {
  CatalogStore& store = context.schema.get_store();
  if (!constraint.is_key())
    return store.find_child(table.oid, ObjectKind::kConstraint, constraint.name).value();
  return store
      .find_child(table.oid, ObjectKind::kKey,
                  split_stored_name(context.schema, table.name).get_sibling_name(constraint.name))
      .value();
}

void drop_constraint(TransactionContext& context, const std::string& table_name, const std::string& name,
                     bool cascades) {
  pin_constraint_names(context, table_name);
  StoredTable table = load_stored_table(context, table_name);
  const StoredConstraint constraint = get_constraint(table, name);
  const bool is_primary = constraint.kind == ConstraintKind::kPrimaryKey;
  const std::string change =
      fmt::format(R"(drop constraint "{}" of table "{}")", constraint.name, table.name);
  if (constraint.is_key()) {
    release_unique_key(context, table.name, constraint.columns, is_primary, change, cascades);
    table = load_stored_table(context, table_name);
  }
  const auto remove_constraint = [&] {
    table.constraints.erase(table.constraints.begin() +
                            (&get_constraint(table, name) - table.constraints.data()));
    write_stored_table(context, table);
    context.schema.get_store().synchronize_relation(table.name);
  };
  if (!is_primary) return remove_constraint();
  table.has_rowid = true;
  release_rowid_alias(table);
  for (const std::string& column : constraint.columns)
    find_by_name(table.columns, column)->not_null_sql = "NOT NULL";
  release_grouped_views(context, table.name, change, cascades, remove_constraint);
}

std::vector<KeyReference> list_key_references(TransactionContext& context, const std::string& table) {
  std::vector<std::string> children = context.schema.list_referring_tables(table);
  children.push_back(table);
  const StoredTable parent = load_stored_table(context, table);
  std::vector<KeyReference> references;
  for (const std::string& child : children) {
    for (StoredConstraint& key : load_stored_table(context, child).constraints) {
      if (!equals_ignoring_case(key.referenced_table, table)) continue;
      if (key.referenced_columns.empty() && parent.find_primary_key() != nullptr)
        key.referenced_columns = parent.find_primary_key()->columns;
      references.push_back({child, std::move(key)});
    }
  }
  return references;
}

void release_unique_key(TransactionContext& context, const std::string& table,
                        std::span<const std::string> columns, bool is_primary, std::string_view change,
                        bool cascades) {
  const bool has_other_key = count_unique_keys(context, table, columns) > 1;
  for (const auto& [child, key] : list_key_references(context, table)) {
    if (!have_same_columns(key.referenced_columns, columns)) continue;
    // A key without a column list needs the primary key itself.
    const bool has_column_list = !parse_table_element(key.sql).constraints.at(0).referenced_columns.empty();
    if (has_column_list ? has_other_key : !is_primary) continue;
    if (!cascades) throw_dependent_error(change, "table", child);
    drop_constraint(context, child, key.name, /*cascades=*/false);
  }
}

}  // namespace quorate::sql
