#pragma once

#include "sql/direct/btree_page.h"
#include "storage/pages/statement_pages.h"

namespace quorate::sql::direct {

// The pages from the root of a b-tree down to one of its cells.
struct BtreePath {
  static constexpr int kMaxDepth = 20;  // As in SQLite.

  struct Level {
    const uint8_t* page = nullptr;
    PageNumber number = 0;
    uint16_t index = 0;  // Of a cell. Above the last level, that of a child.
    bool is_written = false;
    storage::ContentId content_id = 0;  // When it was viewed. See StatementPages::View.
  };

  // Views and checks a page of the tree, other than the root unless `is_root`.
  Level view_level(PageNumber number, bool is_root) const {
    if (number <= storage::kHeaderPage) fall_back("malformed page");
    const auto [page, is_written, content_id] = pages->view_page(number);
    check_page(page, is_table, is_root);
    return {page, number, 0, is_written, content_id};
  }

  uint8_t* edit_level(Level& level) const {
    uint8_t* const page = pages->edit_page(level.number, level.page);
    level.page = page;
    level.is_written = true;
    return page;
  }

  Level& get_last() { return levels[depth]; }
  const Level& get_last() const { return levels[depth]; }

  storage::StatementPages* pages = nullptr;
  bool is_table = false;
  int depth = 0;
  Level levels[kMaxDepth];
};

// These change the last page of `path`, and then balance the tree. Afterwards `path` is invalid.

// Inserts `cell` at the last level's index. Its body must not point into a written page.
void insert_and_balance(BtreePath& path, const Cell& cell);
// The last page is not the root.
void balance_underfull_page(BtreePath& path);

// Whether `page` needs balance_underfull_page after it has lost `cell_bytes` more.
bool is_underfull_without(const uint8_t* page, size_t cell_bytes);

}  // namespace quorate::sql::direct
