#include "sql/writes/reference_check.h"

#include <fmt/format.h>

#include "sqlite/sqlite_error.h"
#include "sqlite/sqlite_value.h"

namespace quorate::sql {
namespace {

// A query of the rows that lack a parent. It ends in its WHERE clause.
std::string format_orphan_query(
    const std::string& table, const TableTraits& traits,
    const std::function<bool(const ForeignKey&)>& is_checked = &ForeignKey::sets_null) {
  std::string conditions = "0";
  for (const ForeignKey& key : traits.foreign_keys) {
    if (!is_checked(key) || key.parent_columns.size() != key.columns.size()) continue;
    std::vector<std::string> matches;
    conditions += " OR ";
    for (size_t index = 0; index < key.columns.size(); ++index) {
      const std::string column = "child." + quote_identifier(key.columns[index]);
      conditions += column + " NOT NULL AND ";
      matches.push_back(fmt::format("parent.{} = +{}", quote_identifier(key.parent_columns[index]), column));
    }
    conditions += fmt::format("NOT EXISTS (SELECT 1 FROM {} parent WHERE {})", quote_identifier(key.parent),
                              fmt::join(matches, " AND "));
  }
  return fmt::format("SELECT 1 FROM {} child WHERE ({})", quote_identifier(table), conditions);
}

void check_no_row(Connection& connection, const std::string& query, std::span<const Row> parameter_rows) {
  const StatementHandle statement = connection.prepare_statement(query).handle;
  for (const Row& parameters : parameter_rows) {
    bind_values(statement.get(), parameters);
    if (connection.step_statement(statement.get()))
      throw_sqlite_error(SQLITE_CONSTRAINT_FOREIGNKEY, "FOREIGN KEY constraint failed");
    connection.reset_statement(statement.get());
  }
}

}  // namespace

void check_column_references(TransactionContext& context, const std::string& table,
                             const std::string& column) {
  const auto is_on_column = [&](const ForeignKey& key) { return key.columns == std::vector{column}; };
  const TableTraits& traits = context.schema.get_traits(table);
  if (std::ranges::any_of(traits.foreign_keys, is_on_column))
    check_no_row(context.connection, format_orphan_query(table, traits, is_on_column), std::array{Row()});
}

void check_references(TransactionContext& context, const std::string& table, std::span<const Row> keys) {
  const TableTraits& traits = context.schema.get_traits(table);
  std::string query = format_orphan_query(table, traits);
  for (const std::string& column : traits.key_columns)
    query += fmt::format(" AND {} = ?", quote_identifier(column));
  try {
    check_no_row(context.connection, query, keys);
  } catch (const SqlException&) {
    if (!traits.has_deferred_key) throw;
    // Unlike its name, a table's rowid in sqlite_schema survives ALTER TABLE RENAME TO.
    const int64_t rowid = std::get<int64_t>(context.connection.run_query(
        "SELECT rowid FROM sqlite_schema WHERE type = 'table' AND name = ?1 COLLATE NOCASE", {table})[0][0]);
    context.connection.add_commit_check(std::to_string(rowid), [&context, rowid] {
      for (const Row& row : context.connection.run_query(
               "SELECT name FROM sqlite_schema WHERE type = 'table' AND rowid = ?1", {rowid})) {
        const std::string& name = get_text(row[0]);
        check_no_row(context.connection, format_orphan_query(name, context.schema.get_traits(name)),
                     std::array{Row()});
      }
    });
  }
}

}  // namespace quorate::sql
