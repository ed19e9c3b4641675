// A state directory that has only what an earlier state lacks: a page delta instead of the pages, and the
// records as a store or as a delta. Catch-up, repair and incremental backups all use it.
#pragma once

#include "base/file.h"

namespace quorate::node {

constexpr const char* kPageDeltaDirectoryName = "page_delta";

bool is_state_delta(const std::filesystem::path& directory);

// Turns the delta in `directory` into a whole state. That takes the pages out of `base_directory`, which is
// on the same file system and which no process has open. After a crash, call it again while is_state_delta
// holds. See apply_page_delta for `max_journal_bytes`.
//
// Throws StorageError. After a CorruptionError the delta is of no use, and the base is as apply_page_delta
// leaves it.
void complete_state_delta(FileSystem& file_system, const std::filesystem::path& directory,
                          const std::filesystem::path& base_directory, uint64_t max_journal_bytes);

}  // namespace quorate::node
