// Copies a live database to another directory, for catch-up by snapshot and for backups. A *delta* has only
// the pages that its receiver lacks: see page_delta.h.
//
// The source reads the whole file or those pages, then the pages that checkpoints have written meanwhile,
// until none remains. The result is the source's last checkpoint at that moment. The copy pins no page
// version and no log, and takes one bit of memory a page. Once it has read the file, it delays each
// checkpoint for up to max_checkpoint_wait. When memory is short, only a copy that checkpoints keep
// overtaking, and that can finish in half of that time, delays them. It finishes if it can do that or outpace
// them; SpooledCopySource sees to that for a slow target.
//
// Chunks may be lost, repeated or reordered: the target accepts only the next one, and the source can
// read any recent one again. A target resumes after its own crash, as long as the source object exists. A new
// source object of the same store can continue a full copy.
#pragma once

#include <deque>

#include "storage/checkpoint/page_delta.h"
#include "storage/pages/page_store.h"

namespace quorate::storage {

// Can be encoded with base/codec.h.
struct DatabaseChunk {
  uint64_t copy_id = 0;
  uint64_t sequence_number = 0;  // The first is 0.
  std::string pages;             // Each carries its page number and checksum.
  // Set in the last chunk, which has no pages.
  std::optional<CheckpointManifest> manifest;
  // Left out of `pages`, because they fail their checksums. The target writes zeros, which fail theirs too.
  std::vector<PageNumber> damaged_pages;
};

// What the target of an unfinished full copy has. Can be encoded with base/codec.h.
struct PartialCopy {
  uint64_t copy_id = 0;
  CheckpointMetadata origin;  // The source's checkpoint when the copy began.
  // The target has the origin's pages up to this one, in that version or a later one.
  PageNumber last_page = 0;
  uint32_t max_checkpoint_number = 0;  // Of those versions.
};

// Returns the pages that have changed since the origin of `partial`, or nullopt if `file` has
// another history or no summaries of that time.
std::optional<PageSet> find_outdated_pages(const DatabaseFile& file, const PartialCopy& partial);

// Not thread-safe. `store` must outlive it.
class DatabaseCopySource {
 public:
  // How many of the latest chunks can be read again.
  static constexpr size_t kWindowChunkCount = 1024;

  // A delta starts with page 1. See CopyTracker::add_copy. To continue a PartialCopy, pass its last page, and
  // then add the result of find_outdated_pages.
  explicit DatabaseCopySource(PageStore& store, size_t max_chunk_bytes = kMiB,
                              std::optional<Index> delta_base_index = std::nullopt,
                              PageNumber last_skipped_page = 0);
  DatabaseCopySource(const DatabaseCopySource&) = delete;
  ~DatabaseCopySource();

  uint64_t get_copy_id() const { return copy_id_; }
  const CheckpointMetadata& get_origin() const { return origin_; }
  void add_pages(const PageSet& pages) { store_.copies_.add_pages(copy_id_, pages); }
  uint64_t get_remaining_bytes() const;
  uint64_t get_next_sequence_number() const { return next_sequence_number_; }
  int get_round_count() const { return store_.copies_.get_round_count(copy_id_); }  // See CopyTracker.

  // True for the chunks in the window, and for the one after the highest chunk of pages read so far.
  bool can_read_chunk(uint64_t sequence_number) const;
  // Requires can_read_chunk. Returns nullopt while the next chunk waits for a running checkpoint; ask
  // again later. A last chunk does not use up its number: if the target rejects it or never gets it,
  // ask for that number again. Throws StorageError.
  std::optional<DatabaseChunk> read_chunk(uint64_t sequence_number);

 private:
  std::string read_pages(const std::vector<PageRange>& ranges);
  void read_intact_pages(const std::vector<PageRange>& ranges, DatabaseChunk& chunk);

  PageStore& store_;
  const uint64_t copy_id_;
  const size_t max_chunk_page_count_;
  const CheckpointMetadata origin_;
  uint64_t next_sequence_number_ = 0;
  std::deque<std::vector<PageRange>> window_;  // The pages of the chunks before the next.
};

// Writes a copy into a directory that no PageStore has open. Not thread-safe.
class DatabaseCopyTarget {
 public:
  // Resumes if `directory` holds an unfinished copy with `copy_id`. Otherwise deletes its pages. With
  // `delta_base`, it writes a delta.
  DatabaseCopyTarget(FileSystem& file_system, std::filesystem::path directory, uint64_t copy_id,
                     std::optional<PageDeltaBase> delta_base = std::nullopt);

  // Returns what `directory` has of a full copy from the store `source_id`, if set_origin was called for it.
  static std::optional<PartialCopy> read_partial_copy(FileSystem& file_system,
                                                      const std::filesystem::path& directory,
                                                      uint64_t source_id);
  // Makes that partial copy the start of the copy `copy_id`, whose source has skipped its pages.
  static void continue_partial_copy(FileSystem& file_system, const std::filesystem::path& directory,
                                    uint64_t copy_id);
  // Call it before the first chunk of a full copy. It has no effect on one that has an origin.
  void set_origin(uint64_t source_id, const CheckpointMetadata& origin);

  uint64_t get_next_sequence_number() const { return progress_.next_sequence_number; }
  // Those whose last version from the source was damaged.
  const PageSet& get_damaged_pages() const { return damaged_pages_; }
  // Once true, a PageStore and plain SQLite can open a full copy, and apply_page_delta takes a delta.
  bool is_complete() const { return is_complete_; }

  // Writes `chunk` durably. Returns false, with no effect, if it is not the next one. Throws DecodeError
  // if it is damaged, and StorageError.
  bool write_chunk(const DatabaseChunk& chunk);
  // Replaces damaged pages with `pages`, which are their contents at the last chunk, and carry their numbers.
  // Call it just before that chunk is written.
  void restore_pages(const DatabaseFile::Checkpoint& checkpoint, std::span<const AlignedPage> pages);

 private:
  struct Progress {
    uint64_t copy_id = 0;
    uint64_t next_sequence_number = 0;
    uint32_t max_checkpoint_number = 0;  // Of the pages written.
    PageNumber delta_page_count = 0;
    std::string damaged_pages;  // A serialized PageSet.
    uint64_t source_id = 0;
    std::optional<CheckpointMetadata> origin;
    PageNumber last_page = 0;  // The highest one written.
  };

  static Progress read_progress(FileSystem& file_system, const std::filesystem::path& directory);

  void write_pages(std::string_view pages);
  PageSpan add_page(PageNumber number);
  void erase_pages(std::span<const PageNumber> numbers);
  void write_progress();
  void complete_copy(const CheckpointManifest& manifest);

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const std::optional<PageDeltaBase> delta_base_;
  std::unique_ptr<File> database_;  // Or the delta's pages.
  std::unique_ptr<PageWriter> writer_;
  Progress progress_;
  PageSet damaged_pages_;
  bool is_complete_ = false;
};

}  // namespace quorate::storage
