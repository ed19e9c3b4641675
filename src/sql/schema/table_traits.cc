#include "sql/schema/table_traits.h"

#include "dialect/syntax/table_names.h"
#include "sql/schema/schema_cache.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

// The columns in the result of PRAGMA foreign_key_list.
enum ForeignKeyField { kColumnRank = 1, kParentTable, kChildColumn, kParentColumn, kOnUpdate, kOnDelete };

bool is_action(const Value& clause) {
  return get_text(clause) != "NO ACTION" && get_text(clause) != "RESTRICT";
}

std::vector<std::string> load_key_columns(Connection& connection, const std::string& table) {
  const std::vector<Row> columns = run_pragma(connection, "table_xinfo", table);
  if (run_pragma(connection, "index_info", table).empty()) {
    for (const char* name : {"_rowid_", "rowid", "oid"}) {
      const auto has_name = [&](const Row& row) {
        return equals_ignoring_case(get_text(row[kColumnName]), name);
      };
      if (std::ranges::none_of(columns, has_name)) return {name};
    }
  }
  std::vector<std::string> names;
  for (const Row& row : columns) {
    if (std::get<int64_t>(row[kColumnKeyRank]) != 0) names.push_back(get_text(row[kColumnName]));
  }
  return names;
}

}  // namespace

std::vector<ForeignKey> load_foreign_keys(Connection& connection, const std::string& table) {
  std::vector<ForeignKey> keys;
  for (const Row& row : run_pragma(connection, "foreign_key_list", table)) {
    if (std::get<int64_t>(row[kColumnRank]) == 0) {
      keys.push_back({.parent = get_text(row[kParentTable]),
                      .has_update_action = is_action(row[kOnUpdate]),
                      .has_delete_action = is_action(row[kOnDelete]),
                      .cascades_delete = get_text(row[kOnDelete]) == "CASCADE",
                      .cascades_update = get_text(row[kOnUpdate]) == "CASCADE"});
    }
    keys.back().columns.push_back(get_text(row[kChildColumn]));
    if (row[kParentColumn] != Value()) keys.back().parent_columns.push_back(get_text(row[kParentColumn]));
  }
  for (ForeignKey& key : keys) {
    if (!key.parent_columns.empty()) continue;
    key.refers_to_primary_key = true;
    std::vector<Row> columns = run_pragma(connection, "table_xinfo", key.parent);
    const auto get_rank = [](const Row& row) { return std::get<int64_t>(row[kColumnKeyRank]); };
    std::ranges::sort(columns, {}, get_rank);
    for (const Row& row : columns) {
      if (get_rank(row) != 0) key.parent_columns.push_back(get_text(row[kColumnName]));
    }
  }
  return keys;
}

TableTraits load_table_traits(Connection& connection, const std::string& table) {
  TableTraits traits{.key_columns = load_key_columns(connection, table),
                     .foreign_keys = load_foreign_keys(connection, table)};
  traits.has_self_reference = std::ranges::any_of(
      traits.foreign_keys, [&](const ForeignKey& key) { return equals_ignoring_case(key.parent, table); });
  for (const Row& row : connection.run_query(
           "SELECT type, sql, name FROM sqlite_schema WHERE tbl_name = ?1 COLLATE NOCASE", {table})) {
    if (get_text(row[2]).starts_with(kTrackerPrefix)) continue;
    const std::string sql = get_text(row[1]);
    traits.is_view |= get_text(row[0]) == "view";
    traits.may_replace_rows |= has_replace_clause(sql);
    traits.has_deferred_key |=
        has_token(sql, [](const Token& token, const Token&) { return token.is("DEFERRED"); });
    if (get_text(row[0]) != "trigger") continue;
    traits.has_trigger = true;
    traits.has_delete_trigger |= has_token(
        sql, [](const Token& token, const Token& next) { return token.is("DELETE") && next.is("ON"); });
    traits.may_skip_rows |= has_token(
        sql, [](const Token& token, const Token& next) { return token.is("(") && next.is("IGNORE"); });
  }
  return traits;
}

bool has_replace_clause(std::string_view text) {
  return has_token(
      text, [](const Token& token, const Token& next) { return token.is("REPLACE") && !next.is("("); });
}

}  // namespace quorate::sql
