// Replaces the damaged pages of an earlier release's database file by those of another replica, which may be
// damaged elsewhere.
//
// Those releases gave each replica its own page numbers, but B-trees of the same shape. So the counterpart of
// a page is at the end of the same path from the root, provided that the pages on both paths hold the same
// keys. It is copied with all its descendants.
#pragma once

#include <filesystem>

namespace quorate::node {

// Requires that the checkpoints of both state directories are at the same log position. Reads all pages of
// `directory`, and writes a checkpoint of it. Returns whether no damaged page is left there. Throws
// StorageError.
bool replace_damaged_pages(const std::filesystem::path& directory,
                           const std::filesystem::path& donor_directory);

}  // namespace quorate::node
