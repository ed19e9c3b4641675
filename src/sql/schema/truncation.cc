#include "sql/schema/truncation.h"

#include "dialect/resolve/scope.h"
#include "sql/long_changes/garbage.h"
#include "sql/privilege_check.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/materialized_views.h"
#include "sql/schema/sequence_definition.h"
#include "sql/writes/write_plan.h"

namespace quorate::sql {

void truncate_tables(TransactionContext& context, TokenCursor& cursor) {
  cursor.expect_token("TRUNCATE");
  cursor.accept_token("TABLE");
  std::vector<CatalogEntry> tables;
  do {
    if (cursor.peek_token(1).is_identifier() && !cursor.peek_token(1).is_any({"RESTART", "CASCADE"}))
      cursor.accept_token("ONLY");
    tables.push_back(
        get_relation_entry(context, read_qualified_name(cursor).get_stored_name(), {ObjectKind::kTable}));
  } while (cursor.accept_token(","));
  const bool restarts =
      !cursor.accept_sequence({"CONTINUE", "IDENTITY"}) && cursor.accept_sequence({"RESTART", "IDENTITY"});
  const bool cascades = read_cascade(cursor);
  cursor.expect_end();
  for (size_t index = 0; index < tables.size(); ++index) {
    const std::string name = tables[index].name;
    check_not_materialized(tables[index]);
    check_privileges(context, ObjectKind::kTable, name, kTruncate);
    if (restarts) check_may_restart_sequences(context, tables[index]);
    // Such a trigger may guard a ledger against deletion, and has no counterpart for TRUNCATE.
    if (context.schema.get_traits(name).has_delete_trigger) check_truncate(context.schema, name);
    for (const std::string& child : context.schema.list_referring_tables(name)) {
      if (find_by_name(tables, child) != nullptr) continue;
      if (!cascades) throw_referenced_truncation(name, child);
      tables.push_back(get_relation_entry(context, child, {ObjectKind::kTable}));
    }
  }
  for (const CatalogEntry& table : tables) {
    detach_large_trees(context, table.name);
    run_unchecked_write(context, table.name, "DELETE FROM " + quote_identifier(table.name));
    if (!restarts) continue;
    for (const CatalogEntry& sequence :
         context.schema.get_store().list_children(table.oid, ObjectKind::kSequence))
      restart_sequence(context, sequence, get_sequence_options(sequence).start);
    if (context.schema.find_table("sqlite_sequence") != nullptr)
      context.connection.run_query("DELETE FROM sqlite_sequence WHERE name = ?1 COLLATE NOCASE",
                                   {table.name});
  }
}

}  // namespace quorate::sql
