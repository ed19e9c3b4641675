#include "sql/schema/index_fill.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/table_names.h"
#include "sql/long_changes/change_claims.h"
#include "sql/long_changes/index_build.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_storage.h"
#include "sqlite/authorizer.h"

// See patches/sqlite/write-during-index-build.patch.
extern "C" void sqlite3_skip_index_fill(sqlite3* handle, int is_skipped);

namespace quorate::sql {
namespace {

using enum ObjectKind;

// The column, direction and collation of each field, and whether it is in the key.
std::vector<Row> describe_fields(Connection& connection, const std::string& index) {
  return connection.run_query(R"(SELECT name, "desc", upper(coll), key FROM pragma_index_xinfo(?1))",
                              {index});
}

// The constraint of which `index` is the automatic index.
std::optional<StoredConstraint> find_index_constraint(TransactionContext& context, const std::string& table,
                                                      const std::string& index) {
  std::vector<std::string> columns;
  for (const Row& row : run_pragma(context.connection, "index_info", index))
    columns.push_back(get_text(row[2]));
  for (StoredConstraint& key : load_stored_table(context, table).constraints) {
    if (key.is_key() && std::ranges::equal(key.columns, columns, equals_ignoring_case)) return std::move(key);
  }
  return std::nullopt;
}

// Returns nullopt if no CREATE INDEX gives an index with the same entries.
std::optional<ChangeRequest> make_constraint_request(TransactionContext& context, const std::string& table,
                                                     const std::string& index) {
  const std::optional<StoredConstraint> key = find_index_constraint(context, table, index);
  if (!key) return std::nullopt;
  // The index of a constraint has the fields of a descending primary key in ascending order.
  if (std::ranges::any_of(describe_fields(context.connection, table),
                          [](const Row& field) { return field[1] != Value(int64_t{0}); }))
    return std::nullopt;
  std::vector<std::string> fields;
  for (const Row& field : describe_fields(context.connection, index)) {
    if (field[3] == Value(int64_t{0})) break;
    const bool is_descending = field[1] != Value(int64_t{0});
    fields.push_back(fmt::format("{} COLLATE {}{}", quote_identifier(get_text(field[0])),
                                 quote_identifier(get_text(field[2])), is_descending ? " DESC" : ""));
    // See patches/sqlite/unique-key-options.patch.
    if (fields.size() == 1 && key->has_equal_nulls)
      fields[0] += is_descending ? " NULLS LAST" : " NULLS FIRST";
  }
  return make_index_request(table, split_stored_name(context.schema, table).get_sibling_name(key->name),
                            /*is_unique=*/true, fmt::format("({})", fmt::join(fields, ", ")));
}

// The indexes for whose row of sqlite_schema `condition` holds. It leaves out the hidden ones, and the
// primary key of a WITHOUT ROWID table, which is the table.
std::vector<std::string> list_indexes(TransactionContext& context, std::string_view condition,
                                      const Row& parameters) {
  std::vector<std::string> names;
  for (const Row& row : context.connection.run_query(
           fmt::format(
               "SELECT name FROM sqlite_schema AS object WHERE type = 'index' AND name IN (SELECT name FROM "
               "pragma_index_list(object.tbl_name)) AND {}",
               condition),
           parameters)) {
    names.push_back(get_text(row[0]));
  }
  return names;
}

std::vector<std::string> list_relation_indexes(TransactionContext& context, const CatalogEntry& relation) {
  if (relation.kind != kKey)
    return list_indexes(context, "?1 COLLATE NOCASE IN (name, tbl_name)", {relation.name});
  const std::vector<CatalogEntry> tables = context.schema.get_store().list_children(0, kTable);
  const std::string& table = std::ranges::find(tables, relation.parent_oid, &CatalogEntry::oid)->name;
  std::vector<std::string> names =
      list_indexes(context, "tbl_name = ?1 COLLATE NOCASE AND sql IS NULL", {table});
  std::erase_if(names, [&](const std::string& name) {
    const std::optional<StoredConstraint> key = find_index_constraint(context, table, name);
    return !key || key->name != split_stored_name(context.schema, relation.name).name;
  });
  return names;
}

std::vector<std::string> list_schema_indexes(TransactionContext& context, const std::string& schema) {
  if (schema != kPublicSchema) get_named_entry(context, kSchema, schema);
  std::vector<std::string> names;
  for (const CatalogEntry& table : context.schema.get_store().list_children(0, kTable)) {
    if (is_schema_member(context, table, schema))
      std::ranges::move(list_relation_indexes(context, table), std::back_inserter(names));
  }
  return names;
}

// `cursor` is behind the options of REINDEX.
std::vector<std::string> list_reindexed_indexes(TransactionContext& context, TokenCursor& cursor) {
  if (cursor.is_at_end()) return list_indexes(context, "1", {});
  const Token keyword = cursor.peek_token();
  if (cursor.accept_any({"INDEX", "TABLE", "SCHEMA", "DATABASE", "SYSTEM"})) {
    cursor.accept_token("CONCURRENTLY");
    if (keyword.is("SCHEMA")) return list_schema_indexes(context, cursor.read_name());
    if (keyword.is_any({"DATABASE", "SYSTEM"})) {
      if (!cursor.is_at_end()) cursor.read_name();
      return keyword.is("SYSTEM") ? std::vector<std::string>() : list_indexes(context, "1", {});
    }
    const std::string name = read_qualified_name(cursor).get_stored_name();
    return list_relation_indexes(context, keyword.is("TABLE")
                                              ? get_relation_entry(context, name, {kTable})
                                              : get_relation_entry(context, name, {kIndex, kKey}));
  }
  const std::string name = read_qualified_name(cursor).get_stored_name();
  if (const auto relation = context.schema.find_catalog_entry({kTable, kIndex, kKey}, name))
    return list_relation_indexes(context, *relation);
  // SQLite refuses the name unless it is that of a collation or of an automatic index, or "expressions".
  context.connection.prepare_statement("REINDEX " + quote_identifier(name));
  return list_indexes(
      context,
      "(name = ?1 COLLATE NOCASE OR EXISTS (SELECT 1 FROM pragma_index_xinfo(object.name) WHERE "
      "coll = ?1 COLLATE NOCASE OR cid = -2 AND lower(?1) = 'expressions'))",
      {name});
}

}  // namespace

void run_without_index_fill(Connection& connection, absl::FunctionRef<void()> action) {
  sqlite3_skip_index_fill(connection.get_handle(), 1);
  const absl::Cleanup restore = [&] { sqlite3_skip_index_fill(connection.get_handle(), 0); };
  action();
}

void fill_index(TransactionContext& context, const std::string& name) {
  Connection& connection = context.connection;
  const Row row =
      connection
          .run_query("SELECT tbl_name, sql FROM sqlite_schema WHERE type = 'index' AND name = ?1", {name})
          .at(0);
  const std::string table = get_text(row[0]);
  const std::string sql = get_text(row[1]);
  std::optional<ChangeRequest> request;
  if (!table.starts_with(kInternalPrefix)) {
    request = sql.empty()
                  ? make_constraint_request(context, table, name)
                  : make_index_request(table, name, sql.starts_with("CREATE UNIQUE"), get_index_body(sql));
  }
  if (const std::optional<SteppedChange> change = request ? claim_change(context, *request) : std::nullopt) {
    const bool has_entries = try_exchange_entries(context, name, get_built_index_name(*change));
    get_index_build_handler().undo_change(context, *change);
    if (has_entries) return;
  }
  connection.run_query("REINDEX main." + quote_identifier(name));
}

bool try_exchange_entries(TransactionContext& context, const std::string& left, const std::string& right) {
  Connection& connection = context.connection;
  if (describe_fields(connection, left) != describe_fields(connection, right)) return false;
  const int64_t left_root = connection.find_root_page(left);
  const int64_t right_root = connection.find_root_page(right);
  edit_schema(context, [&] {
    connection.run_query(
        "UPDATE sqlite_schema SET rootpage = iif(name = ?1, ?4, ?3) WHERE type = 'index' AND name IN (?1, "
        "?2)",
        {left, right, left_root, right_root});
  });
  return true;
}

void run_reindex(TransactionContext& context, TokenCursor& cursor) {
  cursor.expect_token("REINDEX");
  if (cursor.peek_token().is("(")) cursor.skip_parentheses();
  const std::vector<std::string> names = list_reindexed_indexes(context, cursor);
  cursor.expect_end();
  for (const std::string& name : names) fill_index(context, name);
}

}  // namespace quorate::sql
