#include "tools/bench/computed/computed_requests.h"

#include <numeric>

#include "base/error.h"
#include "storage/records/record_database.h"
#include "tools/bench/random.h"

namespace quorate::bench {
namespace {

using storage::kFilePageBytes;

// What the burst stores in one flush, and the size of one of its records.
constexpr uint64_t kFlushedRecordCount = 150'000;
constexpr uint64_t kBytesPerRecord = 40;
constexpr uint64_t kMaxIndexSlotCount = 2048;
constexpr uint64_t kMaxRecordSlotCount = 64;

// The sizes of the generations that flushes and merges leave, oldest first.
std::vector<uint64_t> simulate_generations(uint64_t record_count) {
  std::vector<uint64_t> sizes;
  while (record_count > 0) {
    record_count -= sizes.emplace_back(std::min(record_count, kFlushedRecordCount));
    while (const size_t merged_count = storage::plan_merge(sizes)) {
      const uint64_t size = std::reduce(sizes.end() - static_cast<ptrdiff_t>(merged_count), sizes.end());
      sizes.resize(sizes.size() - merged_count);
      sizes.push_back(size);
    }
  }
  return sizes;
}

// Real filter pages of random hashes. Their repetition does not change the rate of false positives.
const storage::FilterPage& get_filter_page(uint64_t page_index) {
  static const std::vector<storage::FilterPage> kPages = [] {
    std::vector<storage::FilterPage> pages(64);
    Random random(0, 0);
    for (size_t count = pages.size() * storage::FilterPage::kBlockCount * storage::FilterBlock::kKeyCount;
         count > 0; --count) {
      storage::FilterPage& page = pages[random.draw_below(pages.size())];
      page.blocks[random.draw_below(page.blocks.size())].add_hash(random.draw_bits() >>
                                                                  (64 - storage::kKeyHashBits));
    }
    return pages;
  }();
  return kPages[page_index % kPages.size()];
}

class ComputedRequestFile final : public File {
 public:
  ComputedRequestFile(std::unique_ptr<File> real_file, const ComputedRequests& requests, uint64_t slot_count)
      : real_file_(std::move(real_file)),
        requests_(requests),
        layout_(requests.capacity),
        slot_count_(slot_count) {}

  size_t read_at(uint64_t offset, std::span<char> buffer) override {
    buffer = buffer.first(std::min(buffer.size(), get_size() - std::min(offset, get_size())));
    const uint64_t first_page_index = offset / kFilePageBytes;
    const uint64_t page_count = buffer.size() / kFilePageBytes;
    const uint64_t slot =
        Random(0, first_page_index).draw_below(slot_count_ + 1 - std::min(slot_count_, page_count));
    real_file_->read_at((1 + slot) * kFilePageBytes, buffer);
    for (uint64_t index = 0; index < page_count; ++index)
      generate_page(first_page_index + index, &buffer[index * kFilePageBytes]);
    return buffer.size();
  }

  void write_at(uint64_t /*offset*/, std::span<const char> /*data*/) override { refuse_write(); }
  void write_batch(std::span<const FileWrite> /*writes*/) override { refuse_write(); }
  void flush() override {}
  void resize(uint64_t /*size*/) override { refuse_write(); }
  uint64_t get_size() override { return requests_.name.page_count * kFilePageBytes; }

 private:
  [[noreturn]] void refuse_write() const {
    throw StorageError(fmt::format("the computed file {} cannot change", requests_.name.format_name()));
  }

  void generate_page(uint64_t page_index, char* output) const {
    std::memset(output, 0, kFilePageBytes);
    if (requests_.name.kind == storage::FileKind::kIndex && page_index < layout_.filter_page_count) {
      std::memcpy(output, &get_filter_page(page_index), sizeof(storage::FilterPage));
    } else if (requests_.name.kind == storage::FileKind::kIndex) {
      generate_entries(page_index - layout_.filter_page_count, *new (output) storage::EntryPage);
    }
    storage::seal_file_page(requests_.name.id, page_index, output);
  }

  // Each entry has a random hash in its own part of the page's range.
  void generate_entries(uint64_t home_index, storage::EntryPage& page) const {
    const uint64_t page_count = layout_.home_page_count;
    const auto get_first_hash = [&](__uint128_t index) {
      return static_cast<uint64_t>(((index << storage::kKeyHashBits) + page_count - 1) / page_count);
    };
    page.entry_count = static_cast<uint16_t>(requests_.capacity / page_count +
                                             (home_index < requests_.capacity % page_count ? 1 : 0));
    const uint64_t first_hash = get_first_hash(home_index);
    const uint64_t step =
        (get_first_hash(home_index + 1) - first_hash) / std::max<uint64_t>(page.entry_count, 1);
    Random random(requests_.address, home_index);
    for (uint64_t position = 0; position < page.entry_count; ++position)
      page.entries[position] = {first_hash + position * step + random.draw_below(step), requests_.address};
  }

  const std::unique_ptr<File> real_file_;
  const ComputedRequests requests_;
  const storage::IndexLayout layout_;
  const uint64_t slot_count_;
};

}  // namespace

void add_computed_requests(const std::filesystem::path& directory, uint64_t request_id_count) {
  storage::RecordDatabase database(directory, 64 * kMiB, Index());
  storage::RequestManifest manifest = database.get_initial_manifest();
  for (const uint64_t record_count : simulate_generations(request_id_count)) {
    uint64_t& address = manifest.next_addresses[0];
    const auto create_file = [&](storage::FileKind kind, uint64_t page_count, uint64_t max_slot_count) {
      const storage::FileName name{kind, storage::generate_file_id(), page_count};
      create_computed_file(directory / name.format_name(), {ComputedRequests{name, record_count, address},
                                                            std::min(page_count, max_slot_count)});
      return name;
    };
    const storage::IndexLayout layout(record_count);
    const storage::FileName index_name = create_file(
        storage::FileKind::kIndex, layout.filter_page_count + layout.home_page_count, kMaxIndexSlotCount);
    const storage::RecordFileEntry file{
        create_file(storage::FileKind::kRecords, record_count * kBytesPerRecord / kFilePageBytes + 1,
                    kMaxRecordSlotCount),
        address, record_count};
    manifest.generations.push_back({.index_name = index_name, .capacity = record_count, .files = {file}});
    address = file.get_end_address();
  }
  database.flush(database.get_initial_index(), manifest);
}

std::unique_ptr<File> open_computed_requests(std::unique_ptr<File> real_file,
                                             const ComputedRequests& requests, uint64_t slot_count) {
  return std::make_unique<ComputedRequestFile>(std::move(real_file), requests, slot_count);
}

}  // namespace quorate::bench
