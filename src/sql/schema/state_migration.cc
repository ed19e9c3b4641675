#include "sql/schema/state_migration.h"

#include "dialect/syntax/statement_parsers.h"
#include "sql/schema/lowered_definitions.h"
#include "sql/transaction_context.h"

namespace quorate::sql {
namespace {

// Runs once on each node, in run_offline_transaction, on a state of any earlier release. It must be
// deterministic, and must not take time in proportion to the rows. An exception refuses the upgrade.
using Migration = void (*)(TransactionContext& context, std::vector<std::string>& warnings);

// In 0.4.0, INSERT ... SELECT * could copy records that lack their last columns into any table. Those take
// their values from the defaults, which a change of default preserves only for an added column.
void mark_columns_as_added(TransactionContext& context, std::vector<std::string>& /*warnings*/) {
  CatalogStore& store = context.schema.get_store();
  if (!store.has_table()) return;  // Derived entries have the mark.
  for (const CatalogEntry& table : store.list_children(0, ObjectKind::kTable)) {
    for (CatalogEntry& column : store.list_children(table.oid, ObjectKind::kColumn)) {
      if (column.number > 1 && column.properties.try_emplace(property::kAdded).second)
        store.update_entry(column);
    }
  }
}

// 0.4.0 stored the WITH (request_id = ...) of a CREATE statement as the end of the definition.
void remove_stored_options(TransactionContext& context, std::vector<std::string>& warnings) {
  using enum ObjectKind;
  CatalogStore& store = context.schema.get_store();
  if (!store.has_table()) return;
  for (CatalogEntry& entry : store.list_entries()) {
    if (entry.kind != kView && entry.kind != kIndex && entry.kind != kTrigger) continue;
    try {
      const TokenCursor cursor(entry.source);
      const std::optional<uint32_t> options = find_final_options_clause(cursor);
      if (!options) continue;
      entry.source = std::string(cursor.get_text({0, *options}));
    } catch (const SqlException& exception) {
      warnings.push_back("cannot read the definition of " + entry.name + ": " + exception.what());
      continue;
    }
    store.update_entry(entry);
  }
}

// In the order in which they run.
constexpr Migration kMigrations[] = {
    mark_columns_as_added,
    remove_stored_options,
};

}  // namespace

std::vector<std::string> migrate_stored_data(TransactionRunner run_transaction) {
  std::vector<std::string> warnings;
  for (const Migration migrate : kMigrations)
    run_offline_transaction(run_transaction,
                            [&](TransactionContext& context) { migrate(context, warnings); });
  refresh_lowered_definitions(run_transaction, warnings);
  return warnings;
}

}  // namespace quorate::sql
