// Splits and merges pages. journal/direct-page-splits.md has the rules that were tried, with their numbers.
#include "sql/direct/btree_path.h"

#include <cstring>

#include "base/cpu/cache_prefetch.h"

namespace quorate::sql::direct {
namespace {

using Level = BtreePath::Level;
using Boundaries = absl::InlinedVector<size_t, 4>;

// A full page moves cells to a sibling only if the two then have this much room. With less, they would soon
// be balanced again.
constexpr size_t kMinSharedFreeBytes = kUsableBytes / 16;

// Whether the cell between two pages moves to their parent. A table's leaves keep all cells.
size_t count_divider_cells(PageType type) {
  return type == PageType::kTableLeaf ? 0 : 1;
}

// Assigns cells to pages, which share them evenly. Returns the end of each page's cells.
class Distribution {
 public:
  Distribution(std::span<const Cell> cells, PageType type)
      : cell_count_(cells.size()), divider_count_(count_divider_cells(type)), capacity_(get_capacity(type)) {
    offsets_.reserve(cells.size() + 1);
    for (const Cell& cell : cells) offsets_.push_back(offsets_.back() + count_cell_bytes(cell, type));
  }

  // With `first_end`, the first page ends as near to that as it can.
  Boundaries find_ends(size_t min_page_count, std::optional<size_t> first_end) const {
    Boundaries ends = find_earliest_ends(min_page_count);
    const size_t page_count = ends.size();
    if (cell_count_ + divider_count_ < page_count * (1 + divider_count_)) fall_back("malformed page");
    for (size_t page_index = 0, begin = 0; page_index + 1 < page_count; ++page_index) {
      const size_t later_page_count = page_count - page_index - 1;
      const size_t even_bytes = (offsets_.back() - offsets_[begin]) / (later_page_count + 1);
      size_t end = page_index == 0 && first_end ? *first_end : find_last_end(begin, even_bytes);
      end = std::max({end, ends[page_index], begin + 1});
      end = std::min(
          {end, find_last_end(begin, capacity_), cell_count_ - later_page_count * (1 + divider_count_)});
      ends[page_index] = end;
      begin = end + divider_count_;
    }
    return ends;
  }

 private:
  // The ends if the pages are filled from the last to the first.
  Boundaries find_earliest_ends(size_t min_page_count) const {
    Boundaries ends{cell_count_};
    while (offsets_[ends.front()] > capacity_) {
      const size_t begin =
          std::ranges::lower_bound(offsets_, offsets_[ends.front()] - capacity_) - offsets_.begin();
      ends.insert(ends.begin(), begin - divider_count_);
    }
    if (ends.size() < min_page_count) ends.insert(ends.begin(), min_page_count - ends.size(), 0);
    return ends;
  }

  size_t find_last_end(size_t begin, size_t max_bytes) const {
    return std::ranges::upper_bound(offsets_, offsets_[begin] + max_bytes) - offsets_.begin() - 1;
  }

  const size_t cell_count_;
  const size_t divider_count_;
  const size_t capacity_;
  absl::InlinedVector<size_t, 128> offsets_{0};  // The bytes before each cell, and then all bytes.
};

// The body of the parent's cell for a page that ends with `cell`, in a table's leaf.
Bytes get_rowid_bytes(const Cell& cell) {
  const uint8_t* begin = cell.body.data();
  read_varint(begin);
  const uint8_t* end = begin;
  read_varint(end);
  return {begin, end};
}

class Balancer {
 public:
  explicit Balancer(BtreePath& path) : path_(path), pages_(*path.pages) {}

  void insert_at(int depth, const Cell& cell) {
    Level& level = path_.levels[depth];
    if (has_gap_for(level.page, cell)) return insert_cell(path_.edit_level(level), level.index, cell);
    const bool continues_run = level.index > 0 && is_newest_cell(level.page, level.index - 1);
    if (continues_run && depth != 0 && get_page_type(level.page) == PageType::kTableLeaf &&
        level.index == get_cell_count(level.page) &&
        count_free_bytes(level.page) < count_cell_bytes(cell, PageType::kTableLeaf))
      return append_leaf(depth, cell);
    Node node(level.page, level.is_written);
    node.cells.insert(node.cells.begin() + level.index, cell);
    store_node(depth, node, continues_run ? std::optional<size_t>(level.index + 1) : std::nullopt);
  }

