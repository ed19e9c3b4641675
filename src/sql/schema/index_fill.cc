#include "sql/schema/index_fill.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/catalog/source_text.h"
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

// The part of CREATE INDEX from the key on that gives the entries of the automatic `index` of `key`.
std::string format_constraint_body(Connection& connection, const std::string& index,
                                   const StoredConstraint& key) {
  std::vector<std::string> fields;
  for (const Row& field : describe_fields(connection, index)) {
    if (field[3] == Value(int64_t{0})) break;
    const bool is_descending = field[1] != Value(int64_t{0});
    fields.push_back(fmt::format("{} COLLATE {}{}", quote_identifier(get_text(field[0])),
                                 quote_identifier(get_text(field[2])), is_descending ? " DESC" : ""));
    // See patches/sqlite/unique-key-options.patch.
    if (fields.size() == 1 && key.has_equal_nulls)
      fields[0] += is_descending ? " NULLS LAST" : " NULLS FIRST";
  }
  return fmt::format("({})", fmt::join(fields, ", "));
}

// A build runs on the committed table, which lacks the columns that the transaction has added. So if such a
// column is a key of `index`, and has one value in all rows, this replaces it in `body` by that value.
std::string replace_added_columns(TransactionContext& context, const std::string& table,
                                  const std::string& index, std::string_view body) {
  const std::set<int64_t> uniform_oids = context.rows.get_uniform_column_oids();
  if (uniform_oids.empty()) return std::string(body);
  const CatalogEntry relation = get_relation_entry(context, table, {kTable});
  std::vector<TextEdit> edits;
  TokenCursor cursor(body);
  for (const Row& field : describe_fields(context.connection, index)) {
    if (!cursor.accept_any({"(", ","})) break;
    const uint32_t begin = skip_terms_until(cursor, {",", ")"}).begin;
    const std::string column = get_text(field[0]);
    if (column.empty() || !cursor.get_token(begin).is_identifier()) continue;
    // A column that this statement adds has no entry yet.
    const std::optional<CatalogEntry> entry =
        context.schema.get_store().find_child(relation.oid, kColumn, column);
    if (!entry || !uniform_oids.contains(entry->oid)) continue;
    // The query must not use `index`, which is still empty.
    const std::string source =
        run_pragma(context.connection, "index_info", table).empty()
            ? "NOT INDEXED"
            : "INDEXED BY " +
                  quote_identifier(get_text(
                      context.connection
                          .run_query("SELECT name FROM pragma_index_list(?1) WHERE origin = 'pk'", {table})
                          .at(0)[0]));
    for (const Row& value : context.connection.run_query(fmt::format("SELECT quote({}) FROM {} {} LIMIT 1",
                                                                     quote_identifier(column),
                                                                     quote_identifier(table), source))) {
      edits.push_back({{begin, begin + 1},
                       fmt::format("ifnull({}, NULL) COLLATE {}", get_text(value[0]),
                                   quote_identifier(get_text(field[2])))});
    }
  }
  return apply_text_edits(cursor, edits);
}

// Returns nullopt if no build in steps gives the entries of `index`.
std::optional<ChangeRequest> make_request(TransactionContext& context, const std::string& index,
                                          bool is_rebuild) {
  Connection& connection = context.connection;
  const Row row =
      connection
          .run_query("SELECT tbl_name, sql FROM sqlite_schema WHERE type = 'index' AND name = ?1", {index})
          .at(0);
  const std::string table = get_text(row[0]);
  const std::string sql = get_text(row[1]);
  if (table.starts_with(kInternalPrefix) || !find_change_options(context.settings)) return std::nullopt;
  if (!sql.empty()) {
    return make_index_request(context, table, index, sql.starts_with("CREATE UNIQUE"),
                              replace_added_columns(context, table, index, get_index_body(sql)));
  }
  const std::optional<StoredConstraint> key = find_index_constraint(context, table, index);
  // The index of a constraint has the fields of a descending primary key in ascending order.
  if (!key || std::ranges::any_of(describe_fields(connection, table),
                                  [](const Row& field) { return field[1] != Value(int64_t{0}); }))
    return std::nullopt;
  // A hidden unique index checks each row at once. The existing index checks such a key later, and suffices.
  const bool is_unique = !is_rebuild || !key->is_deferrable;
  return make_index_request(
      context, table, split_stored_name(context.schema, table).get_sibling_name(key->name), is_unique,
      replace_added_columns(context, table, index, format_constraint_body(connection, index, *key)));
}

// Gives each of two indexes with the same keys the entries of the other, unless their orders differ.
bool try_exchange_entries(TransactionContext& context, const std::string& left, const std::string& right) {
  Connection& connection = context.connection;
  const auto has_same_order = [](const Row& first, const Row& second) {
    return std::equal(first.begin() + 1, first.end(), second.begin() + 1);
  };
  if (!std::ranges::equal(describe_fields(connection, left), describe_fields(connection, right),
                          has_same_order))
    return false;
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

// See fill_index.
bool build_entries(TransactionContext& context, const std::string& name, bool is_rebuild) {
  Connection& connection = context.connection;
  for (const Row& table :
       connection.run_query("SELECT tbl_name FROM sqlite_schema WHERE type = 'index' AND name = ?1", {name}))
    context.rows.get_load_locks().check_rebuild(get_text(table[0]));
  if (connection.find_root_page(kOfferedIndex) != 0 && try_exchange_entries(context, name, kOfferedIndex))
    return true;
  const std::optional<ChangeRequest> request = make_request(context, name, is_rebuild);
  if (const std::optional<SteppedChange> change = request ? claim_change(context, *request) : std::nullopt) {
    const bool has_entries = try_exchange_entries(context, name, get_built_index_name(*change));
    get_index_build_handler().undo_change(context, *change);
    if (has_entries) return true;
  }
  connection.run_query("REINDEX main." + quote_identifier(name));
  return false;
}

}  // namespace

void run_without_index_fill(Connection& connection, absl::FunctionRef<void()> action) {
  sqlite3_skip_index_fill(connection.get_handle(), 1);
  const absl::Cleanup restore = [&] { sqlite3_skip_index_fill(connection.get_handle(), 0); };
  action();
}

bool fill_index(TransactionContext& context, const std::string& name) {
  return build_entries(context, name, /*is_rebuild=*/false);
}

void run_reindex(TransactionContext& context, TokenCursor& cursor) {
  cursor.expect_token("REINDEX");
  if (cursor.peek_token().is("(")) cursor.skip_parentheses();
  const std::vector<std::string> names = list_reindexed_indexes(context, cursor);
  cursor.expect_end();
  for (const std::string& name : names) build_entries(context, name, /*is_rebuild=*/true);
}

}  // namespace quorate::sql
