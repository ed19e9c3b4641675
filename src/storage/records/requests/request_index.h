// An index file maps the hashes of keys to the blocks that hold their records. It starts with a filter of the
// hashes. The entries follow in the order of their hashes, each in the page that its hash selects or, if that
// is full, in a later one. So a lookup needs no memory, and mostly reads one page.
#pragma once

#include <boost/endian/arithmetic.hpp>

#include "storage/records/requests/immutable_file.h"
#include "storage/records/requests/request_filter.h"

namespace quorate::storage {

struct IndexEntry {
  KeyHash hash = 0;
  uint64_t address = 0;  // See record_blocks.h.
};

// The payloads of the two kinds of pages.
struct FilterPage {
  static constexpr size_t kBlockCount = kFilePayloadBytes / sizeof(FilterBlock);

  std::array<FilterBlock, kBlockCount> blocks{};
};
struct EntryPage {
  struct StoredEntry {
    boost::endian::little_uint48_t hash;
    boost::endian::little_uint48_t address;
  };
  static constexpr size_t kMaxEntryCount = (kFilePayloadBytes - 2) / sizeof(StoredEntry);
  static constexpr size_t kMeanEntryCount = kMaxEntryCount / 10 * 9;  // About 3% of the pages overflow.

  boost::endian::little_uint16_t entry_count = 0;
  std::array<StoredEntry, kMaxEntryCount> entries{};
};

// The geometry of an index file for up to `capacity` entries.
struct IndexLayout {
  explicit IndexLayout(uint64_t capacity)
      : filter_page_count(capacity / (FilterBlock::kKeyCount * FilterPage::kBlockCount) + 1),
        home_page_count(capacity / EntryPage::kMeanEntryCount + 1) {}

  uint64_t get_block_count() const { return filter_page_count * FilterPage::kBlockCount; }
  uint64_t find_home_page(KeyHash hash) const {
    return filter_page_count + find_hash_range(hash, home_page_count);
  }

  uint64_t filter_page_count;
  uint64_t home_page_count;  // Further pages may hold what overflows the last.
};

// Not thread-safe.
class IndexWriter {
 public:
  IndexWriter(FileLocation location, IndexLayout layout, WritePacer pace);

  // Hashes must not decrease.
  void add_entry(IndexEntry entry);
  // See FileWriter::finish_file.
  std::shared_ptr<ImmutableFile> finish_file();

 private:
  void end_filter_page();
  void end_entry_page();

  const IndexLayout layout_;
  FileWriter writer_;
  FileWriter::Region filter_region_{writer_, 0};
  FileWriter::Region entry_region_{writer_, layout_.filter_page_count};
  FilterPage filter_page_;
  uint64_t filter_page_index_ = 0;
  EntryPage entry_page_;
  uint64_t entry_page_index_ = layout_.filter_page_count;
};

// Reads the entries of an index file in order. Not thread-safe.
class IndexCursor {
 public:
  // Starts at the page `page_index`.
  IndexCursor(const ImmutableFile& file, uint64_t page_index, size_t buffer_page_count);

  // Returns nullopt at the end of the file. With `follows_overflow_only`, also after a page that is not full.
  std::optional<IndexEntry> read_entry(bool follows_overflow_only = false) {
    if (position_ == page_.entry_count && !read_next_page(follows_overflow_only)) return std::nullopt;
    const EntryPage::StoredEntry& entry = page_.entries[position_++];
    return IndexEntry{entry.hash, entry.address};
  }

 private:
  bool read_next_page(bool follows_overflow_only);
  void read_page();

  const ImmutableFile& file_;
  FileReader reader_;
  uint64_t page_index_;
  EntryPage page_;
  size_t position_ = 0;
};

// Returns the addresses of the entries with `hash`.
std::vector<uint64_t> find_addresses(const ImmutableFile& file, IndexLayout layout, KeyHash hash);

// Fills `filter` in the order of the hashes, and calls `on_progress` with the fraction that is loaded.
void load_filter(const ImmutableFile& file, IndexLayout layout, RequestFilter& filter,
                 absl::FunctionRef<void(double)> on_progress);

}  // namespace quorate::storage
