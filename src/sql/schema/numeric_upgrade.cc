#include "sql/schema/numeric_upgrade.h"

#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/rewriter.h"
#include "dialect/syntax/table_names.h"
#include "sql/schema/column_upgrade.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_expressions.h"

namespace quorate::sql {
namespace {

// The collation of an index that names one would no longer be the column's.
bool has_only_plain_keys(TransactionContext& context, const SchemaObject& index) {
  return !has_token(index.sql,
                    [](const Token& token, const Token&) { return token.is_any({"WHERE", "COLLATE"}); }) &&
         context.connection.run_query("SELECT 1 FROM pragma_index_info(?1) WHERE name IS NULL", {index.name})
             .empty();
}

bool is_literal_default(std::string_view text) {
  return !has_token(
      text, [](const Token& token, const Token&) { return token.is_identifier() && !token.is("NULL"); });
}

// Rows that are older than their column read its default, which must therefore stay a literal.
std::string convert_default(TransactionContext& context, std::string_view text) {
  const std::string call = fmt::format("quorate_numeric({}, 0)", text);
  if (!is_literal_default(text)) return fmt::format("({})", call);
  return fmt::format("({})",
                     get_text(context.connection.run_query(fmt::format("SELECT quote({})", call))[0][0]));
}

std::string convert_definition(TransactionContext& context, const std::string& sql,
                               std::span<const std::string> columns) {
  TokenCursor cursor(sql);
  Rewriter rewriter(cursor);
  while (!cursor.peek_token().is("(")) cursor.read_token();
  while (cursor.accept_any({"(", ","})) {
    const bool is_converted = std::ranges::count(columns, unquote_token(cursor.read_token())) != 0 &&
                              cursor.accept_any({"NUMERIC", "DECIMAL"});
    if (is_converted) rewriter.replace_token(cursor.get_index() - 1, "NUMERIC TEXT COLLATE quorate_numeric");
    while (!cursor.peek_token().is_any({",", ")"})) {
      const uint32_t begin = cursor.get_index();
      if (!cursor.peek_token().is("(")) {
        cursor.read_token();
        continue;
      }
      cursor.skip_parentheses();
      const TokenRange range = cursor.get_range_from(begin);
      if (is_converted && cursor.get_token(begin - 1).is("DEFAULT"))
        rewriter.replace_range(range, convert_default(context, cursor.get_text(range)));
    }
  }
  return rewriter.render_range({0, cursor.get_token_count()});
}

// Throws unless `column` and its indexes compare exact values.
void check_exact_declaration(TransactionContext& context, const std::string& table,
                             const std::string& column) {
  constexpr std::string_view kQuery = R"(
      SELECT 1 FROM pragma_index_list(?1) list, pragma_index_xinfo(list.name) part
      WHERE part.name = ?2 AND part.key AND part.coll <> 'quorate_numeric')";
  const char* collation = "";
  sqlite3_table_column_metadata(context.connection.get_handle(), "main", table.c_str(), column.c_str(),
                                nullptr, &collation, nullptr, nullptr, nullptr);
  if (collation == nullptr || collation != std::string_view("quorate_numeric") ||
      !find_by_name(context.schema.find_table(table)->columns, column)->type.is_exact ||
      !context.connection.run_query(kQuery, {table, column}).empty()) {
    throw SqlException(sqlstate::kFeatureNotSupported,
                       fmt::format("column {} has a collation or a quoted type", quote_identifier(column)));
  }
}

// Such a parent may compare the text of `column`, in which the scale matters.
bool has_inexact_parent(TransactionContext& context, const std::string& table, const std::string& column) {
  return std::ranges::any_of(context.schema.get_traits(table).foreign_keys, [&](const ForeignKey& key) {
    const size_t index = std::ranges::find(key.columns, column) - key.columns.begin();
    const Table* parent = context.schema.find_table(key.parent);
    if (parent == nullptr || index >= std::min(key.columns.size(), key.parent_columns.size())) return false;
    const TableColumn* parent_column = find_by_name(parent->columns, key.parent_columns[index]);
    return parent_column != nullptr && !parent_column->type.is_exact;
  });
}

}  // namespace

