#include "sql/schema/relation_size.h"

#include "base/sqlstate.h"
#include "sql/direct/btree_page.h"
#include "sql/direct/fallback.h"

namespace quorate::sql {
namespace {

using direct::check_page, direct::Fallback, direct::get_cell_count, direct::get_child, direct::get_page_type,
    direct::get_payload, direct::is_leaf, direct::kOverflowDataBytes, direct::PageType, direct::Payload,
    storage::kPageBytes, storage::PageNumber;

constexpr size_t kMaxSampledLeafCount = 1024;
constexpr int kMaxDepth = 20;

// Reads `leaf_budget` leaves at most, evenly spaced.
double estimate_page_count(storage::PageTransaction& pages, PageNumber number, size_t leaf_budget,
                           int depth) {
  storage::PageBytes buffer;
  pages.read_page(number, buffer);
  const auto* page = reinterpret_cast<const uint8_t*>(buffer.data());
  const PageType type = get_page_type(page);
  check_page(page, type == PageType::kTableInterior || type == PageType::kTableLeaf, /*is_root=*/depth == 0);
  size_t own_page_count = 1;
  for (size_t index = 0; type != PageType::kTableInterior && index < get_cell_count(page); ++index) {
    const Payload payload = get_payload(page, index);
    own_page_count +=
        (payload.size - payload.local_bytes.size() + kOverflowDataBytes - 1) / kOverflowDataBytes;
  }
  if (is_leaf(type) || depth == kMaxDepth) return static_cast<double>(own_page_count);
  const size_t child_count = get_cell_count(page) + 1;
  const size_t sample_count = std::min(child_count, leaf_budget);
  double sampled_page_count = 0;
  for (size_t index = 0; index < sample_count; ++index) {
    sampled_page_count +=
        estimate_page_count(pages, get_child(page, (2 * index + 1) * child_count / (2 * sample_count)),
                            leaf_budget / sample_count, depth + 1);
  }
  return static_cast<double>(own_page_count) +
         sampled_page_count * static_cast<double>(child_count) / static_cast<double>(sample_count);
}

// SQLite names the index of a key by its position. A key that is the rowid has none, and gives the empty
// text.
std::string find_sqlite_name(TransactionContext& context, const CatalogRelation& relation) {
  if (relation.entry.kind != ObjectKind::kIndex || relation.entry.parent_oid != 0) return relation.entry.name;
  for (const Row& index : context.connection.run_query(
           "SELECT name FROM pragma_index_list(?1) WHERE origin <> 'c'", {relation.table->entry.name})) {
    const auto is_column = [](const Row& row, const IndexKey& key) {
      return equals_ignoring_case(get_text(row[2]), key.column);
    };
    if (std::ranges::equal(run_pragma(context.connection, "index_info", get_text(index[0])),
                           relation.index.keys, is_column))
      return get_text(index[0]);
  }
  return "";
}

}  // namespace

int64_t measure_relation(TransactionContext& context, const CatalogRelation& relation) {
  if (!context.is_read_only)
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "the size of a relation is not available in a transaction that writes");
  const storage::PageNumber root = context.connection.find_root_page(find_sqlite_name(context, relation));
  try {
    return root == 0 ? 0
                     : std::llround(estimate_page_count(context.connection.get_pages(), root,
                                                        kMaxSampledLeafCount, 0)) *
                           int64_t{kPageBytes};
  } catch (const Fallback&) {
    throw SqlException(sqlstate::kDataCorrupted,
                       "a page of the relation " + relation.entry.name + " is malformed");
  }
}

}  // namespace quorate::sql
