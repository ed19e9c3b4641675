// SQLite names the index of a constraint by its position in the table's text, and can neither create nor drop
// one separately. So while the text changes, each is an ordinary index with a temporary name.
#include "sql/schema/constraint_change.h"

#include <fmt/format.h>

#include <map>

#include "dialect/syntax/token_cursor.h"
#include "sql/long_changes/garbage.h"
#include "sql/schema/index_fill.h"
#include "sql/schema/stored_definition.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

// By the index's columns, as CREATE INDEX lists them. Constraints with the same columns share an index.
using IndexNames = std::map<std::string, std::string>;

// Leaves out the primary key of a WITHOUT ROWID table, whose index is the table.
IndexNames list_constraint_indexes(Connection& connection, const std::string& table) {
  const bool has_rowid = run_pragma(connection, "index_info", table).empty();
  IndexNames names;
  for (const Row& index : connection.run_query(
           "SELECT name FROM pragma_index_list(?1) WHERE origin = 'u' OR origin = 'pk' AND ?2",
           {table, int64_t{has_rowid}})) {
    std::vector<std::string> columns;
    for (const Row& row : connection.run_query(
             R"(SELECT name, coll, iif("desc", ' DESC', '') FROM pragma_index_xinfo(?1) WHERE key)", index)) {
      columns.push_back(fmt::format("{} COLLATE {}{}", quote_identifier(get_text(row[0])),
                                    quote_identifier(get_text(row[1])), get_text(row[2])));
    }
    names.emplace(fmt::to_string(fmt::join(columns, ", ")), get_text(index[0]));
  }
  return names;
}

}  // namespace

void rename_index(Connection& connection, const std::string& old_name, const std::string& new_name,
                  const Value& sql) {
  connection.run_query("UPDATE sqlite_schema SET name = ?2, sql = ?3 WHERE type = 'index' AND name = ?1",
                       {old_name, new_name, sql});
  if (!run_pragma(connection, "table_info", "sqlite_stat1").empty())
    connection.run_query("UPDATE sqlite_stat1 SET idx = ?2 WHERE idx = ?1", {old_name, new_name});
}

bool replace_constraints(TransactionContext& context, const std::string& table, const std::string& sql) {
  Connection& connection = context.connection;
  context.has_change_count = false;  // The updates of sqlite_schema replace SQLite's count.
  IndexNames temporary_names;
  const auto define_temporary_index = [&](const std::string& columns) {
    const std::string name = fmt::format("{}index_{}", kInternalPrefix, temporary_names.size());
    temporary_names.emplace(columns, name);
    return fmt::format("CREATE INDEX {} ON {} ({})", name, quote_identifier(table), columns);
  };
  edit_schema(context, [&] {
    for (const auto& [columns, name] : list_constraint_indexes(connection, table)) {
      const std::string index_sql = define_temporary_index(columns);
      rename_index(connection, name, temporary_names.at(columns), index_sql);
    }
    connection.run_query("UPDATE sqlite_schema SET sql = ?2 WHERE type = 'table' AND name = ?1",
                         {table, sql});
  });

  const IndexNames new_names = list_constraint_indexes(connection, table);
  std::vector<std::string> empty_index_names;
  for (const auto& [columns, name] : new_names) {
    if (temporary_names.contains(columns)) continue;
    // In a WITHOUT ROWID table, an ordinary index can have another order than that of a constraint.
    run_without_index_fill(connection, [&] { connection.run_query(define_temporary_index(columns)); });
    empty_index_names.push_back(name);
  }
  for (const auto& [columns, name] : temporary_names) {
    if (new_names.contains(columns)) continue;
    detach_large_trees(context, name);
    connection.run_query("DROP INDEX " + name);
  }
  edit_schema(context, [&] {
    for (const auto& [columns, name] : new_names)
      rename_index(connection, temporary_names.at(columns), name, Value());
  });
  bool are_all_unique = !empty_index_names.empty();
  for (const std::string& name : empty_index_names) are_all_unique &= fill_index(context, name);
  return are_all_unique;
}

void append_constraints(TransactionContext& context, const std::string& table, std::string_view constraints) {
  std::string sql = load_table_object(context, table).sql;
  TokenCursor cursor(sql);
  while (!cursor.peek_token().is("(")) cursor.read_token();
  cursor.skip_parentheses();
  sql.insert(cursor.get_offset(cursor.get_token(cursor.get_index() - 1)), constraints);
  replace_constraints(context, table, sql);
}

}  // namespace quorate::sql
