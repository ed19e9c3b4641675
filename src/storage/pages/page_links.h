// Separates a B-tree or overflow page into the page numbers that it holds, which differ between replicas, and
// the rest, which does not. See "Database File Format" in SQLite's documentation.
#pragma once

#include <string>
#include <vector>

#include "storage/pages/page.h"

namespace quorate::storage {

struct PageReference {
  PageNumber number = 0;
  bool is_overflow = false;  // Otherwise it is a B-tree page.
};

struct PageLinks {
  std::vector<PageReference> references;  // In the order of the cells.
  std::vector<size_t> offsets;            // Of each reference's 4 bytes.
  std::string contents;                   // The page's type and cells, without the references.
};

// `page` is the one that `reference` names. Throws CorruptionError if it is malformed.
PageLinks parse_page_links(ConstPageSpan page, PageReference reference);

// Makes the root of a b-tree, other than page 1, that of an empty tree of the same kind.
void clear_root_page(PageSpan page);

// Returns 0 unless `page` looks like an interior page of a B-tree, other than page 1.
size_t count_child_pages(ConstPageSpan page);
// `index` is below that count. Any bytes give some number.
PageNumber get_child_page(ConstPageSpan page, size_t index);

}  // namespace quorate::storage
