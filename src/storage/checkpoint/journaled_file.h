// The database file as its checkpoint defines it. A checkpoint appends the pages that it overwrites to the
// journal, as one *segment*, and reads find them there until they have been *written back*. So the random
// writes can wait for the end of a burst. See journal/deferred-write-back.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "storage/checkpoint/checkpoint_manifest.h"
#include "storage/checkpoint/page_writer.h"

namespace quorate::storage {

// Thread-safe, except that one thread at a time calls commit_segment and then publish_segment. Reads and
// writes take whole pages, and verify none. A write is only for a page that needs no protection from a crash.
class JournaledFile final : public File {
 public:
  // Reads the page numbers of the journal that `manifest` lists, and nothing else. Throws CorruptionError.
  JournaledFile(FileSystem& file_system, std::filesystem::path directory, CheckpointManifest manifest);

  size_t read_at(uint64_t offset, std::span<char> buffer) override;
  std::unique_ptr<ReadQueue> open_read_queue(size_t depth) override;
  void write_at(uint64_t offset, std::span<const char> data) override { write_batch({{{offset, data}}}); }
  void write_batch(std::span<const FileWrite> writes) override;
  void flush() override { database_->flush(); }
  void resize(uint64_t size) override { database_->resize(size); }
  uint64_t get_size() override { return database_->get_size(); }

  // Appends the pages `numbers`, which ascend, and then replaces the manifest. `format_page` seals them.
  void commit_segment(CheckpointManifest manifest, std::vector<PageNumber> numbers,
                      absl::FunctionRef<void(PageNumber, PageSpan)> format_page, const PaceFunction& pace);
  // Lets reads and the write-back see the committed segment.
  void publish_segment();

  // Copies the next pages of the oldest published segment into the database file, with up to
  // `max_write_count` writes, or ends that segment. Returns the bytes written, or nullopt if there is none.
  std::optional<size_t> write_back_pages(size_t max_write_count);
  // The pages of all published segments, superseded ones included.
  size_t get_journal_page_count() const { return journal_page_count_; }
  size_t count_segments();
  std::filesystem::path get_journal_path() const { return directory_ / kJournalFileName; }
  bool is_in_journal(PageNumber number) const { return find_page(number).has_value(); }

 private:
  struct Location {
    uint32_t position = 0;  // In pages from the start of the journal.
    uint32_t checkpoint_number = 0;

    bool operator==(const Location&) const = default;
  };
  struct Segment {
    Location get_location(size_t index) const {
      return {entry.first_position + static_cast<uint32_t>(index), entry.checkpoint_number};
    }

    JournalSegment entry;
    std::vector<PageNumber> numbers;
  };
  struct Shard {
    mutable std::mutex mutex;
    absl::flat_hash_map<PageNumber, Location> locations;
  };
  class Queue;

  static bool has_page(ConstPageSpan page, PageNumber number, Location location);
  std::optional<Location> find_page(PageNumber number) const;
  std::vector<PageNumber> read_page_numbers(const JournalSegment& entry);
  void read_journal(uint32_t position, std::span<AlignedPage> pages);
  void check_stored_header();
  uint32_t reserve_positions(uint32_t count);

  // These require `write_back_mutex_`.
  bool needs_write_back(const Segment& segment, size_t index) const;
  size_t write_back_run(const Segment& segment, size_t max_write_count);
  void check_written_back_page(const Segment& segment, size_t index, PageSpan page) const;
  void end_segment(const Segment& segment);

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const std::unique_ptr<File> database_;
  const std::unique_ptr<File> journal_;

  std::array<Shard, 256> shards_;  // The newest published location of each page.
  std::atomic<size_t> journal_page_count_ = 0;
  std::atomic<uint64_t> ended_segment_count_ = 0;
  std::shared_ptr<const Segment> committed_segment_;  // Until it is published.

  std::mutex write_back_mutex_;  // Locked before `manifest_mutex_`.
  size_t next_index_ = 0;        // In the oldest segment.
  size_t buffer_index_ = 0;      // Of the first page of `buffer_` in that segment.
  std::vector<AlignedPage> buffer_;
  size_t unflushed_bytes_ = 0;

  std::mutex manifest_mutex_;
  CheckpointManifest manifest_;                          // The durable one.
  std::deque<std::shared_ptr<const Segment>> segments_;  // The published ones, oldest first.
  uint32_t reserved_end_ = 0;                            // Of the segment that is being appended, or 0.
};

}  // namespace quorate::storage
