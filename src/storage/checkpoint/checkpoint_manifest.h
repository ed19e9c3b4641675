#pragma once

#include <optional>
#include <string>

#include "base/batch.h"
#include "base/file.h"
#include "base/semantics.h"
#include "storage/pages/page_set.h"

namespace quorate::storage {

// The files in a page store's directory.
constexpr const char* kDatabaseFileName = "database.sqlite";
constexpr const char* kJournalFileName = "double_write";
constexpr const char* kManifestFileName = "checkpoint";

constexpr uint32_t kPageStoreFormatVersion = 2;

struct CheckpointMetadata {
  LogPosition position;
  std::string membership;  // Payload of the last membership batch at or before `position`.
  Semantics semantics;     // Under which the definitions and indexes are valid.
};

// Describes the database file. Replacing it is the commit point of a checkpoint.
struct CheckpointManifest {
  uint32_t checkpoint_number = 0;
  CheckpointMetadata metadata;
  PageNumber page_count = 0;
  std::vector<PageRange> free_ranges;
  // Pages at the start of the journal that may not have reached the database file.
  uint32_t journal_page_count = 0;
};

void write_manifest(FileSystem& file_system, const std::filesystem::path& directory,
                    const CheckpointManifest& manifest);
// Returns nullopt if the directory has none. Throws as read_checked_file does.
std::optional<CheckpointManifest> read_manifest(FileSystem& file_system,
                                                const std::filesystem::path& directory);

}  // namespace quorate::storage
