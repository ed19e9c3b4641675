// Builds an intact snapshot from peers that each have damaged pages.
#pragma once

#include "node/snapshot/snapshot_client.h"

namespace quorate::node {

// `directory` holds a complete snapshot from `source`. Copies the pages of `donor`, executes the log of
// `source` up to their index, and replaces the snapshot's damaged pages by them. Returns whether none is
// left. Blocks, and throws TransferError or StorageError; the snapshot stays valid unless it is the latter.
bool merge_snapshot(const std::filesystem::path& directory, SnapshotClient& source, SnapshotClient& donor);

// Requires that the checkpoints of both state directories are at the same log position. Returns whether no
// damaged page is left in `directory`. Throws StorageError.
bool replace_damaged_pages(const std::filesystem::path& directory,
                           const std::filesystem::path& donor_directory);

}  // namespace quorate::node
