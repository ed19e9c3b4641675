#include "sql/long_changes/deferred_keys.h"

#include <absl/cleanup/cleanup.h>

#include "sql/schema/definition_support.h"
#include "sql/schema/table_constraints.h"
#include "sql/schema/table_storage.h"
#include "sql/writes/constraint_timing.h"

namespace quorate::sql {
namespace {

// The tables that the load writes, and those whose parents a trigger or a REPLACE clause may remove.
std::vector<CatalogEntry> list_affected_tables(TransactionContext& context,
                                               const LoadDefinition& definition) {
  std::vector<CatalogEntry> tables;
  for (const auto& [table, mode] : definition.locks) {
    if (mode < TableLockMode::kContents) continue;
    if (std::optional<CatalogEntry> entry = context.schema.find_catalog_entry({ObjectKind::kTable}, table))
      tables.push_back(std::move(*entry));
  }
  return tables;
}

std::vector<StoredConstraint> list_deferred_foreign_keys(TransactionContext& context,
                                                         const std::string& table) {
  std::vector<StoredConstraint> keys = load_stored_table(context, table).constraints;
  std::erase_if(keys, [](const StoredConstraint& key) {
    return key.kind != ConstraintKind::kForeignKey || !key.is_deferred;
  });
  return keys;
}

bool is_valid_key(TransactionContext& context, const CatalogEntry& table, const StoredConstraint& key) {
  return !get_constraint_entry(context, table, key).has_property(property::kNotValid);
}

}  // namespace

bool can_defer_keys(TransactionContext& context, const LoadDefinition& definition) {
  return std::ranges::all_of(list_affected_tables(context, definition), [&](const CatalogEntry& table) {
    return std::ranges::all_of(
        list_deferred_foreign_keys(context, table.name),
        [&](const StoredConstraint& key) { return is_valid_key(context, table, key); });
  });
}

bool has_only_deferred_foreign_keys(TransactionContext& context, const std::string& table) {
  return list_deferred_foreign_keys(context, table).size() ==
         context.schema.get_traits(table).foreign_keys.size();
}

void reset_deferred_violations(TransactionContext& context) {
  context.connection.run_as_schema_edit(
      [&] { context.connection.run_query("PRAGMA defer_foreign_keys = OFF"); });
}

void add_unchecked_tables(TransactionContext& context, const LoadDefinition& definition) {
  for (const CatalogEntry& table : list_affected_tables(context, definition))
    context.rows.get_load_locks().get_unchecked_table_oids().insert(table.oid);
}

void validate_key_without_steps(TransactionContext& context, const std::string& table,
                                const StoredConstraint& key) {
  const std::span<const SessionSetting> settings = std::exchange(context.settings, {});
  const absl::Cleanup restore_settings = [&] { context.settings = settings; };
  validate_constraint(context, table, key);
}

void check_loaded_key(TransactionContext& context, const CatalogEntry& table, const StoredConstraint& key) {
  if (context.rows.get_load_locks().get_unchecked_table_oids().contains(table.oid) &&
      is_valid_key(context, table, key))
    validate_key_without_steps(context, table.name, key);
}

void check_loaded_keys(TransactionContext& context, bool includes_deferred) {
  const std::set<int64_t>& oids = context.rows.get_load_locks().get_unchecked_table_oids();
  if (oids.empty()) return;
  for (const CatalogEntry& table : context.schema.list_catalog_entries(0, ObjectKind::kTable)) {
    if (!oids.contains(table.oid)) continue;
    for (const StoredConstraint& key : list_deferred_foreign_keys(context, table.name)) {
      if (includes_deferred || is_made_immediate(context, key.name)) check_loaded_key(context, table, key);
    }
  }
}

}  // namespace quorate::sql
