#pragma once

#include <absl/functional/function_ref.h>

#include "sqlite/connection.h"

namespace quorate::sql {

// Both pages have passed direct::check_page.
struct SampledPage {
  const uint8_t* page = nullptr;
  double weight = 1;                // The pages of its level for which it stands.
  const uint8_t* parent = nullptr;  // Null for the root.
  size_t child_index = 0;           // In `parent`.
};
using SampledPageVisitor = absl::FunctionRef<void(const SampledPage&)>;

// Visits up to `max_leaf_count` evenly spread leaves of the b-tree, in the order of their keys, and their
// ancestors. Throws SqlException XX001, which names `relation`, if a page is malformed.
void sample_tree(Connection& connection, storage::PageNumber root, const std::string& relation,
                 size_t max_leaf_count, SampledPageVisitor visitor);

}  // namespace quorate::sql
