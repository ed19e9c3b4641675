#include "sql/schema/tree_sample.h"

#include <random>

#include "base/sqlstate.h"
#include "sql/direct/btree_page.h"

// From patches/sqlite/write-during-index-build.patch. It needs an open transaction, and returns a result
// code.
extern "C" int sqlite3_copy_page(sqlite3* handle, unsigned number, void* output);

namespace quorate::sql {
namespace {

using direct::PageType;

constexpr int kMaxDepth = 20;

void sample_subtree(Connection& connection, storage::PageNumber number, size_t max_leaf_count, int depth,
                    SampledPage sampled, std::mt19937& random, SampledPageVisitor visitor) {
  storage::PageBytes buffer;
  connection.check_result(sqlite3_copy_page(connection.get_handle(), number, buffer.data()));
  const auto* page = reinterpret_cast<const uint8_t*>(buffer.data());
  const PageType type = direct::get_page_type(page);
  direct::check_page(page, type == PageType::kTableInterior || type == PageType::kTableLeaf,
                     /*is_root=*/depth == 0);
  sampled.page = page;
  visitor(sampled);
  if (direct::is_leaf(type) || depth == kMaxDepth) return;
  const size_t child_count = direct::get_cell_count(page) + 1;
  const size_t sample_count = std::min(child_count, max_leaf_count);
  const double weight = sampled.weight * static_cast<double>(child_count) / static_cast<double>(sample_count);
  for (size_t index = 0; index < sample_count; ++index) {
    const size_t begin = index * child_count / sample_count;
    const size_t end = (index + 1) * child_count / sample_count;
    // A fixed stride could match a period of the keys.
    const size_t child_index = begin + random() % (end - begin);
    sample_subtree(connection, direct::get_child(page, child_index), max_leaf_count / sample_count, depth + 1,
                   {.weight = weight, .parent = page, .child_index = child_index}, random, visitor);
  }
}

}  // namespace

void sample_tree(Connection& connection, storage::PageNumber root, const std::string& relation,
                 size_t max_leaf_count, SampledPageVisitor visitor) {
  std::mt19937 random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): an unchanged tree gives the same sample.
  // Only SQLite's cache has the pages that the transaction has changed. The query keeps that readable.
  const StatementHandle query = connection.prepare_statement("SELECT 1 FROM sqlite_schema").handle;
  connection.step_statement(query.get());
  try {
    sample_subtree(connection, root, max_leaf_count, /*depth=*/0, {}, random, visitor);
  } catch (const direct::Fallback&) {
    throw SqlException(sqlstate::kDataCorrupted, "a page of the relation " + relation + " is malformed");
  }
}

}  // namespace quorate::sql
