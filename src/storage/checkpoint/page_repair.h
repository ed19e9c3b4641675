// Replaces the damaged pages of one replica's database file by those of another, which may be damaged
// elsewhere.
//
// Page numbers differ between replicas of different layouts, but their B-trees have the same shape. So the
// counterpart of a page is at the end of the same path from the root, provided that the pages on both paths
// hold the same keys. It is copied with all its descendants.
#pragma once

#include "storage/checkpoint/database_file.h"

namespace quorate::storage {

// Requires that both files have the same log position and layout ID. Reads all of `target`, and writes a
// checkpoint of it. Returns the count of pages that stay damaged.
size_t copy_damaged_pages(DatabaseFile& target, DatabaseFile& donor);

// The root pages of one table or index.
struct RootPair {
  PageNumber target = 0;
  PageNumber donor = 0;  // 0 if it is unknown.
};

// Requires that both files are at the same log position, and that `roots` has every table and index but the
// schema. Otherwise like copy_damaged_pages, but `target` gets a new layout ID.
size_t repair_pages(DatabaseFile& target, DatabaseFile& donor, std::span<const RootPair> roots);

}  // namespace quorate::storage
