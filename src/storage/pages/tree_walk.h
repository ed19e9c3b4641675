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
  // Returns up to `max_count` further pages, or fewer if they are overflow pages. No later call reads them,
  // so they may be freed. Omits what lies below a malformed page, or below one of the ascending
  // `unreadable_pages`. Throws as PageTransaction::read_page does.
  std::vector<PageNumber> take_pages(PageTransaction& transaction, size_t max_count,
                                     std::span<const PageNumber> unreadable_pages);
  // Starts to load about the next `page_count` pages, as far as the cached ones name them. Reads no page from
  // disk.
  void load_next_pages(const PageTransaction& transaction, size_t page_count) const;

  std::vector<Level> path;  // Starts at the root.
};

}  // namespace quorate::storage
