#include "sql/schema/materialized_views.h"

#include "base/sqlstate.h"
#include "dialect/catalog/privileges.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/statement_parsers.h"
#include "sql/plan_cache.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/sqlite_definition.h"

namespace quorate::sql {
namespace {

// Removes a final WITH [NO] DATA from `cursor`. Returns false for WITH NO DATA.
bool remove_data_clause(TokenCursor& cursor) {
  const uint32_t end = cursor.get_token_count();
  const bool has_data = !cursor.get_token(end - 2).is("NO");
  const uint32_t begin = end - (has_data ? 2 : 3);
  if (!cursor.get_token(begin).is("WITH") || !cursor.get_token(end - 1).is("DATA")) return true;
  cursor.truncate_tokens(begin);
  return has_data;
}

std::string format_query_name(const QualifiedName& name) {
  return QualifiedName{name.schema, get_query_name(name.name)}.format_text();
}

// Its `table_definition` creates the table, and its `text` inserts the rows.
Translation translate_copy(TransactionContext& context, const QualifiedName& name, bool has_data) {
  return translate_generated_definition(
      context, fmt::format("CREATE TABLE {} AS SELECT * FROM {} WITH {}DATA", name.format_text(),
                           format_query_name(name), has_data ? "" : "NO "));
}

// Returns the number of rows.
uint64_t replace_rows(TransactionContext& context, CatalogEntry table, bool has_data) {
  const std::string insertion =
      translate_copy(context, split_stored_name(context.schema, table.name), has_data).text;
  table.properties.erase(property::kUnpopulated);
  if (!has_data) table.properties[property::kUnpopulated];
  context.schema.get_store().update_entry(table);
  run_unchecked_write(context, table.name, "DELETE FROM " + quote_identifier(table.name));
  run_unchecked_write(context, table.name, insertion);
  return sqlite3_changes64(context.connection.get_handle());
}

// Returns the new entry.
CatalogEntry create_part(TransactionContext& context, const std::string& text, const std::string& name) {
  StatementPlan plan(text, {});
  remove_error_position([&] { create_object(context, plan); });
  CatalogEntry entry = find_relation_entry(context, name).value();
  entry.properties[property::kMaterialized];
  context.schema.get_store().update_entry(entry);
  return entry;
}

}  // namespace

std::string create_materialized_view(TransactionContext& context, TokenCursor& cursor) {
  constexpr const char* kVerb = "CREATE MATERIALIZED VIEW";
  const bool has_data = remove_data_clause(cursor);
  cursor.accept_sequence({"CREATE", "MATERIALIZED", "VIEW"});
  const bool if_not_exists = cursor.accept_sequence({"IF", "NOT", "EXISTS"});
  const QualifiedName name = read_qualified_name(cursor);
  if (if_not_exists && find_relation_entry(context, name.get_stored_name())) return kVerb;
  check_relation_name_free(context, name);
  const std::string columns =
      cursor.peek_token().is("(") ? "(" + quote_identifiers(cursor.read_name_list()) + ")" : "";
  cursor.accept_sequence({"USING", "heap"});
  skip_storage_parameters(cursor);
  cursor.expect_token("AS");
  create_part(context,
              fmt::format("CREATE VIEW {} {} AS {}", format_query_name(name), columns,
                          cursor.get_text({cursor.get_index(), cursor.get_token_count()})),
              get_query_name(name.get_stored_name()));
  const CatalogEntry table =
      create_part(context, translate_copy(context, name, false).table_definition, name.get_stored_name());
  const uint64_t row_count = replace_rows(context, table, has_data);
  return has_data ? format_command_tag("SELECT", row_count) : kVerb;
}

void refresh_materialized_view(TransactionContext& context, TokenCursor& cursor) {
  const bool has_data = remove_data_clause(cursor);
  cursor.expect_token("REFRESH");
  cursor.expect_token("MATERIALIZED");
  cursor.expect_token("VIEW");
  cursor.accept_token("CONCURRENTLY");  // Readers keep their snapshots in any case.
  const CatalogEntry table = get_materialized_view(context, read_qualified_name(cursor).get_stored_name());
  cursor.expect_end();
  if (context.role != Role::kAdmin &&
      get_owner_oid(table) !=
          context.schema.get_store().find_entry({ObjectKind::kUser}, context.user).value().oid)
    throw SqlException(sqlstate::kInsufficientPrivilege,
                       "permission denied for materialized view " + table.name);
  replace_rows(context, table, has_data);
}

CatalogEntry get_materialized_view(TransactionContext& context, const std::string& name) {
  CatalogEntry entry = get_relation_entry(context, name, {ObjectKind::kTable, ObjectKind::kView});
  if (!is_materialized_view(entry))
    throw SqlException(sqlstate::kWrongObjectType,
                       fmt::format("{} is not a materialized view", quote_for_message(name)));
  return entry;
}

void check_not_materialized(const CatalogEntry& table) {
  if (table.has_property(property::kMaterialized))
    throw SqlException(sqlstate::kWrongObjectType,
                       fmt::format("{} is a materialized view, not a table", quote_for_message(table.name)));
}

}  // namespace quorate::sql
