#include "sql/writes/deferrable_keys.h"

#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/memory_size.h"
#include "sqlite/memory_budget.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_duplicate(TransactionContext& context, const std::string& table,
                                  const StoredConstraint& key) {
  Error error{.sqlstate = sqlstate::kUniqueViolation,
              .message = "duplicate key value violates unique constraint " + quote_for_message(key.name)};
  error.table = split_stored_name(context.schema, table).name;
  error.constraint = key.name;
  throw SqlException(std::move(error));
}

// Returns null if the index is gone, as after ROLLBACK TO.
const StoredConstraint* find_key(TransactionContext& context, const std::string& index) {
  const StoredTable& table = context.schema.get_table_keys(index).table;
  std::vector<std::string> columns;
  for (const Row& row : run_pragma(context.connection, "index_info", index))
    columns.push_back(get_text(row[2]));
  const auto key = std::ranges::find_if(table.constraints, [&](const StoredConstraint& constraint) {
    return constraint.is_key() && constraint.is_deferrable &&
           std::ranges::equal(constraint.columns, columns, equals_ignoring_case);
  });
  return key != table.constraints.end() ? &*key : nullptr;
}

bool is_deferred(const ConstraintTiming& timing, const StoredConstraint& key) {
  const auto named = timing.is_immediate_by_name.find(to_lower(key.name));
  if (named != timing.is_immediate_by_name.end()) return !named->second;
  return timing.is_deferred_by_default || (key.is_deferred && !timing.is_immediate_by_default);
}

}  // namespace

void register_duplicate_function(TransactionContext& context) {
  context.connection.register_function(
      "quorate_internal_duplicate", -1, 0, [&context](std::span<Value> arguments) {
        MemoryBudget::charge_bytes(arguments.size() * sizeof(Value) + count_content_bytes(arguments));
        context.reported_keys[get_text(arguments[0])].emplace_back(arguments.begin() + 1, arguments.end());
        return Value();
      });
}

void check_reported_keys(TransactionContext& context, bool includes_deferred) {
  std::erase_if(context.reported_keys, [&](const auto& report) {
    const auto& [index, rows] = report;
    const StoredConstraint* key = find_key(context, index);
    if (key == nullptr) return false;  // ROLLBACK TO can bring the index back.
    if (!includes_deferred && is_deferred(context.constraint_timing, *key)) return false;
    const std::string& table = context.schema.get_table_keys(index).table.name;
    std::vector<std::string> conditions;
    conditions.reserve(key->columns.size());
    for (const std::string& column : key->columns) conditions.push_back(quote_identifier(column) + " = ?");
    const std::string query = fmt::format("SELECT 1 FROM {} WHERE {} LIMIT 1 OFFSET 1",
                                          quote_identifier(table), fmt::join(conditions, " AND "));
    for (const Row& row : rows) {
      if (row.size() == conditions.size() && !context.connection.run_query(query, row).empty())
        throw_duplicate(context, table, *key);
    }
    // ROLLBACK TO could bring the duplicate of an earlier statement back.
    return !key->is_deferred && !context.has_deferred_keys;
  });
}

void check_no_duplicates(TransactionContext& context, const std::string& table, const StoredConstraint& key) {
  std::vector<std::string> conditions;
  conditions.reserve(key.columns.size());
  for (const std::string& column : key.columns)
    conditions.push_back(quote_identifier(column) + " IS NOT NULL");
  if (!context.connection
           .run_query(fmt::format("SELECT 1 FROM {} WHERE {} GROUP BY {} HAVING count(*) > 1 LIMIT 1",
                                  quote_identifier(table), fmt::join(conditions, " AND "),
                                  quote_identifiers(key.columns)))
           .empty())
    throw_duplicate(context, table, key);
}

}  // namespace quorate::sql
