#pragma once

#include "storage/pages/page_links.h"
#include "storage/pages/page_transaction.h"

namespace quorate::storage {

// A position in a b-tree that no longer changes, from which later transactions list its remaining pages. Its
// size is bounded by the tree's depth. Can be encoded with base/codec.h.
struct TreeWalk {
  struct Level {
    PageReference page;
    uint32_t link_index = 0;  // The pages below its earlier links have been taken.
  };

  bool is_finished() const { return path.empty(); }
  // Returns up to `max_count` further pages, overflow pages included. No later call reads them, so they may
  // be freed. Omits what lies below a malformed page. Throws as PageTransaction::read_page does.
  std::vector<PageNumber> take_pages(PageTransaction& transaction, size_t max_count);

  std::vector<Level> path;  // Starts at the root.
};

}  // namespace quorate::storage
