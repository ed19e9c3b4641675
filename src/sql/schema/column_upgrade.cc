#include "sql/schema/column_upgrade.h"

#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/rewriter.h"
#include "dialect/syntax/table_names.h"
#include "sql/schema/duplicate_exemption.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_expressions.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

int64_t count_rows(TransactionContext& context, const std::string& table, std::string_view condition) {
  return std::get<int64_t>(context.connection.run_query(
      fmt::format("SELECT count(*) FROM {} NOT INDEXED WHERE {}", quote_identifier(table), condition))[0][0]);
}

bool is_virtual_column(TransactionContext& context, const std::string& table, const std::string& column) {
  return !context.connection
              .run_query("SELECT 1 FROM pragma_table_xinfo(?1) WHERE name = ?2 AND hidden = ?3",
                         {table, column, kVirtualColumn})
              .empty();
}

// Returns the child table and the ID of each foreign key from or to `column`.
std::vector<Row> list_foreign_keys(TransactionContext& context, const std::string& table,
                                   const std::string& column) {
  constexpr std::string_view kQuery = R"(
      SELECT child.name, key.id FROM sqlite_schema child, pragma_foreign_key_list(child.name) key
      WHERE child.type = 'table' AND (child.name = ?1 AND key."from" = ?2 COLLATE NOCASE OR
            key."table" = ?1 COLLATE NOCASE AND ifnull(key."to", ?3) = ?2 COLLATE NOCASE))";
  const bool is_key = find_by_name(context.schema.find_table(table)->columns, column)->is_key;
  return context.connection.run_query(kQuery, {table, column, is_key ? Value(column) : Value()});
}

// Throws if a foreign key from or to `column` has a row without a parent.
void check_references(TransactionContext& context, const std::string& table, const std::string& column) {
  for (const Row& key : list_foreign_keys(context, table, column)) {
    if (context.connection
            .run_query("SELECT 1 FROM pragma_foreign_key_check(?1) WHERE fkid = ?2 LIMIT 1", key)
            .empty())
      continue;
    throw SqlException(sqlstate::kForeignKeyViolation,
                       fmt::format("with the new values of column {}, a row of table {} has no parent",
                                   quote_identifier(column), quote_identifier(get_text(key[0]))));
  }
}

std::vector<std::string> list_writable_columns(TransactionContext& context, const std::string& table) {
  std::vector<std::string> names;
  for (const TableColumn& column : context.schema.find_table(table)->columns) {
    if (!column.is_generated) names.push_back(column.name);
  }
  return names;
}

// `condition` selects by a row `list` of pragma_index_list and a row `part` of pragma_index_xinfo. ?1 is
// `table`.
void rebuild_indexes(TransactionContext& context, const std::string& table, std::string_view condition) {
  const std::string query = fmt::format(
      "SELECT DISTINCT list.name FROM pragma_index_list(?1) list, pragma_index_xinfo(list.name) part WHERE "
      "{}",
      condition);
  for (const Row& index : context.connection.run_query(query, {table}))
    context.connection.run_query("REINDEX main." + quote_identifier(get_text(index[0])));
}

// Runs `rebuild`. If keys become equal, runs it again without the unique indexes, and exempts the duplicates.
std::vector<std::string> tolerate_equal_keys(TransactionContext& context, const std::string& table,
                                             absl::FunctionRef<void()> rebuild) {
  constexpr std::string_view kUniquePrefix = "CREATE UNIQUE";
  try {
    context.connection.run_query("SAVEPOINT rebuild");
    rebuild();
    context.connection.run_query("RELEASE rebuild");
    return {};
  } catch (const SqlException& exception) {
    if (exception.get_error().sqlstate != sqlstate::kUniqueViolation) throw;
    context.connection.run_query("ROLLBACK TO rebuild");
  }
  convert_unique_constraints(context, table);
  std::vector<SchemaObject> indexes = context.schema.list_objects();
  std::erase_if(indexes, [&](const SchemaObject& object) {
    return !equals_ignoring_case(object.table_name, table) || !object.sql.starts_with(kUniquePrefix);
  });
  for (const SchemaObject& index : indexes)
    store_definition(context, index, "CREATE" + index.sql.substr(kUniquePrefix.size()));
  rebuild();
  std::vector<std::string> warnings;
  for (const SchemaObject& index : indexes) {
    if (auto warning = build_unique_index(context, index)) warnings.push_back(std::move(*warning));
  }
  // Throws if a foreign key refers to an index that now has a predicate.
  for (const std::string& child : context.schema.list_referring_tables(table))
    context.connection.run_query("SELECT 1 FROM pragma_foreign_key_check(?1) LIMIT 1", {child});
  return warnings;
}

