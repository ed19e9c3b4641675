#include "sql/long_changes/row_tracker.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "sql/long_changes/garbage.h"
#include "sql/schema/table_storage.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

std::string make_table_name(int64_t change_id) {
  return fmt::format("{}{}", kTrackerPrefix, change_id);
}

}  // namespace

RowTracker::RowTracker(Connection& connection, int64_t change_id, std::span<const std::string> key)
    : connection_(connection), name_(make_table_name(change_id)) {
  for (size_t index = 0; index < key.size(); ++index) columns_.push_back(fmt::format("key_{}", index));
}

void RowTracker::create_table() {
  connection_.run_query(fmt::format("CREATE TABLE {0} ({1}, PRIMARY KEY ({1})) WITHOUT ROWID", name_,
                                    fmt::join(columns_, ", ")));
}

void RowTracker::add_trigger(const std::string& table, std::string_view event, std::string_view body) {
  connection_.run_query(fmt::format("CREATE TRIGGER {}_{} AFTER {} ON {} BEGIN {} END", name_,
                                    trigger_count_++, event, quote_identifier(table), body));
}

void RowTracker::drop_objects(TransactionContext& context, int64_t change_id) {
  const std::string name = make_table_name(change_id);
  for (const Row& row : context.connection.run_query(
           "SELECT name FROM sqlite_schema WHERE type = 'trigger' AND name GLOB ?1", {name + "_*"}))
    context.connection.run_query("DROP TRIGGER " + get_text(row[0]));
  if (has_internal_table(context.connection, name.c_str())) drop_hidden_table(context, name);
}

std::string RowTracker::format_insert(std::string_view query) const {
  return fmt::format("INSERT INTO {} {} ON CONFLICT DO NOTHING;", name_, query);
}

std::string describe_tracked_columns(TransactionContext& context, const std::string& table,
                                     std::span<const std::string> columns) {
  CatalogStore& store = context.schema.get_store();
  const std::optional<CatalogEntry> entry = store.find_entry({ObjectKind::kTable}, table);
  if (!entry) return "";
  std::string description = fmt::format("{} {}", entry->oid, format_key(find_row_key(context, table)));
  const std::vector<CatalogEntry> entries = store.list_children(entry->oid, ObjectKind::kColumn);
  for (const std::string& name : columns) {
    const CatalogEntry* column = find_by_name(entries, name);
    description += fmt::format(" {}", column != nullptr ? column->oid : 0);
  }
  return description;
}

std::string hash_description(std::string_view description) {
  return fmt::to_string(XXH3_64bits(description.data(), description.size()));
}

void check_same_description(std::string_view committed, std::string_view requested) {
  if (committed != requested)
    throw SqlException(sqlstate::kObjectNotInPrerequisiteState,
                       "the schema change depends on uncommitted definitions");
}

}  // namespace quorate::sql
