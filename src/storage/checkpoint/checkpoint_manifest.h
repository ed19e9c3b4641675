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

constexpr uint32_t kPageStoreFormatVersion = 4;

// Two states with the same layout ID and log position have the same pages, apart from the bytes that
// hash_page omits. A state gets a new ID whenever it changes in a way that the log does not fix.
using LayoutId = StrongInteger<struct LayoutTag>;
// Of a state or a batch of an earlier release. It matches no state.
constexpr LayoutId kUnknownLayoutId{};
// Of the empty database.
constexpr LayoutId kInitialLayoutId{1};

// Returns a random ID that is neither of those.
LayoutId generate_layout_id();

// Identifies a membership batch. Every term starts with one, so these tell histories apart.
struct MembershipMark {
  Index index;
  uint64_t hash = 0;

  bool operator==(const MembershipMark&) const = default;
};

struct CheckpointMetadata {
  // `encoded_batch` is the membership batch at `position`.
  void set_membership(std::string encoded_batch);

  LogPosition position;
  std::string membership;  // Payload of the last membership batch at or before `position`.
  Semantics semantics;     // Under which the definitions and indexes are valid.
  LayoutId layout_id;
  std::vector<MembershipMark> membership_marks;  // The latest ones, ascending.
};

// Whether the log that has led to `later` is known to pass through `earlier`.
bool is_ancestor(const CheckpointMetadata& earlier, const CheckpointMetadata& later);
// Whether, in addition, the pages of the two differ only where that log has written them.
bool is_page_ancestor(const CheckpointMetadata& earlier, const CheckpointMetadata& later);

// The files of change_summary.h.
struct SummaryList {
  struct Entry {
    uint64_t file_id = 0;
    Index last_write_index;
    uint64_t page_count = 0;
  };

  Index start_index;           // The entries have every write after it, up to the checkpoint.
  std::vector<Entry> entries;  // Oldest first.
};

// Checkpoint numbers from `begin` up to, but not including, `end`.
struct CheckpointRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// The pages that one checkpoint has appended to the journal. Their index follows them.
struct JournalSegment {
  uint32_t checkpoint_number = 0;
  uint32_t previous_checkpoint_number = 0;  // 0 if it is unknown.
  uint32_t first_position = 0;              // In pages from the start of the journal.
  uint32_t page_count = 0;
  uint64_t index_checksum = 0;  // 0 if there is no index.
};

// Describes the database file. Replacing it is the commit point of a checkpoint.
struct CheckpointManifest {
  uint32_t checkpoint_number = 0;
  CheckpointMetadata metadata;
  PageNumber page_count = 0;
  std::string free_pages;  // A serialized PageSet.
  // Oldest first. Their pages may not have reached the database file.
  std::vector<JournalSegment> journal;
  // Ascending. Each run of the store skips numbers before its first checkpoint. A page with such a number is
  // from another continuation of this history, as in a file copy of a running node.
  std::vector<CheckpointRange> skipped_numbers;
  SummaryList summaries;
  uint64_t free_page_base_id = 0;  // See FreePageBase. read_manifest returns 0.
};

// With kUnknownLayoutId it writes version 3, which the upgrade program can read. That has at most one
// segment, at the start of the journal.
void write_manifest(FileSystem& file_system, const std::filesystem::path& directory,
                    const CheckpointManifest& manifest);
// Returns nullopt if the directory has none. Throws as read_checked_file does.
std::optional<CheckpointManifest> read_manifest(FileSystem& file_system,
                                                const std::filesystem::path& directory);

}  // namespace quorate::storage
