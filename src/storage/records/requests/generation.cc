#include "storage/records/requests/generation.h"

#include <xxhash.h>

#include <algorithm>
#include <deque>
#include <numeric>

namespace quorate::storage {
namespace {

// A larger record file is never rewritten, so later snapshots and backups can share it.
constexpr uint64_t kMaxConcatenatedPageCount = 256 * kMiB / kFilePageBytes;

// Hashes are uniform, so a counting sort by their upper bits leaves little for an insertion sort.
std::vector<IndexEntry> sort_entries(std::span<const IndexEntry> entries) {
  std::vector<uint32_t> offsets(entries.size() + 1);
  for (const IndexEntry& entry : entries) ++offsets[find_hash_range(entry.hash, entries.size()) + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<IndexEntry> sorted(entries.size());
  for (const IndexEntry& entry : entries)
    sorted[offsets[find_hash_range(entry.hash, entries.size())]++] = entry;
  for (size_t next = 1; next < sorted.size(); ++next) {
    for (size_t index = next; index > 0 && sorted[index].hash < sorted[index - 1].hash; --index)
      std::swap(sorted[index], sorted[index - 1]);
  }
  return sorted;
}

std::shared_ptr<ImmutableFile> merge_indexes(const FileLocation& location, std::span<const Generation> inputs,
                                             IndexLayout layout, const WritePacer& pace) {
  constexpr KeyHash kEnd = KeyHash{1} << kKeyHashBits;
  std::deque<IndexCursor> cursors;
  std::vector<IndexEntry> heads;
  std::vector<bool> has_expired_files;
  for (const Generation& input : inputs) {
    cursors.emplace_back(*input.index, input.get_layout().filter_page_count,
                         FileReader::kSequentialPageCount);
    heads.push_back(cursors.back().read_entry().value_or(IndexEntry{kEnd}));
    has_expired_files.push_back(input.entry.count_records() != input.entry.capacity);
  }
  IndexWriter writer(location, layout, pace);
  while (true) {
    const auto head = std::ranges::min_element(heads, {}, &IndexEntry::hash);
    if (head->hash == kEnd) return writer.finish_file();
    const size_t position = head - heads.begin();
    if (!has_expired_files[position] || inputs[position].find_file(head->address)) writer.add_entry(*head);
    *head = cursors[position].read_entry().value_or(IndexEntry{kEnd});
  }
}

// Replaces the files of `generation` from `begin` up to `end` by one.
void concatenate_files(const FileLocation& location, Generation& generation, size_t begin, size_t end,
                       const WritePacer& pace) {
  std::vector<RecordFileEntry>& entries = generation.entry.files;
  RecordFileEntry output{.address = entries[begin].address};
  std::vector<WeightedTime> times;
  BlockWriter writer(location, pace);
  for (size_t position = begin; position < end; ++position) {
    const RecordFileEntry& input = entries[position];
    writer.add_file(*generation.files[position]);
    output.record_count += input.record_count;
    output.last_index = std::max(output.last_index, input.last_index);
    output.expiry.last_ms = std::max(output.expiry.last_ms, input.expiry.last_ms);
    times.push_back({input.expiry.due_ms, input.record_count});
  }
  output.expiry.due_ms = find_due_time_ms(times);
  generation.files[begin] = writer.finish_file();
  output.name = generation.files[begin]->get_name();
  entries[begin] = output;
  const auto erase_others = [&](auto& items) {
    items.erase(items.begin() + static_cast<ptrdiff_t>(begin) + 1,
                items.begin() + static_cast<ptrdiff_t>(end));
  };
  erase_others(entries);
  erase_others(generation.files);
}

}  // namespace

KeyHash hash_key(std::string_view key, uint64_t hash_seed) {
  return XXH3_64bits_withSeed(key.data(), key.size(), hash_seed) >> (64 - kKeyHashBits);
}

Generation Generation::open_files(const FileLocation& location, GenerationEntry entry) {
  Generation generation{.index = std::make_shared<ImmutableFile>(location, entry.index_name)};
  for (const RecordFileEntry& file : entry.files)
    generation.files.push_back(std::make_shared<ImmutableFile>(location, file.name));
  generation.entry = std::move(entry);
  return generation;
}

bool Generation::may_contain_hash(KeyHash hash) const {
  if (filter && !filter->may_contain_hash(hash)) return false;
  return interim_filters.empty() || std::ranges::any_of(interim_filters, [&](const auto& other) {
           return other->may_contain_hash(hash);
         });
}

void Generation::visit_candidates(KeyHash hash, WriteVisitor visitor) const {
  std::vector<uint64_t> addresses = find_addresses(*index, get_layout(), hash);
  std::ranges::sort(addresses);
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
  for (const uint64_t address : addresses) {
    if (const std::optional<size_t> position = find_file(address))
      visit_block(*files[*position], address - entry.files[*position].address, visitor);
  }
}

std::optional<size_t> Generation::find_file(uint64_t address) const {
  const auto file = std::ranges::upper_bound(entry.files, address, {}, &RecordFileEntry::get_end_address);
  if (file == entry.files.end() || file->address > address) return std::nullopt;
  return file - entry.files.begin();
}

void Generation::set_obsolete(bool is_obsolete) const {
  index->set_obsolete(is_obsolete);
  for (const std::shared_ptr<ImmutableFile>& file : files) file->set_obsolete(is_obsolete);
}

GenerationWriter::GenerationWriter(const FileLocation& location, uint64_t hash_seed, WritePacer pace)
    : location_(location), hash_seed_(hash_seed), pace_(std::move(pace)), blocks_(location, pace_) {}

void GenerationWriter::add_write(const RequestWrite& write, std::optional<int64_t> time_ms) {
  entries_.push_back({hash_key(write.key, hash_seed_), blocks_.add_write(write)});
  last_index_ = std::max(last_index_, write.index);
  if (time_ms) times_.push_back({*time_ms});
}

uint64_t GenerationWriter::finish_records() {
  file_ = blocks_.finish_file();
  return file_->get_name().page_count * kFilePayloadBytes;
}

Generation GenerationWriter::finish_index(uint64_t address) {
  IndexWriter writer(location_, IndexLayout(entries_.size()), pace_);
  for (const IndexEntry& entry : sort_entries(entries_))
    writer.add_entry({entry.hash, address + entry.address});
  Generation generation{.index = writer.finish_file(), .files = {file_}};
  RecordFileEntry file{file_->get_name(), address, entries_.size(), {}, last_index_};
  if (!times_.empty()) {
    file.expiry.due_ms = find_due_time_ms(times_);
    file.expiry.last_ms = std::ranges::max(times_, {}, &WeightedTime::time_ms).time_ms;
  }
  generation.entry = {!times_.empty(), generation.index->get_name(), entries_.size(), {file}};
  return generation;
}

Generation merge_generations(const FileLocation& location, std::span<const Generation> inputs,
                             const WritePacer& pace) {
  Generation output{.entry = {.is_expiring = inputs.front().entry.is_expiring}};
  std::vector<RecordFileEntry>& entries = output.entry.files;
  for (const Generation& input : inputs) {
    entries.insert(entries.end(), input.entry.files.begin(), input.entry.files.end());
    output.files.insert(output.files.end(), input.files.begin(), input.files.end());
  }
  output.entry.capacity = output.entry.count_records();
  output.index = merge_indexes(location, inputs, output.get_layout(), pace);
  output.entry.index_name = output.index->get_name();
  for (size_t begin = 0; begin < entries.size(); ++begin) {
    uint64_t page_count = entries[begin].name.page_count;
    size_t end = begin + 1;
    while (end < entries.size() && page_count < kMaxConcatenatedPageCount &&
           entries[end].name.page_count < kMaxConcatenatedPageCount &&
           entries[end].address == entries[end - 1].get_end_address()) {
      page_count += entries[end++].name.page_count;
    }
    if (end > begin + 1) concatenate_files(location, output, begin, end, pace);
  }
  return output;
}

}  // namespace quorate::storage
