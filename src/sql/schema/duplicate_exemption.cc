#include "sql/schema/duplicate_exemption.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/syntax/rewriter.h"
#include "sql/schema/constraint_names.h"
#include "sql/schema/stored_definition.h"

namespace quorate::sql {
namespace {

// Ends the name of the index that serves queries in place of a unique one with exempt rows.
constexpr const char* kLookupSuffix = "_lookup";
// Starts the list of exempt rows. See patches/sqlite/upsert-ignores-exemption.patch.
constexpr std::string_view kExemptionMarker = "'quorate_exempt'";

// Release 2843095 exempted rows without the marker.
std::string add_exemption_marker(TransactionContext& context, const SchemaObject& index) {
  if (index.sql.find(kExemptionMarker) != std::string::npos ||
      context.connection
          .run_query("SELECT 1 FROM sqlite_schema WHERE name = ?1", {index.name + kLookupSuffix})
          .empty())
    return index.sql;
  const TokenCursor cursor(index.sql);
  uint32_t begin = cursor.get_token_count() - 1;
  while (cursor.get_token(begin - 1).kind == TokenKind::kString || cursor.get_token(begin - 1).is(","))
    --begin;
  constexpr uint32_t kPrefixTokenCount = 7;  // Of "quote(column) NOT IN (".
  if (!cursor.get_token(begin - kPrefixTokenCount).is("quote") ||
      cursor.get_text({begin - 3, begin}) != "NOT IN (")
    return index.sql;
  return std::string(index.sql).insert(cursor.get_offset(cursor.get_token(begin)),
                                       fmt::format("{}, ", kExemptionMarker));
}

// Returns nullopt if no keys are equal.
std::optional<std::string> exempt_duplicate_rows(TransactionContext& context, const std::string& table,
                                                 std::string_view index_sql) {
  TokenCursor cursor(index_sql);
  while (!cursor.accept_token("(")) cursor.read_token();
  std::vector<std::string_view> keys;
  do {
    const uint32_t begin = cursor.get_index();
    while (!cursor.peek_token().is_any({",", ")", "ASC", "DESC"})) {
      if (cursor.peek_token().is("(")) {
        cursor.skip_parentheses();
      } else {
        cursor.read_token();
      }
    }
    keys.push_back(cursor.get_text(cursor.get_range_from(begin)));
    cursor.accept_any({"ASC", "DESC"});
  } while (cursor.read_token().is(","));
  const std::string_view head = cursor.get_text(cursor.get_range_from(0));
  const std::string_view predicate =
      cursor.accept_token("WHERE") ? cursor.get_text({cursor.get_index(), cursor.get_token_count()}) : "1";

  std::vector<std::string> key_columns;
  std::ranges::transform(context.schema.get_traits(table).key_columns, std::back_inserter(key_columns),
                         quote_identifier);
  const std::string row_key = fmt::format("quote({})", fmt::join(key_columns, ") || ',' || quote("));
  const std::vector<Row> duplicates = context.connection.run_query(
      fmt::format("SELECT group_concat(quote(row_key), ', ') FROM (SELECT {} AS row_key, row_number() OVER "
                  "(PARTITION BY {} "
                  "ORDER BY {}) AS number FROM {} NOT INDEXED WHERE ({}) AND ({}) NOT NULL) WHERE number > 1",
                  row_key, fmt::join(keys, ", "), fmt::join(key_columns, ", "), quote_identifier(table),
                  predicate, fmt::join(keys, ") NOT NULL AND (")));
  if (duplicates[0][0] == Value()) return std::nullopt;
  return fmt::format("{} WHERE ({}) AND {} NOT IN ({}, {})", head, predicate, row_key, kExemptionMarker,
                     get_text(duplicates[0][0]));
}

std::string remove_unique_constraints(const std::string& table_sql) {
  TokenCursor cursor(table_sql);
  Rewriter rewriter(cursor);
  while (!cursor.accept_token("(")) cursor.read_token();
  while (!cursor.peek_token().is(")")) {
    uint32_t begin = cursor.get_index();
    if (cursor.accept_token("CONSTRAINT")) cursor.read_token();
    const bool is_unique = cursor.accept_token("UNIQUE");
    if (cursor.peek_token().is("(")) {
      cursor.skip_parentheses();
    } else if (cursor.get_index() == begin) {
      cursor.read_token();
    }
    if (!is_unique) continue;
    if (cursor.peek_token().is("ON"))
      throw SqlException(sqlstate::kUniqueViolation, "keys become equal, and a constraint has ON CONFLICT");
    if (cursor.get_token(begin - 1).is(",") && cursor.peek_token().is_any({",", ")"})) --begin;
    rewriter.erase_range(cursor.get_range_from(begin));
  }
  return rewriter.render_range({0, cursor.get_token_count()});
}

// Returns the named equivalent of the index `automatic_name` of a UNIQUE constraint.
SchemaObject describe_constraint_index(TransactionContext& context, const std::string& table,
                                       const std::string& automatic_name) {
  std::vector<std::string> columns;
  std::vector<std::string> keys;
  for (const Row& row : context.connection.run_query(
           R"(SELECT name, coll, iif("desc", ' DESC', '') FROM pragma_index_xinfo(?1) WHERE key)",
           {automatic_name})) {
    columns.push_back(get_text(row[0]));
    keys.push_back(
        fmt::format("{} COLLATE {}{}", quote_identifier(columns.back()), get_text(row[1]), get_text(row[2])));
  }
  Error violation{.sqlstate = sqlstate::kUniqueViolation};
  violation.table = table;
  violation.column = fmt::to_string(fmt::join(columns, ", "));
  add_constraint_names(context.schema, {}, violation);
  return {"index", violation.constraint, table,
          fmt::format("CREATE UNIQUE INDEX {} ON {} ({})", quote_identifier(violation.constraint),
                      quote_identifier(table), fmt::join(keys, ", "))};
}

}  // namespace

std::optional<std::string> build_unique_index(TransactionContext& context, const SchemaObject& index) {
  const std::string sql = add_exemption_marker(context, index);
  const std::optional<std::string> exempting_sql = exempt_duplicate_rows(context, index.table_name, sql);
  const std::string name = quote_identifier(index.name);
  store_definition(context, index, exempting_sql.value_or(sql));
  context.connection.run_query("REINDEX main." + name);
  if (!exempting_sql) return std::nullopt;

  const std::string lookup_name = quote_identifier(index.name + kLookupSuffix);
  TokenCursor cursor(index.sql);
  while (!cursor.accept_token("ON")) cursor.read_token();
  context.connection.run_query(fmt::format("CREATE INDEX IF NOT EXISTS {} ON {}", lookup_name,
                                           cursor.get_text({cursor.get_index(), cursor.get_token_count()})));
  return fmt::format(
      "index {} is no longer unique for some rows, whose keys are now equal. It refuses new duplicates. "
      "Correct those rows, create it again, and drop index {}",
      name, lookup_name);
}

void convert_unique_constraints(TransactionContext& context, const std::string& table) {
  Connection& connection = context.connection;
  std::vector<std::pair<std::string, SchemaObject>> indexes;
  for (const Row& row :
       connection.run_query("SELECT name FROM pragma_index_list(?1) WHERE origin = 'u'", {table}))
    indexes.emplace_back(get_text(row[0]), describe_constraint_index(context, table, get_text(row[0])));
  if (indexes.empty()) return;
  const std::string sql = remove_unique_constraints(load_table_object(context, table).sql);
  edit_schema(context, [&] {
    for (const auto& [automatic_name, index] : indexes) {
      connection.run_query("UPDATE sqlite_schema SET name = ?2, sql = ?3 WHERE type = 'index' AND name = ?1",
                           {automatic_name, index.name, index.sql});
    }
    // SQLite finds the index of a constraint by its number, and only the primary key's is left.
    connection.run_query(
        "UPDATE sqlite_schema SET name = 'sqlite_autoindex_' || ?1 || '_1' WHERE type = 'index' AND tbl_name "
        "= ?1 AND sql IS NULL",
        {table});
    connection.run_query("UPDATE sqlite_schema SET sql = ?2 WHERE type = 'table' AND name = ?1",
                         {table, sql});
  });
  // A primary key that had shared the index of a UNIQUE constraint would have none.
  if (!connection
           .run_query(R"(SELECT 1 FROM pragma_index_list(?1) list, pragma_table_list(?1) owner
                               WHERE NOT owner.wr AND list.name NOT IN (SELECT name FROM sqlite_schema))",
                      {table})
           .empty())
    throw SqlException(sqlstate::kUniqueViolation, "keys become equal, and the primary key is also UNIQUE");
}

}  // namespace quorate::sql
