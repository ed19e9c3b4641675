// One page of a b-tree in SQLite's format, other than page 1. After check_page, no function accesses memory
// outside the page, whatever its bytes are: a malformed page throws Fallback or gives an arbitrary result.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "sql/direct/key_order.h"
#include "storage/pages/page_format.h"

namespace quorate::sql::direct {

using storage::kPageBytes;
using storage::PageNumber;

constexpr size_t kUsableBytes = kPageBytes - storage::kTrailerBytes;
constexpr size_t kPageNumberBytes = 4;
constexpr size_t kOverflowDataBytes = kUsableBytes - kPageNumberBytes;
static_assert(storage::kTrailerBytes >= kRecordSlackBytes);

enum class PageType : uint8_t { kIndexInterior = 2, kTableInterior = 5, kIndexLeaf = 10, kTableLeaf = 13 };

inline PageType get_page_type(const uint8_t* page) {
  return static_cast<PageType>(page[0]);
}

inline bool is_leaf(PageType type) {
  return type >= PageType::kIndexLeaf;
}

inline bool is_leaf(const uint8_t* page) {
  return is_leaf(get_page_type(page));
}

inline size_t get_cell_count(const uint8_t* page) {
  return boost::endian::load_big_u16(page + 3);
}

// The bytes that a page has for cells and their pointers.
inline size_t get_capacity(PageType type) {
  return kUsableBytes - (is_leaf(type) ? 8 : 12);
}

// Only a root that is a leaf may be empty.
void check_page(const uint8_t* page, bool is_table, bool is_root);

struct Cell {
  Bytes body;            // All that follows the child pointer.
  PageNumber child = 0;  // In an interior page.
};

// The part of a page's capacity that `cell` takes.
inline size_t count_cell_bytes(const Cell& cell, PageType type) {
  return 2 + (is_leaf(type) ? std::max<size_t>(cell.body.size(), 4) : kPageNumberBytes + cell.body.size());
}

struct Payload {
  Bytes local_bytes;
  size_t size = 0;

  bool has_overflow() const { return size > local_bytes.size(); }
  PageNumber get_first_overflow_page() const {
    return boost::endian::load_big_u32(local_bytes.data() + local_bytes.size());
  }
};

// How many bytes of a payload stay in its cell.
size_t count_local_bytes(size_t payload_size, bool is_table);

// Each `index` is below the cell count. For get_child it may equal that, and then names the rightmost child.
Cell get_cell(const uint8_t* page, size_t index);
PageNumber get_child(const uint8_t* page, size_t index);
int64_t get_cell_rowid(const uint8_t* page, size_t index);
// The page is not an interior page of a table.
Payload get_payload(const uint8_t* page, size_t index);
// Includes the fragments between cells.
size_t count_free_bytes(const uint8_t* page);
// Whether the cell is the one that was stored last.
bool is_newest_cell(const uint8_t* page, size_t index);

struct SearchKey {
  std::span<const Datum> fields;
  const KeyOrder& order;
  // Compares a payload with `fields` if its local bytes do not suffice.
  absl::FunctionRef<int(const Payload&)> compare_with_overflow;
};

struct SearchResult {
  size_t index = 0;  // Of the first cell that is not below the key.
  bool is_found = false;
};

SearchResult search_table_page(const uint8_t* page, int64_t rowid);
// An entry that starts with `key` counts as above it if `tie_order` is 1, and as below it if that is -1.
SearchResult search_index_page(const uint8_t* page, const SearchKey& key, int tie_order);
int compare_cell(const uint8_t* page, size_t index, const SearchKey& key);

// A binary search of search_pages_together.
struct GroupedSearch {
  const uint8_t* page = nullptr;  // It need not have passed check_page.
  std::span<const Datum> fields;  // For a table, an integer.
  const KeyOrder* order = nullptr;
  int tie_order = 1;  // See search_index_page. It is not 0.
  // `begin` becomes SearchResult::index, which may be wrong beside a key with an overflow page.
  uint32_t begin = 0;
  uint32_t end = 0;
  bool has_tie = false;  // A compared cell starts with `fields`, or has an overflow page and may do so.
  const uint8_t* middle_cell = nullptr;
};
// Advances the searches in turn, so that their cache misses overlap.
void search_pages_together(std::span<GroupedSearch> searches);

// Whether insert_cell has room for `cell` without moving others.
bool has_gap_for(const uint8_t* page, const Cell& cell);
void insert_cell(uint8_t* page, size_t index, const Cell& cell);
void set_child(uint8_t* page, size_t index, PageNumber child);
// Leaves the free space in one piece.
void remove_cell(uint8_t* page, size_t index);
// Writes every byte of `page`. The cells must fit, and must not point into it.
void build_page(uint8_t* page, PageType type, std::span<const Cell> cells, PageNumber right_child);

using CellList = absl::InlinedVector<Cell, 64>;

// The cells of a page, in a form that may be too large for one.
struct Node {
  // With `copies_page`, the node stays valid when the page changes.
  Node(const uint8_t* page, bool copies_page);
  Node(const Node&) = delete;

  size_t count_bytes() const;

  PageType type;
  CellList cells;
  PageNumber right_child = 0;

 private:
  uint8_t copy_[kPageBytes];
};

}  // namespace quorate::sql::direct
