#include "sql/schema/constraint_audit.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "base/types.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/row_rules.h"
#include "sql/schema/table_storage.h"
#include "sql/writes/deferrable_keys.h"

namespace quorate::sql {
namespace {

constexpr int64_t kMaxTableRowCount = 1'000'000;
constexpr int64_t kMaxTotalRowCount = 5'000'000;

void check_rule(TransactionContext& context, const RowRule& rule) {
  if (scan_for_violation(context, rule))
    throw SqlException(sqlstate::kCheckViolation, "it is violated by some row");
}

// Throws SqlException.
void check_constraint(TransactionContext& context, const std::string& table,
                      const StoredConstraint& constraint) {
  if (constraint.is_key()) {
    if (constraint.is_deferrable) check_no_duplicates(context, table, constraint);
    return;
  }
  const CatalogEntry relation = get_relation_entry(context, table, {ObjectKind::kTable});
  const std::optional<CatalogEntry> entry =
      context.schema.get_store().find_child(relation.oid, ObjectKind::kConstraint, constraint.name);
  if (!entry || !entry->has_property(property::kNotValid))
    check_rule(context, make_constraint_rule(context.schema, table, constraint));
}

void audit_table(TransactionContext& context, const std::string& name, std::vector<std::string>& warnings) {
  const auto run_check = [&](const std::string& subject, absl::FunctionRef<void()> check) {
    try {
      check();
    } catch (const SqlException& exception) {
      if (!exception.get_error().sqlstate.starts_with("2")) throw;
      warnings.push_back(fmt::format("{} of table {} does not hold: {}. The rows are kept: correct them",
                                     subject, quote_identifier(name), exception.get_error().message));
    }
  };
  const StoredTable table = load_stored_table(context, name);
  for (const StoredConstraint& constraint : table.constraints) {
    run_check("constraint " + quote_identifier(constraint.name),
              [&] { check_constraint(context, name, constraint); });
  }
  // A record that lacks the column reads as NULL once the default is dropped.
  for (const StoredColumn& column : table.columns) {
    if (column.not_null_sql.empty() || !column.default_sql.empty()) continue;
    run_check("NOT NULL of column " + quote_identifier(column.name),
              [&] { check_rule(context, make_not_null_rule(name, column.name)); });
  }
}

}  // namespace

AuditedTables select_audited_tables(TransactionRunner run_transaction) {
  std::vector<SchemaObject> objects;
  run_offline_transaction(run_transaction,
                          [&](TransactionContext& context) { objects = context.schema.list_objects(); });
  std::erase_if(objects, [](const SchemaObject& object) { return object.type != "table"; });
  // The rows of each table that is checked, and -1 for one that is too large. An unreadable table keeps 0.
  std::vector<int64_t> row_counts(objects.size());
  try_offline_actions(run_transaction, objects.size(), [&](TransactionContext& context, size_t index) {
    int64_t remaining_row_count = kMaxTotalRowCount;
    for (const int64_t count : std::span(row_counts).first(index))
      remaining_row_count -= std::max<int64_t>(count, 0);
    const int64_t max_row_count = std::min(remaining_row_count, kMaxTableRowCount);
    const std::string query = fmt::format("SELECT count(*) FROM (SELECT 1 FROM {} NOT INDEXED LIMIT {})",
                                          quote_identifier(objects[index].name), max_row_count + 1);
    const int64_t row_count = std::get<int64_t>(context.connection.run_query(query).at(0)[0]);
    row_counts[index] = row_count > max_row_count ? -1 : row_count;
  });
  AuditedTables tables;
  for (size_t index = 0; index < objects.size(); ++index) {
    if (row_counts[index] != 0)
      (row_counts[index] > 0 ? tables.names : tables.skipped_names).push_back(objects[index].name);
  }
  return tables;
}

std::vector<std::string> audit_constraints(TransactionRunner run_transaction, const AuditedTables& tables) {
  std::vector<std::vector<std::string>> table_warnings(tables.names.size());
  const auto audit = [&](TransactionContext& context, size_t index) {
    table_warnings[index].clear();
    audit_table(context, tables.names[index], table_warnings[index]);
  };
  // A check may compare with now().
  for (const auto& [index, reason] :
       try_offline_actions(run_transaction, tables.names.size(), audit, get_wall_time_us()))
    table_warnings[index].push_back(
        fmt::format("table {} cannot be checked: {}", quote_identifier(tables.names[index]), reason));
  std::vector<std::string> warnings;
  for (std::vector<std::string>& lines : table_warnings)
    std::ranges::move(lines, std::back_inserter(warnings));
  if (!tables.skipped_names.empty()) {
    warnings.push_back(fmt::format(
        "these tables have too many rows to be checked during the upgrade: {}. Release 0.4.0 may have "
        "stored rows against their constraints; docs/upgrade.md says how to check them while they are in use",
        quote_identifiers(tables.skipped_names)));
  }
  return warnings;
}

}  // namespace quorate::sql
