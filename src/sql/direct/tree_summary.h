#pragma once

#include <absl/container/flat_hash_set.h>

#include "dialect/command.h"
#include "sql/direct/btree_page.h"

namespace quorate::sql::direct {

using PageNumberSet = absl::flat_hash_set<PageNumber>;
using PageReader = absl::FunctionRef<void(PageNumber, storage::PageSpan)>;

struct TreeSummary {
  Digest contents{};
  std::vector<PageNumber> pages;  // Those that the summary has read.
};

// Walks the part of a b-tree that is in `visited` or in a private overlay. Any other subtree or overflow
// chain stands for itself. So two versions of a tree that differ only in such pages get the same `contents`
// if and only if they have the same entries, and the cost does not grow with the tree. Throws Fallback if
// that part is malformed.
TreeSummary summarize_tree(PageNumber root, bool is_table, const PageNumberSet& visited,
                           PageReader read_page);

}  // namespace quorate::sql::direct
