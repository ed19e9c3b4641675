#include "sql/long_changes/change_store.h"

#include <fmt/format.h>

#include "sql/long_changes/change_handler.h"

namespace quorate::sql {
namespace {

constexpr const char* kChangeTable = "quorate_internal_changes";

std::vector<SteppedChange> select_changes(TransactionContext& context, std::string_view condition,
                                          const Row& parameters) {
  std::vector<SteppedChange> changes;
  if (!has_internal_table(context.connection, kChangeTable)) return changes;
  for (const Row& row : context.connection.run_query(
           fmt::format("SELECT contents FROM {} WHERE {}", kChangeTable, condition), parameters))
    changes.push_back(decode<SteppedChange>(std::get<Blob>(row[0]).bytes));
  return changes;
}

}  // namespace

std::vector<SteppedChange> list_changes(TransactionContext& context) {
  return select_changes(context, "1", {});
}

std::optional<SteppedChange> find_change(TransactionContext& context, int64_t id) {
  std::vector<SteppedChange> changes = select_changes(context, "id = ?1", {id});
  return changes.empty() ? std::nullopt : std::optional(std::move(changes.front()));
}

void write_change(TransactionContext& context, const SteppedChange& change) {
  Connection& connection = context.connection;
  if (!has_internal_table(connection, kChangeTable))
    connection.run_query(
        fmt::format("CREATE TABLE {} (id INTEGER PRIMARY KEY, contents BLOB)", kChangeTable));
  const RowObserver::Pause pause(context.rows);
  connection.run_query(fmt::format("REPLACE INTO {} VALUES (?1, ?2)", kChangeTable),
                       {change.id, Blob{encode(change)}});
}

void remove_change(TransactionContext& context, int64_t id) {
  const RowObserver::Pause pause(context.rows);
  context.connection.run_query(fmt::format("DELETE FROM {} WHERE id = ?1", kChangeTable), {id});
}

void undo_change(TransactionContext& context, const SteppedChange& change) {
  if (change.failure) return;
  context.connection.run_as_ddl(
      [&] { get_change_handler(change.request.kind).undo_change(context, change); });
  context.schema.clear();
  context.rows.clear_layouts();
}

bool has_table_change(TransactionContext& context, const std::string& table) {
  return std::ranges::any_of(list_changes(context), [&](const SteppedChange& change) {
    return !change.failure && change.request.follows_table(table);
  });
}

}  // namespace quorate::sql
