#include "sql/writes/constraint_timing.h"

#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "sql/long_changes/deferred_keys.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/table_constraints.h"
#include "sql/schema/table_storage.h"
#include "sql/writes/deferrable_keys.h"

namespace quorate::sql {
namespace {

std::vector<KeyReference> list_deferrable_keys(TransactionContext& context, bool is_deferred) {
  std::vector<KeyReference> keys;
  for (const SchemaObject& object : context.schema.list_objects()) {
    if (object.type != "table" || to_lower(object.sql).find("deferrable") == std::string::npos) continue;
    StoredTable table = parse_stored_table(object.sql);
    name_constraints(table, split_stored_name(context.schema, table.name).name);
    for (StoredConstraint& key : table.constraints) {
      if (!key.is_key() && key.is_deferrable && key.is_deferred == is_deferred)
        keys.push_back({table.name, std::move(key)});
    }
  }
  return keys;
}

// Whether the transaction may have violated `key`, and not yet repaired that.
bool may_be_violated(TransactionContext& context, const std::string& table, const StoredConstraint& key) {
  const std::string key_name = fmt::format("{}.{}", table, fmt::join(key.columns, ", " + table + "."));
  return context.connection.has_run_ddl() || context.counted_violations.has_rows_of_key(key_name);
}

}  // namespace

bool has_deferred_violation(TransactionContext& context) {
  int has_violation = 0;
  int unused = 0;
  sqlite3_db_status(context.connection.get_handle(), SQLITE_DBSTATUS_DEFERRED_FKS, &has_violation, &unused,
                    0);
  return has_violation != 0;
}

void set_constraint_timing(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"SET", "CONSTRAINTS"});
  std::vector<std::string> names;
  const bool is_all = cursor.accept_token("ALL");
  while (!is_all && (names.empty() || cursor.accept_token(","))) {
    names.push_back(to_lower(read_qualified_name(cursor).name));
    if (!context.schema.get_store().find_entry({ObjectKind::kConstraint, ObjectKind::kKey}, names.back()))
      throw SqlException(sqlstate::kUndefinedObject,
                         fmt::format("constraint {} does not exist", quote_for_message(names.back())));
  }
  const bool is_immediate = cursor.accept_token("IMMEDIATE");
  if (!is_immediate) cursor.expect_token("DEFERRED");
  cursor.expect_end();
  if (!is_immediate) {
    for (const auto& [table, key] : list_deferrable_keys(context, /*is_deferred=*/false)) {
      if (!is_all && std::ranges::count(names, to_lower(key.name)) == 0) continue;
      cursor.throw_unsupported(
          0, fmt::format("deferring the INITIALLY IMMEDIATE key {}", quote_for_message(key.name)),
          "Declare it INITIALLY DEFERRED.");
    }
  }
  ConstraintTiming& timing = context.constraint_timing;
  if (is_all) timing = {.is_immediate_by_default = is_immediate, .is_deferred_by_default = !is_immediate};
  context.has_deferred_keys |= !is_immediate;
  for (const std::string& name : names) timing.is_immediate_by_name[name] = is_immediate;
  check_immediate_keys(context);
  if (is_immediate) check_loaded_keys(context, /*includes_deferred=*/false);
}

bool is_made_immediate(const TransactionContext& context, const std::string& key_name) {
  const ConstraintTiming& timing = context.constraint_timing;
  const auto named = timing.is_immediate_by_name.find(to_lower(key_name));
  return named != timing.is_immediate_by_name.end() ? named->second : timing.is_immediate_by_default;
}

void check_immediate_keys(TransactionContext& context) {
  if (!context.reported_keys.empty()) [[unlikely]]
    check_reported_keys(context, /*includes_deferred=*/false);
  const ConstraintTiming& timing = context.constraint_timing;
  if ((!timing.is_immediate_by_default && timing.is_immediate_by_name.empty()) ||
      !has_deferred_violation(context))
    return;
  for (const auto& [table, key] : list_deferrable_keys(context, /*is_deferred=*/true)) {
    if (is_made_immediate(context, key.name) && may_be_violated(context, table, key))
      validate_key_without_steps(context, table, key);
  }
}

}  // namespace quorate::sql
