#include "sql/direct/path_comparison.h"

#include <set>

#include "sql/direct/tree_summary.h"
#include "sqlite/nondeterministic_error.h"

namespace quorate::sql::direct {
namespace {

void hash_row(Hasher& hasher, std::span<const Datum> row) {
  for (const Datum& datum : row) hasher.add_values(copy_datum(datum));
}

}  // namespace

PathComparison::PathComparison(TransactionContext& context, const Program& program,
                               storage::StatementPages& pages)
    : context_(context), program_(program), pages_(pages) {
  if (program.is_write) pages.log_accesses(accessed_pages_);
}

void PathComparison::add_direct_row(std::span<const Datum> row) {
  hash_row(direct_rows_, row);
}

void PathComparison::check_on_sqlite(const Outcome& outcome,
                                     absl::FunctionRef<uint64_t(RowSink)> run_on_sqlite) {
  Connection& connection = context_.connection;
  pages_.release_views();
  const Digest direct_effects = context_.effects.get_digest();
  const bool had_violation = context_.rows.has_violation();
  const int64_t last_rowid = outcome.last_rowid.value_or(sqlite3_last_insert_rowid(connection.get_handle()));
  context_.effects.roll_back_to_savepoint();
  context_.rows.restart_statement();
  connection.get_call_journal().start_replay();

  storage::PageTransaction sqlite_pages(connection.get_pages(), pages_);
  Hasher sqlite_rows;
  try {
    connection.run_on_other_pages(sqlite_pages,
                                  [&] { run_on_sqlite([&](auto row) { hash_row(sqlite_rows, row); }); });
  } catch (const SqlException& exception) {
    require(false, fmt::format("success: SQLite reports \"{}\"", exception.what()));
  }
  require(sqlite_rows.take_digest() == direct_rows_.take_digest(), "result");
  require(!connection.get_call_journal().has_unreplayed_call(), "function calls");
  require(context_.effects.get_digest() == direct_effects && context_.rows.has_violation() == had_violation,
          "observed rows");
  require(sqlite3_last_insert_rowid(connection.get_handle()) == last_rowid, "last rowid");
  if (!program_.is_write) return;
  require(sqlite3_changes64(connection.get_handle()) == outcome.change_count, "change count");
  call_external([&] { check_trees(sqlite_pages); });
}

void PathComparison::check_trees(storage::PageTransaction& sqlite_pages) {
  PageNumberSet visited(accessed_pages_.begin(), accessed_pages_.end());
  for (const PageNumber number : pages_.get_allocated_pages()) visited.insert(number);
  std::set<std::pair<PageNumber, bool>> trees;
  for (const Instruction& instruction : program_.instructions) {
    if (instruction.opcode == Opcode::kOpen && instruction.flags != 0)
      trees.emplace(instruction.p2, static_cast<const KeyOrder*>(instruction.object)->is_table());
  }
  const auto read_earlier = [&](PageNumber number, storage::PageSpan page) {
    pages_.read_earlier_page(number, page);
  };
  const auto read_direct = [&](PageNumber number, storage::PageSpan page) {
    context_.connection.get_pages().read_page(number, page);
  };
  const auto read_sqlite = [&](PageNumber number, storage::PageSpan page) {
    sqlite_pages.read_page(number, page);
  };
  std::vector<PageNumber> expected_pages(pages_.get_allocated_pages().begin(),
                                         pages_.get_allocated_pages().end());
  std::vector<PageNumber> actual_pages(pages_.get_freed_pages().begin(), pages_.get_freed_pages().end());
  for (const auto& [root, is_table] : trees) {
    TreeSummary earlier;
    try {
      earlier = summarize_tree(root, is_table, visited, read_earlier);
    } catch (const Fallback&) {
      return;  // The tree was malformed before.
    }
    try {
      const TreeSummary direct = summarize_tree(root, is_table, visited, read_direct);
      require(direct.contents == summarize_tree(root, is_table, visited, read_sqlite).contents,
              fmt::format("entries of the tree at page {}", root));
      expected_pages.insert(expected_pages.end(), earlier.pages.begin(), earlier.pages.end());
      actual_pages.insert(actual_pages.end(), direct.pages.begin(), direct.pages.end());
    } catch (const Fallback& defect) {
      require(false, fmt::format("structure of the tree at page {}: {}", root, defect.reason));
    }
  }
  std::ranges::sort(expected_pages);
  std::ranges::sort(actual_pages);
  require(expected_pages == actual_pages, "number of used pages");
}

void PathComparison::require(bool condition, std::string_view subject) const {
  if (condition) return;
  abort_on_failed_check(fmt::format("the direct path equals SQLite in the {}, for: {}", subject,
                                    sqlite3_sql(program_.statement)),
                        std::source_location::current());
}

}  // namespace quorate::sql::direct
