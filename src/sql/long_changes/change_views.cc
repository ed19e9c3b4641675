#include "sql/long_changes/change_views.h"

#include "sql/long_changes/change_store.h"
#include "sql/row_list_cursor.h"

namespace quorate::sql {
namespace {

std::vector<SteppedChange> list_running_changes(TransactionContext& context) {
  std::vector<SteppedChange> changes = list_changes(context);
  std::erase_if(changes, [](const SteppedChange& change) { return change.failure.has_value(); });
  for (SteppedChange& change : changes) {
    if (change.is_ready) change.progress.phase = "waiting for commit";
  }
  return changes;
}

struct ChangeRows {
  static constexpr const char* kDeclaration =
      "CREATE TABLE x (pid INT4, table_name TEXT, kind TEXT, name TEXT, phase TEXT, rows_done INT8, "
      "rows_total INT8)";

  static std::vector<Row> list_rows(TransactionContext& context) {
    constexpr std::array kKindNames = {"index", "constraint", "column"};
    std::vector<Row> rows;
    for (const SteppedChange& change : list_running_changes(context)) {
      const auto& [phase, done_count, total_count] = change.progress;
      rows.push_back({int64_t{change.process_id}, change.request.table,
                      kKindNames.at(static_cast<size_t>(change.request.kind)), change.request.subject, phase,
                      static_cast<int64_t>(done_count), static_cast<int64_t>(total_count)});
    }
    return rows;
  }
};

struct IndexProgressRows {
  static constexpr const char* kDeclaration =
      "CREATE TABLE x (pid INT4, datid OID, datname TEXT, relid OID, index_relid OID, command TEXT, phase "
      "TEXT, "
      "lockers_total INT8, lockers_done INT8, current_locker_pid INT8, blocks_total INT8, blocks_done INT8, "
      "tuples_total INT8, tuples_done INT8, partitions_total INT8, partitions_done INT8)";

  static std::vector<Row> list_rows(TransactionContext& context) {
    const auto find_oid = [&](std::initializer_list<ObjectKind> kinds, const std::string& name) -> int64_t {
      const std::optional<CatalogEntry> entry = context.schema.find_catalog_entry(kinds, name);
      return !entry ? 0 : entry->oid + (entry->kind == ObjectKind::kKey ? 1 : 0);
    };
    constexpr int64_t kZero = 0;
    std::vector<Row> rows;
    for (const SteppedChange& change : list_running_changes(context)) {
      if (change.request.kind != ChangeKind::kIndex) continue;
      const int64_t index_oid = find_oid({ObjectKind::kIndex, ObjectKind::kKey}, change.request.subject);
      const auto& [phase, done_count, total_count] = change.progress;
      rows.push_back({int64_t{change.process_id}, Null(), Null(),
                      find_oid({ObjectKind::kTable}, change.request.table), index_oid,
                      index_oid == 0 ? "CREATE INDEX CONCURRENTLY" : "REINDEX CONCURRENTLY", phase, kZero,
                      kZero, kZero, kZero, kZero, static_cast<int64_t>(total_count),
                      static_cast<int64_t>(done_count), kZero, kZero});
    }
    return rows;
  }
};

}  // namespace

void register_change_views(TransactionContext& context) {
  VirtualTable<RowListCursor<ChangeRows>>::register_module(context, "quorate_schema_changes");
  VirtualTable<RowListCursor<IndexProgressRows>>::register_module(context, "pg_stat_progress_create_index");
}

}  // namespace quorate::sql