  void merge_node(int depth, const Node& node) {
    const std::optional<Sibling> sibling = find_emptier_sibling(depth, node.type);
    redistribute(depth, node, sibling, 1, std::nullopt);
  }

 private:
  struct Sibling {
    Level level;
    bool is_left = false;
    size_t free_bytes = 0;
  };

  // Makes `node` the contents of the page at `depth`. `run_end` follows a new cell that continues a run of
  // ascending keys.
  void store_node(int depth, const Node& node, std::optional<size_t> run_end) {
    const size_t byte_count = node.count_bytes();
    if (byte_count <= get_capacity(node.type)) return write_page(path_.levels[depth].number, node);
    if (depth == 0) {
      deepen_tree(node.type);
      depth = 1;
    }
    if (run_end) return split_after_run(depth, node, *run_end);
    const std::optional<Sibling> sibling = find_emptier_sibling(depth, node.type);
    const bool has_room =
        sibling && sibling->free_bytes >= byte_count - get_capacity(node.type) + kMinSharedFreeBytes;
    redistribute(depth, node, sibling, has_room || !sibling ? 2 : 3, std::nullopt);
  }

  // Puts `cell` into a new leaf after the table's full one, which does not change.
  void append_leaf(int depth, const Cell& cell) {
    const Level& level = path_.levels[depth];
    Level& parent = path_.levels[depth - 1];
    const auto [number, page] = pages_.allocate_page();
    build_page(page, PageType::kTableLeaf, {&cell, 1}, 0);
    set_child(path_.edit_level(parent), parent.index, number);
    uint8_t rowid[kMaxVarintBytes];
    insert_at(depth - 1,
              {{rowid, write_varint(rowid, get_cell_rowid(level.page, level.index - 1))}, level.number});
  }

  // The run's page stays full. The cells after the run join the next page if they can.
  void split_after_run(int depth, const Node& node, size_t run_end) {
    size_t tail_bytes = 0;
    for (size_t index = run_end; index < node.cells.size(); ++index)
      tail_bytes += count_cell_bytes(node.cells[index], node.type);
    std::optional<Sibling> next =
        tail_bytes == 0 ? std::nullopt : find_sibling(depth, node.type, /*is_left=*/false);
    if (next && next->free_bytes < tail_bytes) next.reset();
    redistribute(depth, node, next, 2, run_end);
  }

  void write_page(PageNumber number, const Node& node) {
    build_page(pages_.edit_page(number, nullptr), node.type, node.cells, node.right_child);
  }

  // Gives the root one child, which takes the root's place in the path and has no contents yet.
  void deepen_tree(PageType root_type) {
    const auto [number, page] = pages_.allocate_page();
    Level& root = path_.levels[0];
    uint8_t* const root_page = pages_.edit_page(root.number, nullptr);
    build_page(root_page, path_.is_table ? PageType::kTableInterior : PageType::kIndexInterior, {}, number);
    build_page(page, root_type, {}, 0);
    root = {root_page, root.number, 0, true};
    path_.levels[1] = {page, number, 0, true};
  }

  std::optional<Sibling> find_sibling(int depth, PageType type, bool is_left) {
    const Level& parent = path_.levels[depth - 1];
    if (parent.index == (is_left ? 0 : get_cell_count(parent.page))) return std::nullopt;
    const PageNumber number = get_child(parent.page, is_left ? parent.index - 1 : parent.index + 1);
    const Level level = path_.view_level(number, /*is_root=*/false);
    if (get_page_type(level.page) != type ||
        std::ranges::count(std::span(path_.levels, depth + 1), number, &Level::number) != 0)
      fall_back("malformed page");
    return Sibling{level, is_left, count_free_bytes(level.page)};
  }

  std::optional<Sibling> find_emptier_sibling(int depth, PageType type) {
    const std::optional<Sibling> left = find_sibling(depth, type, /*is_left=*/true);
    const std::optional<Sibling> right = find_sibling(depth, type, /*is_left=*/false);
    return !right || (left && left->free_bytes >= right->free_bytes) ? left : right;
  }

