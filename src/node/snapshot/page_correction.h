#pragma once

#include "node/snapshot/snapshot_transfer.h"

namespace quorate::node {

// Compares the stored pages `suspects`, whose checksums are valid, with all peers' copies of the same
// version. Overwrites those for which another content has more nodes, and returns whether there are any. With
// `needs_all`, it overwrites all suspects or none. Blocks.
//
// After a correction the state is an unconfirmed copy, and checkpoints stay suspended. The cache
// and all that was derived from it may have the earlier contents, so the caller must replace the process.
bool correct_pages(const SnapshotTransfer::Parts& parts, const storage::PageSet& suspects, bool needs_all);

}  // namespace quorate::node
