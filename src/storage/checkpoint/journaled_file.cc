#include "storage/checkpoint/journaled_file.h"

#include <xxhash.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>

#include "base/error.h"
#include "base/file_system_features.h"
#include "base/read_queue.h"
#include "storage/background_work.h"
#include "storage/checkpoint/page_reads.h"
#include "storage/damage_state.h"
#include "storage/pages/page_format.h"

namespace quorate::storage {
namespace {

using IndexEntry = boost::endian::little_uint32_at;
constexpr size_t kEntriesPerIndexPage = kPageBytes / sizeof(IndexEntry);
constexpr size_t kPagesPerWriteBackWrite = 4;  // On average, at most.
// The file shrinks once it is larger than this, and this many times what its segments need.
constexpr uint64_t kMinShrunkBytes = 256 * kMiB;
constexpr uint64_t kMinShrinkFactor = 4;
// With less free space than this many times the file's size, an ended segment gives its blocks back.
constexpr uint64_t kMinFreeSpaceFactor = 2;

uint32_t count_index_pages(size_t page_count) {
  return (page_count + kEntriesPerIndexPage - 1) / kEntriesPerIndexPage;
}

uint32_t get_end_position(const JournalSegment& entry) {
  return entry.first_position + entry.page_count + count_index_pages(entry.page_count);
}

std::span<IndexEntry> get_entries(std::span<AlignedPage> index) {
  return {reinterpret_cast<IndexEntry*>(index.data()), index.size() * kEntriesPerIndexPage};
}

uint64_t hash_index(std::span<const AlignedPage> index, uint32_t checkpoint_number) {
  return XXH3_64bits_withSeed(index.data(), index.size_bytes(), checkpoint_number) | 1;
}

PageNumber get_page_number(uint64_t offset) {
  return offset / kPageBytes + 1;
}

}  // namespace

// Has a queue for each file. Takes reads of single pages. A read fails if its page leaves its position
// meanwhile, since an unpublished version may have taken that.
class JournaledFile::Queue final : public ReadQueue {
 public:
  Queue(JournaledFile& file, size_t depth)
      : file_(file),
        database_queue_(file.database_->open_read_queue(depth)),
        journal_queue_(file.journal_->open_read_queue(depth)) {}

  void add_read(uint64_t offset, std::span<char> buffer, uint64_t tag) override {
    const PageNumber number = get_page_number(offset);
    if (const std::optional<Location> location = file_.find_page(number)) {
      journal_reads_[tag] = {number, *location, buffer.data()};
      return journal_queue_->add_read(uint64_t{location->position} * kPageBytes, buffer, tag);
    }
    ++database_read_count_;
    database_queue_->add_read(offset, buffer, tag);
  }

  void finish_reads(size_t min_count, Duration timeout, OnFinished on_finished) override {
    const auto finish_journal_read = [&](uint64_t tag, bool has_succeeded) {
      const auto [number, location, buffer] = journal_reads_.extract(tag).mapped();
      on_finished(tag, has_succeeded && has_page(ConstPageSpan(buffer, kPageBytes), number, location) &&
                           file_.find_page(number) == location);
    };
    const auto finish_database_read = [&](uint64_t tag, bool has_succeeded) {
      --database_read_count_;
      on_finished(tag, has_succeeded);
    };
    if (database_read_count_ == 0)
      return journal_queue_->finish_reads(min_count, timeout, finish_journal_read);
    if (!journal_reads_.empty()) journal_queue_->finish_reads(0, {}, finish_journal_read);
    database_queue_->finish_reads(std::min(min_count, database_read_count_), timeout, finish_database_read);
  }

