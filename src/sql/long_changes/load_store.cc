#include "sql/long_changes/load_store.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "sqlite/authorizer.h"
#include "sqlite/sqlite_value.h"

namespace quorate::sql {
namespace {

// A chunk's row takes at most 16 KiB, and a few bytes if its pages are consecutive.
constexpr storage::PageNumber kChunkPageCount = 8192;

}  // namespace

LoadStore::LoadStore(TransactionContext& context, LoadId id)
    : context_(context), id_(id), table_(fmt::format("{}load_{}", kInternalPrefix, id)) {}

void LoadStore::create_load(const LoadDefinition& definition, const LoadState& state) {
  Connection& connection = context_.connection;
  const RowObserver::Pause pause(context_.rows);
  connection.run_as_ddl([&] {
    connection.run_query(
        fmt::format("CREATE TABLE IF NOT EXISTS {} (id INTEGER PRIMARY KEY, definition BLOB)", kLoadTable));
    create_garbage_table(context_);
    connection.run_query(fmt::format("CREATE TABLE {} (id INTEGER PRIMARY KEY, contents BLOB)", table_));
    connection.run_query(fmt::format("INSERT INTO {} VALUES (?1, ?2)", kLoadTable),
                         {id_, Blob{encode(definition)}});
  });
  write_state(state);
}

void LoadStore::remove_load(bool is_published) {
  Connection& connection = context_.connection;
  const RowObserver::Pause pause(context_.rows);
  row_query_.reset();
  connection.run_as_ddl([&] {
    connection.run_query(fmt::format("INSERT INTO {} (pages) SELECT contents FROM {} WHERE id >> 32 = ?1",
                                     kGarbageTable, table_),
                         {int64_t{is_published ? kReplaced : kOwned}});
    connection.run_query(fmt::format("DROP TABLE {}", table_));
    connection.run_query(fmt::format("DELETE FROM {} WHERE id = ?1", kLoadTable), {id_});
  });
}

std::string LoadStore::read_row(int64_t key) {
  Connection& connection = context_.connection;
  if (!row_query_)
    row_query_ =
        connection.prepare_statement(fmt::format("SELECT contents FROM {} WHERE id = ?1", table_)).handle;
  sqlite3_bind_int64(row_query_.get(), 1, key);
  const absl::Cleanup reset = [&] { connection.reset_statement(row_query_.get()); };
  if (!connection.step_statement(row_query_.get())) return {};
  return std::get<Blob>(copy_value(sqlite3_column_value(row_query_.get(), 0))).bytes;
}

LoadState LoadStore::read_state() {
  return decode<LoadState>(read_row(kState));
}

void LoadStore::write_state(const LoadState& state) {
  Connection& connection = context_.connection;
  const RowObserver::Pause pause(context_.rows);
  const StatementHandle insert =
      connection.prepare_statement(fmt::format("REPLACE INTO {} VALUES (?1, ?2)", table_)).handle;
  const auto write_row = [&](int64_t key, std::string contents) {
    const Row values = {key, Blob{std::move(contents)}};
    bind_values(insert.get(), values);
    const absl::Cleanup reset = [&] { connection.reset_statement(insert.get()); };
    connection.step_statement(insert.get());
  };
  write_row(kState, encode(state));
  for (auto& [key, chunk] : chunks_) {
    if (std::exchange(chunk.is_changed, false)) write_row(key, chunk.pages.serialize());
  }
}

void LoadStore::record_violations() {
  const RowObserver::Pause pause(context_.rows);
  context_.connection.run_query(fmt::format("REPLACE INTO {} VALUES (?1, x'01')", table_),
                                {int64_t{kViolations << 32}});
}

LoadStore::Chunk& LoadStore::get_chunk(RowKind kind, storage::PageNumber number) {
  const int64_t key = kind << 32 | number / kChunkPageCount;
  auto found = chunks_.find(key);
  if (found == chunks_.end())
    found = chunks_.emplace(key, Chunk{storage::PageSet::deserialize(read_row(key))}).first;
  return found->second;
}

void LoadStore::set_owned(storage::PageNumber number, bool is_owned) {
  Chunk& chunk = get_chunk(kOwned, number);
  chunk.is_changed |= is_owned ? chunk.pages.insert(number) : chunk.pages.erase(number);
}

void LoadStore::add_replaced(storage::PageNumber number) {
  Chunk& chunk = get_chunk(kReplaced, number);
  chunk.is_changed |= chunk.pages.insert(number);
}

std::vector<std::pair<std::string, storage::PageNumber>> list_trees(TransactionContext& context,
                                                                    const std::string& table) {
  std::vector<std::pair<std::string, storage::PageNumber>> trees;
  context.connection.run_as_schema_edit([&] {
    for (const Row& row : context.connection.run_query(
             "SELECT name, rootpage FROM sqlite_schema WHERE tbl_name = ?1 COLLATE NOCASE AND rootpage != 0",
             {table}))
      trees.emplace_back(get_text(row[0]), static_cast<storage::PageNumber>(std::get<int64_t>(row[1])));
  });
  return trees;
}

bool abort_undone_loads(TransactionContext& context) {
  LoadLocks& locks = context.rows.get_load_locks();
  if (!locks.is_enforced()) return false;  // The client's node must still see which loads are unpublished.
  std::vector<LoadId> ids = locks.get_earlier_published_ids();
  std::erase_if(ids, [&](LoadId id) { return locks.find_load(id) == nullptr; });
  for (const LoadId id : ids) LoadStore(context, id).remove_load(/*is_published=*/false);
  return !ids.empty();
}

}  // namespace quorate::sql
