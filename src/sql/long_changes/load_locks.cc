#include "sql/long_changes/load_locks.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/lock.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/statement.h"
#include "sqlite/nondeterministic_error.h"

namespace quorate::sql {

bool has_internal_table(Connection& connection, const char* name) {
  // The query makes SQLite load its schema, and throws if that fails.
  connection.run_query("SELECT 1 FROM sqlite_schema LIMIT 0");
  return sqlite3_table_column_metadata(connection.get_handle(), "main", name, nullptr, nullptr, nullptr,
                                       nullptr, nullptr, nullptr) == SQLITE_OK;
}

const std::vector<LoadLocks::Load>& LoadLocks::list_loads() {
  if (loads_) return *loads_;
  std::vector<Load> loads;
  if (has_internal_table(connection_, kLoadTable)) {
    for (const Row& row : connection_.run_query(fmt::format("SELECT id, definition FROM {}", kLoadTable)))
      loads.push_back({std::get<int64_t>(row[0]), decode<LoadDefinition>(std::get<Blob>(row[1]).bytes)});
  }
  return loads_.emplace(std::move(loads));
}

const LoadLocks::Load* LoadLocks::find_load(LoadId id) {
  const auto found = std::ranges::find(list_loads(), id, &Load::id);
  return found != loads_->end() ? &*found : nullptr;
}

bool LoadLocks::is_locked(const std::string& table) {
  return std::ranges::any_of(list_loads(), [&](const Load& load) {
    return std::ranges::count(load.definition.locks, to_lower(table), &TableLock::table) != 0;
  });
}

void LoadLocks::check_change(const std::string& table, TableLockMode mode) {
  if (!is_enforced_ || step_load_id_ != 0) return;
  for (const auto& [id, definition] : list_loads()) {
    for (const TableLock& lock : definition.locks) {
      if (lock.mode < mode || !equals_ignoring_case(lock.table, table)) continue;
      // The transaction may empty a table that it replaces: the forks share no page with it.
      const std::vector<LoadId> published_ids = list_published_ids();
      const bool is_replaced = std::ranges::any_of(published_ids, [&](LoadId published_id) {
        const Load* load = find_load(published_id);
        return load != nullptr && load->definition.starts_empty && load->definition.table == lock.table;
      });
      if (!is_replaced || std::ranges::count(published_ids, id) == 0) throw_conflict(lock.table);
    }
  }
}

void LoadLocks::check_rebuild(const std::string& table) {
  const TableLock fork{to_lower(table), TableLockMode::kFork};
  for (const auto& [id, definition] : list_loads()) {
    if (std::ranges::count(definition.locks, fork) != 0) report_schema_conflict(id, fork.table);
  }
}

void LoadLocks::report_schema_conflict(LoadId id, const std::string& table) {
  if (is_enforced_) throw_conflict(table);
  if (std::ranges::count(violated_ids_, id) == 0) violated_ids_.push_back(id);
}

std::vector<LoadId> LoadLocks::list_published_ids() const {
  std::vector<LoadId> ids;
  for (const Statement& statement : statements_) {
    if (const LoadId id = find_published_id(statement); id != 0) ids.push_back(id);
  }
  return ids;
}

void LoadLocks::throw_conflict(const std::string& table, bool holds_load) const {
  const bool may_wait = !holds_load && list_published_ids().empty();
  throw NondeterministicError{
      {.sqlstate = may_wait ? kLockNotAvailable : sqlstate::kSerializationFailure,
       .message = fmt::format("a large COPY has locked the table \"{}\"", table),
       .hint = may_wait ? "" : "A transaction with a large COPY of its own does not wait. Retry it."}};
}

void LoadLocks::throw_index_conflict(const std::string& index) const {
  // A transaction with DDL may have a stepped change itself, even this one.
  const auto may_hold_change = [](const Statement& statement) {
    try {
      return !statement.step.empty() || parse_statement(statement.text).kind == StatementKind::kDdl;
    } catch (const SqlException&) {
      return false;
    }
  };
  const bool may_wait = is_enforced_ && std::ranges::none_of(statements_, may_hold_change);
  throw NondeterministicError{
      {.sqlstate = may_wait ? kLockNotAvailable : sqlstate::kSerializationFailure,
       .message = fmt::format("the row is a duplicate in the unique index \"{}\", which is not yet committed",
                              index),
       .hint = may_wait ? "" : "Retry the transaction.",
       .constraint = index}};
}

}  // namespace quorate::sql
