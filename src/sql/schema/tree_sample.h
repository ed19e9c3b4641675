#pragma once

#include <absl/functional/function_ref.h>

#include "storage/pages/page_transaction.h"

namespace quorate::sql {

// `page` has passed direct::check_page, and stands for `weight` pages of its level.
using SampledPageVisitor = absl::FunctionRef<void(const uint8_t* page, double weight)>;

// Visits up to `max_leaf_count` evenly spaced leaves of the b-tree, in the order of their keys, and their
// ancestors. Throws SqlException XX001, which names `relation`, if a page is malformed.
void sample_tree(storage::PageTransaction& pages, storage::PageNumber root, const std::string& relation,
                 size_t max_leaf_count, SampledPageVisitor visitor);

}  // namespace quorate::sql