// The rows of a WITHOUT ROWID table are in the order of its key, which `sql` may change.
void store_collations(TransactionContext& context, const SchemaObject& table, const std::string& sql,
                      bool changes_primary_key) {
  Connection& connection = context.connection;
  const std::string name = quote_identifier(table.name);
  const std::string columns = quote_identifiers(list_writable_columns(context, table.name));
  const bool reorders_rows =
      changes_primary_key &&
      !connection.run_query("SELECT 1 FROM pragma_table_list(?1) WHERE wr", {table.name}).empty();
  if (reorders_rows) {
    connection.run_query(
        fmt::format("CREATE TABLE quorate_internal_rows AS SELECT {} FROM {}", columns, name));
    connection.run_query("DELETE FROM " + name);
  }
  store_definition(context, table, sql);
  if (!reorders_rows) return;
  connection.run_query(
      fmt::format("INSERT OR ABORT INTO {} ({}) SELECT * FROM quorate_internal_rows", name, columns));
  connection.run_query("DROP TABLE quorate_internal_rows");
}

// Returns `sql` with the collation of JSONB and without the padding of a CHAR's constant default. Appends the
// columns that get the collation to `collated_columns`.
std::string normalize_definition(const std::string& sql, std::vector<std::string>& collated_columns) {
  TokenCursor cursor(sql);
  Rewriter rewriter(cursor);
  while (!cursor.peek_token().is("(")) cursor.read_token();
  bool is_changed = false;
  while (cursor.accept_any({"(", ","})) {
    const std::string column = unquote_token(cursor.read_token());  // Or a table constraint's keyword.
    const bool is_jsonb = cursor.accept_sequence({"JSONB", "TEXT"});
    const TokenRange type_range{cursor.get_index() - 1, cursor.get_index()};
    const bool is_char = !is_jsonb && parse_declared_type(cursor.peek_token().text).type == Type::kChar &&
                         !cursor.peek_token(1).is("VARYING");
    bool has_collation = false;
    while (!cursor.peek_token().is_any({",", ")"})) {
      const Token& constant = cursor.peek_token(2);
      if (is_char && cursor.peek_token().is("DEFAULT") && constant.kind == TokenKind::kString &&
          cursor.peek_token(3).is(")") && constant.text.ends_with(" '")) {
        const std::string text = unquote_token(constant);
        rewriter.replace_token(cursor.get_index() + 2,
                               quote_literal(text.substr(0, text.find_last_not_of(' ') + 1)));
        is_changed = true;
      }
      if (cursor.peek_token().is("(")) {
        cursor.skip_parentheses();
      } else {
        has_collation |= cursor.read_token().is("COLLATE");
      }
    }
    if (!is_jsonb || has_collation) continue;
    rewriter.wrap_range(type_range, "", " COLLATE quorate_jsonb");
    collated_columns.push_back(column);
    is_changed = true;
  }
  return is_changed ? rewriter.render_range({0, cursor.get_token_count()}) : sql;
}

}  // namespace

std::string describe_change(const std::string& table, const std::string& column, int64_t row_count,
                            std::string_view change) {
  return fmt::format("column {} of table {} {} in {} rows", quote_identifier(column), quote_identifier(table),
                     change, row_count);
}

bool is_in_foreign_key(TransactionContext& context, const std::string& table, const std::string& column) {
  return !list_foreign_keys(context, table, column).empty();
}

bool changes_foreign_key(TransactionContext& context, const std::string& table, const std::string& column,
                         std::string_view old_expression, std::string_view new_expression) {
  return !list_foreign_keys(context, table, column).empty() &&
         count_rows(context, table,
                    fmt::format("{} COLLATE BINARY IS NOT {}", old_expression, new_expression)) > 0;
}

bool changes_stored_values(TransactionContext& context, const std::string& table, const std::string& column,
                           std::string_view old_expression, std::string_view new_expression) {
  return !is_virtual_column(context, table, column) &&
         count_rows(context, table,
                    fmt::format("{0} COLLATE BINARY IS NOT {1} AND {0} COLLATE BINARY IS {2}",
                                quote_identifier(column), new_expression, old_expression)) > 0;
}

