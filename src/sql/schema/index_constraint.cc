#include "sql/schema/index_constraint.h"

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "sql/long_changes/garbage.h"
#include "sql/schema/constraint_change.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/index_fill.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_constraints.h"

namespace quorate::sql {
namespace {

// Returns the list of its columns, with the option of its NULLs. `sql` is its stored text.
std::string format_key(const CatalogEntry& index, const std::string& sql) {
  const auto refuse = [&](std::string_view reason) {
    throw SqlException(
        Error{.sqlstate = sqlstate::kWrongObjectType,
              .message = fmt::format("index {} {}", quote_for_message(index.name), reason),
              .detail = "Cannot create a primary key or unique constraint using such an index."});
  };
  const IndexDefinition definition =
      parse_index_body(index.source.empty() ? get_index_body(sql) : index.source);
  if (!sql.starts_with("CREATE UNIQUE")) refuse("is not a unique index");
  if (!definition.predicate.empty()) refuse("is a partial index");
  std::vector<std::string> columns;
  for (const IndexKey& key : definition.keys) {
    if (key.column.empty()) refuse("contains expressions");
    if (key.is_descending || key.has_nulls_first || !key.collation_sql.empty())
      refuse("does not have default sorting behavior");
    columns.push_back(key.column);
  }
  return fmt::format("{}({})", definition.has_equal_nulls ? "NULLS NOT DISTINCT " : "",
                     quote_identifiers(columns));
}

}  // namespace

bool try_add_constraint_using_index(TransactionContext& context, const CatalogEntry& table,
                                    std::string_view text) {
  TokenCursor cursor(text);
  const std::string declared_name = cursor.accept_token("CONSTRAINT") ? cursor.read_name() : "";
  const bool is_primary = cursor.accept_sequence({"PRIMARY", "KEY"});
  if (!(is_primary || cursor.accept_token("UNIQUE")) || !cursor.accept_sequence({"USING", "INDEX"}))
    return false;
  const std::string index_name = cursor.read_name();
  const std::string stored_name = split_stored_name(context.schema, table.name).get_sibling_name(index_name);
  if (!find_relation_entry(context, stored_name))
    throw SqlException(sqlstate::kUndefinedObject,
                       fmt::format("index {} does not exist", quote_for_message(index_name)));
  const CatalogEntry index = get_relation_entry(context, stored_name, {ObjectKind::kIndex, ObjectKind::kKey});
  if (index.kind == ObjectKind::kKey || index.parent_oid != table.oid) {
    throw SqlException(sqlstate::kObjectNotInPrerequisiteState,
                       fmt::format("index {} {}", quote_for_message(index_name),
                                   index.kind == ObjectKind::kKey
                                       ? "is already associated with a constraint"
                                       : "does not belong to table " + quote_for_message(table.name)));
  }
  const Row object =
      context.connection
          .run_query("SELECT name, sql FROM sqlite_schema WHERE type = 'index' AND name = ?1 COLLATE NOCASE",
                     {index.name})
          .at(0);
  const std::string sql = get_text(object[1]);
  const std::string constraint = fmt::format(
      "CONSTRAINT {} {} {} {}", quote_identifier(declared_name.empty() ? index_name : declared_name),
      is_primary ? "PRIMARY KEY" : "UNIQUE", format_key(index, sql),
      cursor.is_at_end() ? "" : cursor.get_text({cursor.get_index(), cursor.get_token_count()}));
  edit_schema(context, [&] {
    rename_index(context.connection, get_text(object[0]), kOfferedIndex,
                 fmt::format("CREATE UNIQUE INDEX {} ON {} {}", kOfferedIndex, quote_identifier(table.name),
                             get_index_body(sql)));
  });
  context.schema.get_store().remove_entry(index);
  remove_error_position([&] { add_constraint(context, table.name, constraint, /*is_valid=*/true); });
  drop_hidden_index(context, kOfferedIndex);
  return true;
}

}  // namespace quorate::sql
