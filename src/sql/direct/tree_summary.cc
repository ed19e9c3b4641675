#include "sql/direct/tree_summary.h"

#include "sql/direct/btree_path.h"
#include "sql/hasher.h"

namespace quorate::sql::direct {
namespace {

std::string_view get_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// The rowids of a subtree are above `low` and at most `high`.
struct RowidBounds {
  std::optional<int64_t> low;
  std::optional<int64_t> high;
};

class TreeWalker {
 public:
  TreeWalker(bool is_table, const PageNumberSet& visited, PageReader read_page)
      : is_table_(is_table), visited_(visited), read_page_(read_page) {}

  TreeSummary summarize(PageNumber root) && {
    visit_subtree(root, 0, {});
    return {hasher_.take_digest(), std::move(pages_)};
  }

 private:
  bool is_visited(PageNumber number) const {
    return visited_.contains(number) || number > storage::kPrivatePageBase;
  }

  const uint8_t* read_page(PageNumber number, storage::PageBytes& buffer) {
    if (number <= storage::kHeaderPage) fall_back("invalid page number");
    read_page_(number, buffer);
    pages_.push_back(number);
    return reinterpret_cast<const uint8_t*>(buffer.data());
  }

  void visit_subtree(PageNumber number, int depth, RowidBounds bounds) {
    if (!is_visited(number)) return hasher_.add_values('s', number, bounds.low, bounds.high);
    if (depth == BtreePath::kMaxDepth) fall_back("cycle");
    storage::PageBytes buffer;
    const uint8_t* const page = read_page(number, buffer);
    check_page(page, is_table_, /*is_root=*/depth == 0);
    const Node node(page, /*copies_page=*/false);
    check_space(page, node);
    if (is_leaf(page) && std::exchange(leaf_depth_, depth).value_or(depth) != depth)
      fall_back("uneven depth");
    for (size_t index = 0; index < node.cells.size(); ++index) {
      const std::optional<int64_t> rowid =
          is_table_ ? std::optional(get_cell_rowid(page, index)) : std::nullopt;
      if (rowid && (rowid <= bounds.low || (bounds.high && rowid > bounds.high)))
        fall_back("rowid out of order");
      if (!is_leaf(page)) visit_subtree(node.cells[index].child, depth + 1, {bounds.low, rowid});
      if (node.type != PageType::kTableInterior) visit_entry(rowid, get_payload(page, index));
      bounds.low = rowid;
    }
    if (!is_leaf(page)) visit_subtree(node.right_child, depth + 1, bounds);
  }

  static void check_space(const uint8_t* page, const Node& node) {
    if (node.count_bytes() + count_free_bytes(page) != get_capacity(node.type))
      fall_back("lost bytes in a page");
    CellList cells = node.cells;
    std::ranges::sort(cells, {}, [](const Cell& cell) { return cell.body.data(); });
    for (size_t index = 1; index < cells.size(); ++index) {
      if (cells[index - 1].body.data() + count_cell_bytes(cells[index - 1], node.type) - 2 >
          cells[index].body.data())
        fall_back("overlapping cells");
    }
  }

  void visit_entry(std::optional<int64_t> rowid, const Payload& payload) {
    hasher_.add_values('e', rowid, payload.size, get_text(payload.local_bytes));
    if (!payload.has_overflow()) return;
    PageNumber number = payload.get_first_overflow_page();
    if (!is_visited(number)) return hasher_.add_values('o', number);
    for (size_t offset = payload.local_bytes.size(); offset < payload.size; offset += kOverflowDataBytes) {
      storage::PageBytes buffer;
      const uint8_t* const page = read_page(number, buffer);
      hasher_.add_values(
          get_text({page + kPageNumberBytes, std::min(kOverflowDataBytes, payload.size - offset)}));
      number = boost::endian::load_big_u32(page);
    }
    if (number != 0) fall_back("long overflow chain");
  }

  const bool is_table_;
  const PageNumberSet& visited_;
  const PageReader read_page_;
  Hasher hasher_;
  std::vector<PageNumber> pages_;
  std::optional<int> leaf_depth_;
};

}  // namespace

TreeSummary summarize_tree(PageNumber root, bool is_table, const PageNumberSet& visited,
                           PageReader read_page) {
  return TreeWalker(is_table, visited, read_page).summarize(root);
}

}  // namespace quorate::sql::direct
