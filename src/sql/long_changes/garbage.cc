#include "sql/long_changes/garbage.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "sql/long_changes/change_claims.h"
#include "storage/pages/page_set.h"
#include "storage/pages/statement_pages.h"
#include "storage/pages/tree_walk.h"

// From patches/sqlite/move-tree.patch. Both need an explicit transaction, and return a result code.
extern "C" {
// Subtracts the pages below `root` from `*remaining_count`, and stops once that is negative.
int sqlite3_count_tree_pages(sqlite3*, unsigned int root, sqlite3_int64* remaining_count);
// Copies the page `root` to a new one, and makes it the root of an empty tree.
int sqlite3_move_tree(sqlite3*, unsigned int root, unsigned int* new_root);
}

namespace quorate::sql {
namespace {

using storage::PageNumber;

// SQLite frees smaller trees itself.
constexpr int64_t kMaxUndetachedPageCount = 256;
// Of one step. Only a page's contents tell whether it has overflow pages, so a tree's pages are read.
constexpr size_t kMaxTreePageCount = 256;
constexpr size_t kLoadedStepCount = 3;
constexpr size_t kMaxListedPageCount = 4096;
constexpr int kMaxRowCount = 64;

std::vector<PageNumber> list_roots(Connection& connection, const std::string& name) {
  std::vector<PageNumber> roots{connection.find_root_page(name)};
  for (const Row& index : run_pragma(connection, "index_list", name))
    roots.push_back(connection.find_root_page(get_text(index[1])));
  std::erase(roots, 0);  // The key of a WITHOUT ROWID table has no tree of its own.
  return roots;
}

void detach_trees(TransactionContext& context, const std::string& name) {
  Connection& connection = context.connection;
  for (const PageNumber root : list_roots(connection, name)) {
    PageNumber new_root = 0;
    connection.check_result(sqlite3_move_tree(connection.get_handle(), root, &new_root));
    discard_tree(context, new_root);
  }
}

}  // namespace

void create_garbage_table(TransactionContext& context) {
  context.connection.run_as_ddl([&] {
    context.connection.run_query(fmt::format(
        "CREATE TABLE IF NOT EXISTS {} (id INTEGER PRIMARY KEY, pages BLOB, tree BLOB)", kGarbageTable));
  });
}

bool has_more_pages(TransactionContext& context, const std::string& name, int64_t page_count) {
  Connection& connection = context.connection;
  connection.start_deferred_transaction();
  sqlite3_int64 remaining_count = page_count;
  return std::ranges::any_of(list_roots(connection, name), [&](PageNumber root) {
    connection.check_result(sqlite3_count_tree_pages(connection.get_handle(), root, &remaining_count));
    return remaining_count < 0;
  });
}

void detach_large_trees(TransactionContext& context, const std::string& name) {
  if (!has_more_pages(context, name, kMaxUndetachedPageCount)) return;
  Connection& connection = context.connection;
  for (const Row& table : connection.run_query(
           "SELECT tbl_name FROM sqlite_schema WHERE name = ?1 COLLATE NOCASE AND type != 'trigger'", {name}))
    context.rows.get_load_locks().check_change(get_text(table[0]), TableLockMode::kPrimaryKeys);
  undo_table_changes(context, name);
  detach_trees(context, name);
}

void drop_hidden_index(TransactionContext& context, const std::string& name) {
  if (has_more_pages(context, name, kMaxUndetachedPageCount)) detach_trees(context, name);
  context.connection.run_query("DROP INDEX IF EXISTS " + quote_identifier(name));
}

void discard_tree(TransactionContext& context, PageNumber root) {
  const RowObserver::Pause pause(context.rows);
  create_garbage_table(context);
  context.connection.run_query(fmt::format("INSERT INTO {} (tree) VALUES (?1)", kGarbageTable),
                               {Blob{encode(storage::TreeWalk{{{.page = {root}}}})}});
}

bool has_garbage(TransactionContext& context) {
  return has_internal_table(context.connection, kGarbageTable) &&
         !context.connection.run_query(fmt::format("SELECT 1 FROM {} LIMIT 1", kGarbageTable)).empty();
}

void free_garbage(TransactionContext& context, std::span<const PageNumber> unreadable_pages) {
  Connection& connection = context.connection;
  if (!has_garbage(context)) return;
  Value last_id;
  storage::TreeWalk walk;
  {
    const std::vector<Row> rows = connection.run_query(
        fmt::format("SELECT id, pages, tree FROM {} LIMIT {}", kGarbageTable, kMaxRowCount));
    storage::StatementPages pages(connection.get_pages());
    size_t tree_page_count = 0;
    for (const Row& row : rows) {
      if (pages.get_freed_pages().size() >= kMaxListedPageCount || !walk.is_finished()) break;
      last_id = row[0];
      if (const auto* tree = std::get_if<Blob>(&row[2])) {
        walk = decode<storage::TreeWalk>(tree->bytes);
        for (const PageNumber number :
             walk.take_pages(connection.get_pages(), kMaxTreePageCount - tree_page_count, unreadable_pages)) {
          pages.free_page(number);
          ++tree_page_count;
        }
        continue;
      }
      for (const PageNumber number : storage::PageSet::deserialize(std::get<Blob>(row[1]).bytes).list_pages())
        pages.free_page(number);
    }
    pages.commit_changes();
  }
  // A follower that waited for the disk here would delay all later votes.
  walk.load_next_pages(connection.get_pages(), kLoadedStepCount * kMaxTreePageCount);
  const RowObserver::Pause pause(context.rows);
  connection.run_query(fmt::format("DELETE FROM {} WHERE id <= ?1", kGarbageTable), {last_id});
  if (walk.is_finished()) return;
  connection.run_query(fmt::format("INSERT INTO {} (id, tree) VALUES (?1, ?2)", kGarbageTable),
                       {last_id, Blob{encode(walk)}});
}

}  // namespace quorate::sql
