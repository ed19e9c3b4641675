#include "sql/schema/relation_size.h"

#include "base/sqlstate.h"
#include "sql/direct/btree_page.h"
#include "sql/schema/tree_sample.h"

namespace quorate::sql {
namespace {

using direct::kOverflowDataBytes;

constexpr size_t kMaxSampledLeafCount = 1024;
constexpr size_t kRoughSampledLeafCount = 8;

size_t count_overflow_pages(const uint8_t* page) {
  if (direct::get_page_type(page) == direct::PageType::kTableInterior) return 0;
  size_t page_count = 0;
  for (size_t index = 0; index < direct::get_cell_count(page); ++index) {
    const direct::Payload payload = direct::get_payload(page, index);
    page_count += (payload.size - payload.local_bytes.size() + kOverflowDataBytes - 1) / kOverflowDataBytes;
  }
  return page_count;
}

TableSize estimate_tree(Connection& connection, const std::string& name, size_t max_leaf_count) {
  const storage::PageNumber root = connection.find_root_page(name);
  if (root == 0) return {};
  double page_count = 0;
  double row_count = 0;
  sample_tree(connection, root, name, max_leaf_count, [&](const SampledPage& sampled) {
    page_count += sampled.weight * static_cast<double>(1 + count_overflow_pages(sampled.page));
    if (direct::get_page_type(sampled.page) != direct::PageType::kTableInterior)
      row_count += sampled.weight * static_cast<double>(direct::get_cell_count(sampled.page));
  });
  return {static_cast<uint64_t>(std::llround(page_count)) * storage::kPageBytes,
          static_cast<uint64_t>(std::llround(row_count))};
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
  return static_cast<int64_t>(
      estimate_tree(context.connection, find_sqlite_name(context, relation), kMaxSampledLeafCount)
          .byte_count);
}

TableSize estimate_table_size(TransactionContext& context, const std::string& table) {
  return estimate_tree(context.connection, table, kRoughSampledLeafCount);
}

}  // namespace quorate::sql