std::vector<std::string> refresh_generated_columns(TransactionContext& context, const std::string& table) {
  const std::string sql = load_table_object(context, table).sql;
  std::vector<std::string> warnings;
  std::vector<std::string> checked_columns;
  std::vector<std::string> stale_conditions;
  for (const TableExpression& expression : list_table_expressions(sql)) {
    if (expression.keyword != "AS") continue;
    const bool is_virtual = is_virtual_column(context, table, expression.column);
    const std::string condition =
        fmt::format("{} COLLATE BINARY IS NOT {}", quote_identifier(expression.column),
                    sql.substr(expression.offset, expression.size));
    const int64_t row_count = is_virtual ? 0 : count_rows(context, table, condition);
    if (is_virtual || row_count > 0) checked_columns.push_back(expression.column);
    if (row_count == 0) continue;
    stale_conditions.push_back(condition);
    warnings.push_back(describe_change(table, expression.column, row_count, "has a new generated value"));
  }
  if (checked_columns.empty()) return {};

  std::vector<std::string> assignments = list_writable_columns(context, table);
  for (std::string& column : assignments) column = fmt::format("{0} = {0}", quote_identifier(column));
  const auto recompute_columns = [&] {
    rebuild_indexes(context, table,
                    fmt::format("part.name IN (SELECT name FROM pragma_table_xinfo(?1) WHERE hidden = {})",
                                kVirtualColumn));
    if (stale_conditions.empty()) return;
    context.connection.run_query(fmt::format("UPDATE OR ABORT {} NOT INDEXED SET {} WHERE {}",
                                             quote_identifier(table), fmt::join(assignments, ", "),
                                             fmt::join(stale_conditions, " OR ")));
  };
  std::ranges::move(tolerate_equal_keys(context, table, recompute_columns), std::back_inserter(warnings));
  for (const std::string& column : checked_columns) check_references(context, table, column);
  return warnings;
}

std::vector<std::string> strip_char_values(TransactionContext& context,
                                           const std::set<std::string>& skipped_tables) {
  std::vector<std::string> warnings;
  std::vector<std::pair<std::string, std::string>> changed_columns;
  for (const SchemaObject& table : context.schema.list_objects()) {
    if (table.type != "table" || skipped_tables.contains(table.name)) continue;
    for (const TableColumn& column : std::vector(context.schema.find_table(table.name)->columns)) {
      if (column.type.type != Type::kChar || column.is_generated) continue;
      const std::string name = quote_identifier(column.name);
      const std::string condition = fmt::format("{0} COLLATE BINARY <> rtrim({0}, ' ')", name);
      const int64_t row_count = count_rows(context, table.name, condition);
      if (row_count == 0) continue;
      warnings.push_back(
          describe_change(table.name, column.name, row_count, "no longer stores trailing spaces"));
      changed_columns.emplace_back(table.name, column.name);
      const auto strip_values = [&] {
        context.connection.run_query(
            fmt::format("UPDATE OR ABORT {0} NOT INDEXED SET {1} = rtrim({1}, ' ') WHERE {2}",
                        quote_identifier(table.name), name, condition));
      };
      std::ranges::move(tolerate_equal_keys(context, table.name, strip_values), std::back_inserter(warnings));
    }
  }
  for (const auto& [table, column] : changed_columns) check_references(context, table, column);
  return warnings;
}

std::vector<std::string> normalize_column_definitions(TransactionContext& context, const std::string& table) {
  const SchemaObject object = load_table_object(context, table);
  std::vector<std::string> collated_columns;
  const std::string sql = normalize_definition(object.sql, collated_columns);
  if (sql == object.sql) return {};
  store_collations(context, object, sql, std::ranges::any_of(collated_columns, [&](const std::string& name) {
                     return find_by_name(context.schema.find_table(table)->columns, name)->is_key;
                   }));
  if (collated_columns.empty()) return {};
  // An expression or a predicate may compare such a column.
  return tolerate_equal_keys(context, table, [&] {
    rebuild_indexes(context, table,
                    "part.coll = 'quorate_jsonb' OR list.partial OR part.name IS NULL AND part.key");
  });
}

// Only a WITHOUT ROWID table has an index_info.
std::vector<std::string> guard_ignored_default(TransactionContext& context, const std::string& table) {
  const std::vector<TableColumn> columns = context.schema.find_table(table)->columns;
  const auto key = std::ranges::find_if(columns, [](const TableColumn& column) {
    const auto is_value = [](const Token& token, const Token&) { return !token.is_any({"(", "NULL", ")"}); };
    return !column.rowid_table.empty() && has_token(column.default_expression, is_value);
  });
  if (key == columns.end() || !run_pragma(context.connection, "index_info", table).empty() ||
      has_autoincrement_key(context.schema, table))
    return {};
  // In a BEFORE INSERT trigger, a rowid that is yet to be assigned reads as -1.
  context.connection.run_query(fmt::format(
      "CREATE TRIGGER IF NOT EXISTS {} BEFORE INSERT ON {} WHEN NEW.{} = -1 BEGIN SELECT {}(); END",
      quote_identifier(fmt::format("{}default_{}", kInternalPrefix, table)), quote_identifier(table),
      quote_identifier(key->name), kIgnoredDefaultFunction));
  return {
      fmt::format("column {} of table {} has ignored its DEFAULT, so an INSERT that omits it now fails; "
                  "create the table again",
                  quote_identifier(key->name), quote_identifier(table))};
}

}  // namespace quorate::sql