  // Spreads the cells of `node` and of `sibling` over at least `min_page_count` pages.
  void redistribute(int depth, const Node& node, const std::optional<Sibling>& sibling, size_t min_page_count,
                    std::optional<size_t> first_end) {
    Level& parent_level = path_.levels[depth - 1];
    const PageNumber number = path_.levels[depth].number;
    if (!sibling) {
      const CellList dividers =
          write_pages(node.type, node.cells, node.right_child, 0, number, min_page_count, first_end);
      return insert_dividers(depth - 1, dividers);
    }
    prefetch_transient_block<kPageBytes>(sibling->level.page);
    const Node sibling_node(sibling->level.page, sibling->level.is_written);
    const Node& left = sibling->is_left ? sibling_node : node;
    const Node& right = sibling->is_left ? node : sibling_node;
    const size_t divider_index = parent_level.index - sibling->is_left;
    const Cell divider = get_cell(parent_level.page, divider_index);
    const std::vector<uint8_t> divider_body(divider.body.begin(), divider.body.end());
    CellList cells;
    cells.reserve(left.cells.size() + 1 + right.cells.size());
    cells.assign(left.cells.begin(), left.cells.end());
    if (count_divider_cells(node.type) != 0) cells.push_back({divider_body, left.right_child});
    cells.insert(cells.end(), right.cells.begin(), right.cells.end());
    const CellList dividers =
        write_pages(node.type, cells, right.right_child, divider.child,
                    sibling->is_left ? number : sibling->level.number, min_page_count, first_end);
    remove_cell(path_.edit_level(parent_level), divider_index);
    parent_level.index = divider_index;
    dividers.empty() ? balance_smaller_parent(depth - 1) : insert_dividers(depth - 1, dividers);
  }

  void insert_dividers(int depth, const CellList& dividers) {
    if (dividers.size() == 1) return insert_at(depth, dividers[0]);
    const Level& level = path_.levels[depth];
    Node node(level.page, level.is_written);
    node.cells.insert(node.cells.begin() + level.index, dividers.begin(), dividers.end());
    store_node(depth, node, std::nullopt);
  }

  // Returns the parent's cells for all pages but the last, which keeps `last_number`, so that the parent's
  // pointer to it stays right. `spare_number` is 0, or another page, which is reused or freed.
  CellList write_pages(PageType type, std::span<const Cell> cells, PageNumber right_child,
                       PageNumber spare_number, PageNumber last_number, size_t min_page_count,
                       std::optional<size_t> first_end) {
    const Boundaries ends = Distribution(cells, type).find_ends(min_page_count, first_end);
    CellList dividers;
    size_t begin = 0;
    for (const size_t end : std::span(ends).first(ends.size() - 1)) {
      const PageNumber number =
          spare_number != 0 ? std::exchange(spare_number, 0) : pages_.allocate_page().first;
      build_page(pages_.edit_page(number, nullptr), type, cells.subspan(begin, end - begin),
                 cells[end].child);
      dividers.push_back(
          {type == PageType::kTableLeaf ? get_rowid_bytes(cells[end - 1]) : cells[end].body, number});
      begin = end + count_divider_cells(type);
    }
    build_page(pages_.edit_page(last_number, nullptr), type, cells.subspan(begin), right_child);
    if (spare_number != 0) pages_.free_page(spare_number);
    return dividers;
  }

  // The page at `depth` has lost a child. A root with only one takes that child's contents.
  void balance_smaller_parent(int depth) {
    Level& level = path_.levels[depth];
    if (depth != 0 && is_underfull_without(level.page, 0))
      return merge_node(depth, Node(level.page, level.is_written));
    if (get_cell_count(level.page) != 0) return;
    const PageNumber child = get_child(level.page, 0);
    std::memcpy(path_.edit_level(level), pages_.view_page(child).contents, kPageBytes);
    pages_.free_page(child);
  }

  BtreePath& path_;
  storage::StatementPages& pages_;
};

}  // namespace

void insert_and_balance(BtreePath& path, const Cell& cell) {
  Balancer(path).insert_at(path.depth, cell);
}

bool is_underfull_without(const uint8_t* page, size_t cell_bytes) {
  const size_t capacity = get_capacity(get_page_type(page));
  return count_free_bytes(page) + cell_bytes > capacity - capacity / 3;
}

void balance_underfull_page(BtreePath& path) {
  const Node node(path.get_last().page, path.get_last().is_written);
  Balancer(path).merge_node(path.depth, node);
}

}  // namespace quorate::sql::direct
