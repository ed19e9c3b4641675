#include "sql/schema/relation_size.h"

#include "base/sqlstate.h"
#include "sql/direct/btree_page.h"
#include "sql/schema/tree_sample.h"

namespace quorate::sql {
namespace {

using direct::kOverflowDataBytes;

constexpr size_t kMaxSampledLeafCount = 1024;

size_t count_overflow_pages(const uint8_t* page) {
  if (direct::get_page_type(page) == direct::PageType::kTableInterior) return 0;
  size_t page_count = 0;
  for (size_t index = 0; index < direct::get_cell_count(page); ++index) {
    const direct::Payload payload = direct::get_payload(page, index);
    page_count += (payload.size - payload.local_bytes.size() + kOverflowDataBytes - 1) / kOverflowDataBytes;
  }
  return page_count;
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
  if (root == 0) return 0;
  double page_count = 0;
  sample_tree(context.connection.get_pages(), root, relation.entry.name, kMaxSampledLeafCount,
              [&](const SampledPage& sampled) {
                page_count += sampled.weight * static_cast<double>(1 + count_overflow_pages(sampled.page));
              });
  return std::llround(page_count) * int64_t{storage::kPageBytes};
}

}  // namespace quorate::sql
