// A record store flushes whenever its buffer is full, so its files can be ahead of the page checkpoint. Only
// the log brings the pages up to them, and the log may have lost those entries. So before the store writes
// past a checkpoint, it exports that state by hard links, as a sibling of its directory. A restart reverts to
// it.
#pragma once

#include <filesystem>

#include "base/types.h"

namespace quorate::storage {

// Where the store in `directory` exports its state at `checkpoint_index`.
std::filesystem::path get_checkpoint_records_path(const std::filesystem::path& directory,
                                                  Index checkpoint_index);

// Replaces `directory` with its export at `checkpoint_index`, if that exists and opens, and deletes all other
// exports. Safe to repeat after a crash. Requires that the store is closed.
void revert_records(const std::filesystem::path& directory, Index checkpoint_index);

}  // namespace quorate::storage
