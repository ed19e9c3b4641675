// The pages in which a checkpoint differs from an earlier one, its *base*. A delta's directory has them in
// the order of their arrival, so a later version of a page supersedes an earlier one. It also has the
// manifest of the result, and a description. The base stays usable until the whole delta is durable.
#pragma once

#include "storage/checkpoint/checkpoint_manifest.h"

namespace quorate::storage {

constexpr const char* kDeltaPagesFileName = "pages";

struct PageDeltaBase {
  CheckpointMetadata checkpoint;
  // If set, the delta comes from a comparison with the one database file that has this checkpoint number.
  // Otherwise it has every page that the log has written since, and fits any replica in between.
  std::optional<uint32_t> compared_checkpoint_number;
};

struct PageDeltaDescription {
  PageDeltaBase base;
  std::vector<PageNumber> damaged_pages;  // The delta has no intact version of them.
};

void write_delta_description(FileSystem& file_system, const std::filesystem::path& delta_directory,
                             const PageDeltaDescription& description);

// Reads all pages of the delta. Throws CorruptionError if one is damaged, or was so at its source.
void verify_page_delta(FileSystem& file_system, const std::filesystem::path& delta_directory);

// Brings the page store in `directory`, which no process has open, to the delta's checkpoint. After a crash,
// call it again before the store is opened. Up to `max_journal_bytes` of pages go to the
// journal, and their random writes wait for a WriteBack. More are written in place, and leave the journal
// empty.
//
// Throws CorruptionError if the delta is damaged or does not fit. It checks that before its first write, so
// the store is then unchanged, or else fails to open because an earlier call was interrupted.
void apply_page_delta(FileSystem& file_system, const std::filesystem::path& delta_directory,
                      const std::filesystem::path& directory, uint64_t max_journal_bytes);

}  // namespace quorate::storage