std::vector<std::string> list_inexact_columns(TransactionContext& context, const std::string& table) {
  std::vector<std::string> names;
  for (const TableColumn& column : context.schema.find_table(table)->columns) {
    if (column.type == DeclaredType{Type::kNumeric} && !column.type.is_exact) names.push_back(column.name);
  }
  return names;
}

std::optional<std::string> find_form_dependent(TransactionContext& context, const std::string& table,
                                               const std::string& column, bool has_sources) {
  if (is_in_foreign_key(context, table, column)) return "a foreign key";
  // Only a WITHOUT ROWID table has an index_info.
  if (find_by_name(context.schema.find_table(table)->columns, column)->is_key &&
      !run_pragma(context.connection, "index_info", table).empty())
    return "the key of a WITHOUT ROWID table";
  const std::string sql = load_table_object(context, table).sql;
  for (const TableExpression& expression : list_table_expressions(sql)) {
    const bool reads_column =
        has_name(std::string_view(sql).substr(expression.offset, expression.size), column);
    if (expression.keyword == "AS" && (reads_column || expression.column == column))
      return "a generated column";
    if (expression.keyword == "CHECK" && reads_column && !has_sources) return "a CHECK";
  }
  for (const SchemaObject& object : context.schema.list_objects()) {
    const bool is_dependent = object.type == "index"
                                  ? object.table_name == table && has_name(object.sql, column) &&
                                        !has_only_plain_keys(context, object)
                                  : object.type != "table" && !has_sources && has_name(object.sql, table);
    if (is_dependent) return fmt::format("{} {}", object.type, quote_identifier(object.name));
  }
  return std::nullopt;
}

std::string convert_to_exact_columns(TransactionContext& context, const std::string& table,
                                     std::span<const std::string> columns) {
  std::vector<std::string> assignments;
  std::vector<std::string> conditions;
  for (const std::string& column : columns) {
    assignments.push_back(fmt::format("{0} = quorate_numeric({0}, 0)", quote_identifier(column)));
    conditions.push_back(fmt::format("{0} <> quorate_numeric({0}, 0) + 0", quote_identifier(column)));
  }
  const std::string name = quote_identifier(table);
  if (!context.connection
           .run_query(fmt::format("SELECT 1 FROM {} NOT INDEXED WHERE {} LIMIT 1", name,
                                  fmt::join(conditions, " OR ")))
           .empty())
    throw SqlException(sqlstate::kNumericValueOutOfRange, "a stored value has more than 15 digits");
  // A row that is older than its column would read the new default, and miss its index entry.
  for (const std::string& column : columns) {
    const std::string value =
        find_by_name(context.schema.find_table(table)->columns, column)->default_expression;
    if (value.empty()) continue;
    context.connection.run_query(
        fmt::format("UPDATE OR ABORT {0} NOT INDEXED SET {1} = {1} WHERE {1} = ({2})", name,
                    quote_identifier(column), is_literal_default(value) ? value : quote_identifier(column)));
  }
  const SchemaObject object = load_table_object(context, table);
  store_definition(context, object, convert_definition(context, object.sql, columns));
  for (const std::string& column : columns) check_exact_declaration(context, table, column);
  // Numbers sort before text under any collation, so the indexes stay in order meanwhile.
  context.connection.run_query(
      fmt::format("UPDATE OR ABORT {} NOT INDEXED SET {}", name, fmt::join(assignments, ", ")));
  return fmt::format("the columns {} of table {} now keep every digit",
                     quote_identifiers({columns.begin(), columns.end()}), name);
}

std::vector<std::string> restore_declared_scales(TransactionContext& context, const std::string& table) {
  std::vector<std::string> warnings;
  for (const TableColumn& column : std::vector(context.schema.find_table(table)->columns)) {
    if (!column.type.is_exact || column.type.length < 0 || column.is_generated ||
        has_inexact_parent(context, table, column.name))
      continue;
    context.connection.run_query(
        fmt::format("UPDATE OR ABORT {0} NOT INDEXED SET {1} = quorate_numeric({1}, {2}) WHERE {1} COLLATE "
                    "BINARY <> quorate_numeric({1}, {2})",
                    quote_identifier(table), quote_identifier(column.name), column.type.scale));
    if (const int64_t row_count = sqlite3_changes64(context.connection.get_handle()))
      warnings.push_back(describe_change(table, column.name, row_count, "now has its declared scale"));
  }
  return warnings;
}

}  // namespace quorate::sql
