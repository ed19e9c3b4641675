#include "storage/records/requests/request_index.h"

#include <bit>

#include "base/error.h"
#include "storage/background_work.h"

namespace quorate::storage {
namespace {

static_assert(std::endian::native == std::endian::little, "filters are stored as they are in memory");

template <typename Page>
void append_page(FileWriter::Region& region, const Page& page) {
  region.append_bytes({reinterpret_cast<const char*>(&page), sizeof page});
  region.end_page();
}

template <typename Page>
void copy_page(FilePayload payload, Page& page) {
  std::memcpy(static_cast<void*>(&page), payload.data(), sizeof page);
}

}  // namespace

IndexWriter::IndexWriter(FileLocation location, IndexLayout layout, WritePacer pace)
    : layout_(layout), writer_(std::move(location), FileKind::kIndex, std::move(pace)) {}

void IndexWriter::add_entry(IndexEntry entry) {
  pace_background_work();
  const uint64_t block_index = find_hash_range(entry.hash, layout_.get_block_count());
  while (block_index >= (filter_page_index_ + 1) * FilterPage::kBlockCount) end_filter_page();
  filter_page_.blocks[block_index - filter_page_index_ * FilterPage::kBlockCount].add_hash(entry.hash);

  const uint64_t home_page = layout_.find_home_page(entry.hash);
  while (entry_page_index_ < home_page || entry_page_.entry_count == EntryPage::kMaxEntryCount)
    end_entry_page();
  entry_page_.entries[entry_page_.entry_count++] = {entry.hash, entry.address};
}

std::shared_ptr<ImmutableFile> IndexWriter::finish_file() {
  while (filter_page_index_ < layout_.filter_page_count) end_filter_page();
  do {
    end_entry_page();
  } while (entry_page_index_ < layout_.filter_page_count + layout_.home_page_count);
  filter_region_.write_pages();
  entry_region_.write_pages();
  return writer_.finish_file();
}

void IndexWriter::end_filter_page() {
  append_page(filter_region_, filter_page_);
  filter_page_ = {};
  ++filter_page_index_;
}

void IndexWriter::end_entry_page() {
  append_page(entry_region_, entry_page_);
  entry_page_ = {};
  ++entry_page_index_;
}

IndexCursor::IndexCursor(const ImmutableFile& file, uint64_t page_index, size_t buffer_page_count)
    : file_(file), reader_(file, buffer_page_count), page_index_(page_index) {
  read_page();
}

bool IndexCursor::read_next_page(bool follows_overflow_only) {
  do {
    if (page_index_ + 1 >= file_.get_name().page_count ||
        (follows_overflow_only && page_.entry_count != EntryPage::kMaxEntryCount)) {
      return false;
    }
    ++page_index_;
    read_page();
  } while (page_.entry_count == 0);
  return true;
}

void IndexCursor::read_page() {
  copy_page(reader_.read_page(page_index_), page_);
  position_ = 0;
  if (page_.entry_count > EntryPage::kMaxEntryCount) {
    throw CorruptionError(
        fmt::format("page {} of {} has an invalid entry count", page_index_, file_.get_path().string()));
  }
}

std::vector<uint64_t> find_addresses(const ImmutableFile& file, IndexLayout layout, KeyHash hash) {
  std::vector<uint64_t> addresses;
  IndexCursor cursor(file, layout.find_home_page(hash), /*buffer_page_count=*/1);
  while (const std::optional<IndexEntry> entry = cursor.read_entry(/*follows_overflow_only=*/true)) {
    if (entry->hash > hash) break;
    if (entry->hash == hash) addresses.push_back(entry->address);
  }
  return addresses;
}

void load_filter(const ImmutableFile& file, IndexLayout layout, RequestFilter& filter,
                 absl::FunctionRef<void(double)> on_progress) {
  constexpr size_t kBufferPageCount = 256;
  FileReader reader(file, std::min(kBufferPageCount, layout.filter_page_count));
  FilterPage page;
  uint64_t block_index = 0;
  for (uint64_t page_index = 0; page_index < layout.filter_page_count; ++page_index) {
    copy_page(reader.read_page(page_index), page);
    for (const FilterBlock& block : page.blocks) filter.load_block(block_index++, block);
    if (page_index % kBufferPageCount == 0)
      on_progress(static_cast<double>(page_index) / static_cast<double>(layout.filter_page_count));
  }
}

}  // namespace quorate::storage
