#pragma once

#include <map>

#include "storage/checkpoint/database_copy.h"

namespace quorate::node {

// Reads the checkpoint of a state directory that no node has open, as the chunks of a copy. Unlike a page
// store, it changes no file, so the earlier release can still open the directory. Thread-safe.
class StoredPageReader {
 public:
  static constexpr uint64_t kCopyId = 1;

  explicit StoredPageReader(const std::filesystem::path& state_directory);

  // Every chunk after the pages is the last one.
  storage::DatabaseChunk read_chunk(uint64_t sequence_number) const;
  // Reads all pages. Throws CorruptionError at a damaged one.
  void verify_pages() const;

 private:
  std::optional<storage::PageTrailer> read_page(File& file, storage::PageNumber position,
                                                storage::PageSpan output) const;

  const std::filesystem::path directory_;
  const storage::CheckpointManifest manifest_;
  const storage::FileLayout layout_;
  std::unique_ptr<File> database_;
  std::unique_ptr<File> journal_;
  // By page number, for a checkpoint that a crash has interrupted.
  std::map<storage::PageNumber, storage::PageNumber> journal_positions_;
  bool is_journal_damaged_ = false;
};

}  // namespace quorate::node