 private:
  JournaledFile& file_;
  const std::unique_ptr<ReadQueue> database_queue_;
  const std::unique_ptr<ReadQueue> journal_queue_;
  size_t database_read_count_ = 0;
  absl::flat_hash_map<uint64_t, std::tuple<PageNumber, Location, const char*>> journal_reads_;  // By tag.
};

JournaledFile::JournaledFile(FileSystem& file_system, std::filesystem::path directory,
                             CheckpointManifest manifest)
    : file_system_(file_system),
      directory_(std::move(directory)),
      database_(file_system.open_file(directory_ / kDatabaseFileName, Caching::kDirect)),
      journal_(file_system.open_file(get_journal_path(), Caching::kDirect)),
      manifest_(std::move(manifest)) {
  for (const JournalSegment& entry : manifest_.journal) {
    committed_segment_ = std::make_shared<const Segment>(Segment{entry, read_page_numbers(entry)});
    publish_segment();
  }
  check_stored_header();
}

size_t JournaledFile::read_at(uint64_t offset, std::span<char> buffer) {
  if (journal_page_count_ == 0) return database_->read_at(offset, buffer);
  while (true) {
    // Once its segment has ended, a position may be reused, even for an unpublished version of the same page.
    const uint64_t ended_count = ended_segment_count_;
    std::vector<std::pair<size_t, Location>> journaled_pages;  // By offset in `buffer`.
    for (size_t done = 0; done < buffer.size(); done += kPageBytes) {
      if (const std::optional<Location> location = find_page(get_page_number(offset + done)))
        journaled_pages.emplace_back(done, *location);
    }
    const bool needs_database = journaled_pages.size() * kPageBytes < buffer.size();
    const size_t byte_count = needs_database ? database_->read_at(offset, buffer) : buffer.size();
    std::vector<PageRead> reads;
    reads.reserve(journaled_pages.size());
    for (const auto& [done, location] : journaled_pages)
      reads.push_back({location.position, buffer.subspan(done).first<kPageBytes>()});
    read_scattered_pages(*journal_, std::move(reads));
    for (const auto& [done, location] : journaled_pages) {
      const PageSpan page = buffer.subspan(done).first<kPageBytes>();
      // An earlier version would pass the caller's checks.
      if (!has_page(page, get_page_number(offset + done), location)) std::ranges::fill(page, 0);
    }
    if (journaled_pages.empty() || ended_count == ended_segment_count_) return byte_count;
  }
}

std::unique_ptr<ReadQueue> JournaledFile::open_read_queue(size_t depth) {
  return std::make_unique<Queue>(*this, depth);
}

// A page that the journal has is replaced in both files, since the write-back may have passed it.
void JournaledFile::write_batch(std::span<const FileWrite> writes) {
  std::unique_lock lock(write_back_mutex_, std::defer_lock);
  for (const auto& [offset, data] : writes) {
    for (size_t done = 0; done < data.size(); done += kPageBytes) {
      if (!is_in_journal(get_page_number(offset + done))) continue;
      if (!lock) lock.lock();
      if (const std::optional<Location> location = find_page(get_page_number(offset + done)))
        journal_->write_at(uint64_t{location->position} * kPageBytes, data.subspan(done, kPageBytes));
    }
  }
  if (lock) {
    buffer_.clear();
    journal_->flush();
  }
  database_->write_batch(writes);
}

void JournaledFile::commit_segment(CheckpointManifest manifest, std::vector<PageNumber> numbers,
                                   absl::FunctionRef<void(PageNumber, PageSpan)> format_page,
                                   const PaceFunction& pace) {
  std::vector<AlignedPage> index(count_index_pages(numbers.size()));
  std::ranges::copy(numbers, get_entries(index).begin());
  JournalSegment entry{.checkpoint_number = manifest.checkpoint_number,
                       .first_position = reserve_positions(numbers.size() + index.size()),
                       .page_count = static_cast<uint32_t>(numbers.size()),
                       .index_checksum = hash_index(index, manifest.checkpoint_number)};
  PageWriter writer(*journal_, pace);
  uint32_t position = entry.first_position;
  for (const PageNumber number : numbers) format_page(number, writer.add_page(++position));
  for (const AlignedPage& page : index) copy_page(page.bytes, writer.add_page(++position));
  writer.finish();

  const std::scoped_lock lock(manifest_mutex_);
  entry.previous_checkpoint_number = manifest_.checkpoint_number;
  manifest.journal = manifest_.journal;
  manifest.journal.push_back(entry);
  write_manifest(file_system_, directory_, manifest);
  manifest_ = std::move(manifest);
  reserved_end_ = 0;
  committed_segment_ = std::make_shared<const Segment>(Segment{entry, std::move(numbers)});
}

// Returns the first of `count` consecutive positions that no segment has. Segments end in the order of their
// commits, so the file is reused like a ring.
uint32_t JournaledFile::reserve_positions(uint32_t count) {
  const std::scoped_lock lock(manifest_mutex_);
  std::vector<JournalSegment> entries = manifest_.journal;
  std::ranges::sort(entries, {}, &JournalSegment::first_position);
  uint32_t position = 0;
  for (const JournalSegment& entry : entries) {
    if (entry.first_position - position >= count) break;
    position = get_end_position(entry);
  }
  reserved_end_ = position + count;
  if (const uint64_t size = uint64_t{reserved_end_} * kPageBytes; journal_->get_size() < size)
    journal_->resize(size);
  return position;
}

void JournaledFile::publish_segment() {
  const std::shared_ptr<const Segment> segment = std::exchange(committed_segment_, nullptr);
  journal_page_count_ += segment->numbers.size();
  for (size_t index = 0; const PageNumber number : segment->numbers) {
    pace_background_work();
    Shard& shard = shards_[number % shards_.size()];
    const std::scoped_lock lock(shard.mutex);
    shard.locations[number] = segment->get_location(index++);
  }
  const std::scoped_lock lock(manifest_mutex_);
  segments_.push_back(segment);
}

size_t JournaledFile::count_segments() {
  const std::scoped_lock lock(manifest_mutex_);
  return segments_.size();
}

std::optional<size_t> JournaledFile::write_back_pages(size_t max_write_count) {
  const std::scoped_lock write_back_lock(write_back_mutex_);
  std::unique_lock lock(manifest_mutex_);
  if (segments_.empty()) return std::nullopt;
  const std::shared_ptr<const Segment> segment = segments_.front();
  lock.unlock();
  while (next_index_ < segment->numbers.size() && !needs_write_back(*segment, next_index_)) ++next_index_;
  if (next_index_ < segment->numbers.size()) return write_back_run(*segment, max_write_count);
  end_segment(*segment);
  return kPageBytes;
}

// A later segment has superseded the other pages. end_segment writes the header page.
bool JournaledFile::needs_write_back(const Segment& segment, size_t index) const {
  return segment.numbers[index] != kHeaderPage &&
         find_page(segment.numbers[index]) == segment.get_location(index);
}

size_t JournaledFile::write_back_run(const Segment& segment, size_t max_write_count) {
  if (next_index_ >= buffer_index_ + buffer_.size()) {
    buffer_index_ = next_index_;
    buffer_.resize(std::min(kPagesPerWriteBackWrite * max_write_count, segment.numbers.size() - next_index_));
    read_journal(segment.get_location(next_index_).position, buffer_);
  }
  std::vector<FileWrite> writes;
  size_t byte_count = 0;
  for (; next_index_ < buffer_index_ + buffer_.size(); ++next_index_) {
    if (!needs_write_back(segment, next_index_)) continue;
    const PageSpan page = buffer_[next_index_ - buffer_index_].bytes;
    const uint64_t offset = get_page_offset(segment.numbers[next_index_]);
    if (!writes.empty() && writes.back().offset + writes.back().data.size() == offset) {
      writes.back().data = {writes.back().data.data(), writes.back().data.size() + kPageBytes};
    } else if (writes.size() < max_write_count) {
      writes.push_back({offset, page});
    } else {
      break;
    }
    check_written_back_page(segment, next_index_, page);
    byte_count += kPageBytes;
  }
  database_->write_batch(writes);
  unflushed_bytes_ += byte_count;
  if (unflushed_bytes_ >= PageWriter::kMaxUnflushedBytes) {
    database_->flush();
    unflushed_bytes_ = 0;
  }
  return byte_count;
}

// The damage of a page moves to the database file, where it is found and repaired like any other.
void JournaledFile::check_written_back_page(const Segment& segment, size_t index, PageSpan page) const {
  if (has_page(page, segment.numbers[index], segment.get_location(index))) return;
  if (verify_page(page)) std::ranges::fill(page, 0);
  report_damage(DamagedPageError(
      segment.numbers[index],
      fmt::format("page {} is damaged in {}", segment.numbers[index], get_journal_path().string())));
}

// The header page comes last, so that a copy which begins with a checkpoint's header has its other pages too.
void JournaledFile::end_segment(const Segment& segment) {
  database_->flush();
  if (!segment.numbers.empty() && segment.numbers.front() == kHeaderPage) {
    AlignedPage page{};
    read_journal(segment.entry.first_position, {&page, 1});
    check_written_back_page(segment, 0, page.bytes);
    database_->write_at(get_page_offset(kHeaderPage), page.bytes);
    database_->flush();
  }
  unflushed_bytes_ = next_index_ = buffer_index_ = 0;
  buffer_.clear();

  // No new segment may take the positions before the last of these steps.
  const std::scoped_lock lock(manifest_mutex_);
  CheckpointManifest manifest = manifest_;
  manifest.journal.erase(manifest.journal.begin());
  write_manifest(file_system_, directory_, manifest);
  manifest_ = std::move(manifest);
  segments_.pop_front();
  for (size_t index = 0; const PageNumber number : segment.numbers) {
    Shard& shard = shards_[number % shards_.size()];
    const std::scoped_lock shard_lock(shard.mutex);
    const auto found = shard.locations.find(number);
    if (found->second == segment.get_location(index++)) shard.locations.erase(found);
    if (shard.locations.empty()) shard.locations.rehash(0);
  }
  ++ended_segment_count_;
  uint32_t end_position = reserved_end_;
  for (const JournalSegment& entry : manifest_.journal)
    end_position = std::max(end_position, get_end_position(entry));
  const uint64_t needed_bytes = uint64_t{end_position} * kPageBytes;
  if (journal_->get_size() > std::max(kMinShrunkBytes, kMinShrinkFactor * needed_bytes))
    journal_->resize(needed_bytes);
  // Writes into a hole are slower, so the file keeps its blocks while the disk has room.
  std::error_code error;
  if (std::filesystem::space(directory_, error).available < kMinFreeSpaceFactor * journal_->get_size()) {
    deallocate_range(get_journal_path(), uint64_t{segment.entry.first_position} * kPageBytes,
                     uint64_t{get_end_position(segment.entry) - segment.entry.first_position} * kPageBytes);
  }
  journal_page_count_ -= segment.numbers.size();
}

// A repair may have replaced the page with one of a later checkpoint.
bool JournaledFile::has_page(ConstPageSpan page, PageNumber number, Location location) {
  const std::optional<PageTrailer> trailer = verify_page(page);
  return trailer && trailer->number == number && trailer->checkpoint_number >= location.checkpoint_number;
}

std::optional<JournaledFile::Location> JournaledFile::find_page(PageNumber number) const {
  if (journal_page_count_ == 0) return std::nullopt;
  const Shard& shard = shards_[number % shards_.size()];
  const std::scoped_lock lock(shard.mutex);
  const auto found = shard.locations.find(number);
  return found == shard.locations.end() ? std::nullopt : std::optional(found->second);
}

// Without an intact index, it reads every page of the segment.
std::vector<PageNumber> JournaledFile::read_page_numbers(const JournalSegment& entry) {
  std::vector<AlignedPage> pages(entry.index_checksum == 0 ? 0 : count_index_pages(entry.page_count));
  read_journal(entry.first_position + entry.page_count, pages);
  if (hash_index(pages, entry.checkpoint_number) == entry.index_checksum) {
    const std::span<const IndexEntry> entries = get_entries(pages).first(entry.page_count);
    return {entries.begin(), entries.end()};
  }
  std::vector<PageNumber> numbers;
  while (numbers.size() < entry.page_count) {
    pages.resize(std::min(PageWriter::kMaxBatchPageCount, entry.page_count - numbers.size()));
    read_journal(entry.first_position + numbers.size(), pages);
    for (const AlignedPage& page : pages) {
      const std::optional<PageTrailer> trailer = verify_page(page.bytes);
      if (!trailer || trailer->checkpoint_number != entry.checkpoint_number) {
        throw CorruptionError(fmt::format("page {} of {} is damaged or is not from checkpoint {}",
                                          entry.first_position + numbers.size() + 1,
                                          get_journal_path().string(), entry.checkpoint_number));
      }
      numbers.push_back(trailer->number);
    }
  }
  return numbers;
}

void JournaledFile::read_journal(uint32_t position, std::span<AlignedPage> pages) {
  const uint64_t offset = uint64_t{position} * kPageBytes;
  if (pages.empty() || read_tolerating_bad_sectors(*journal_, offset, get_bytes(pages)) == pages.size_bytes())
    return;
  throw CorruptionError(
      fmt::format("{} ends before offset {}", get_journal_path().string(), offset + pages.size_bytes()));
}

// The database file of a file copy of a running node may lack segments that the manifest no longer lists. A
// torn header is that of the oldest segment.
void JournaledFile::check_stored_header() {
  if (manifest_.journal.empty() || manifest_.journal.front().previous_checkpoint_number == 0) return;
  const JournalSegment& entry = manifest_.journal.front();
  AlignedPage page{};
  database_->read_at(get_page_offset(kHeaderPage), page.bytes);
  const std::optional<PageTrailer> trailer = verify_page(page.bytes);
  if (!trailer || trailer->checkpoint_number >= entry.previous_checkpoint_number) return;
  throw CorruptionError(fmt::format("{} has checkpoint {}; expected checkpoint {} or later",
                                    (directory_ / kDatabaseFileName).string(), trailer->checkpoint_number,
                                    entry.previous_checkpoint_number));
}

}  // namespace quorate::storage
