#include "storage/checkpoint/database_copy.h"

#include <algorithm>
#include <random>

#include "base/check.h"
#include "base/codec.h"
#include "base/read_queue.h"
#include "storage/damage_state.h"

namespace quorate::storage {
namespace {

constexpr const char* kProgressFileName = "copy_progress";
// Saving the progress costs two flushes. A resumed copy repeats up to this many chunks.
constexpr uint64_t kChunksPerProgressWrite = 16;
static_assert(kChunksPerProgressWrite < DatabaseCopySource::kWindowChunkCount / 2);
// Changed pages are scattered, and a burst changes 15,000 a second. A delta ends only if it reads them
// faster.
constexpr size_t kReadQueueDepth = 64;
constexpr size_t kMinQueuedRangeCount = 8;  // In a chunk.

uint64_t make_copy_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

// Reads `numbers` into `pages` asynchronously. Returns which of them have arrived intact: none without
// io_uring.
std::vector<bool> try_read_scattered_pages(DatabaseFile& file, std::span<const PageNumber> numbers,
                                           std::span<AlignedPage> pages) {
  std::vector<bool> is_read(numbers.size());
  std::unique_ptr<ReadQueue> queue;
  try {
    queue = file.open_read_queue(kReadQueueDepth);
  } catch (const StorageError&) {
    return is_read;
  }
  for (size_t started_count = 0, finished_count = 0; finished_count < numbers.size();) {
    for (; started_count < std::min(numbers.size(), finished_count + kReadQueueDepth); ++started_count)
      queue->add_read(get_page_offset(numbers[started_count]), pages[started_count].bytes, started_count);
    queue->finish_reads(std::min(started_count - finished_count, kReadQueueDepth / 4),
                        std::chrono::seconds(1), [&](uint64_t index, bool has_succeeded) {
                          ++finished_count;
                          is_read[index] =
                              has_succeeded && file.is_page_intact(numbers[index], pages[index].bytes);
                        });
  }
  return is_read;
}

ConstPageSpan get_page(std::string_view pages, size_t index) {
  return ConstPageSpan(&pages[index * kPageBytes], kPageBytes);
}

std::vector<PageTrailer> verify_pages(std::string_view pages) {
  if (pages.size() % kPageBytes != 0) {
    throw DecodeError(fmt::format("database chunk of {} bytes is not a whole number of pages", pages.size()));
  }
  std::vector<PageTrailer> trailers;
  for (size_t index = 0; index < pages.size() / kPageBytes; ++index) {
    const std::optional<PageTrailer> trailer = verify_page(get_page(pages, index));
    if (!trailer || trailer->number == 0 || trailer->number > kMaxPageCount) {
      throw DecodeError(fmt::format("page at index {} of a database chunk is damaged", index));
    }
    trailers.push_back(*trailer);
  }
  return trailers;
}

}  // namespace

// The trailers of the target's pages must stay valid, which they do not if the store has been rolled back.
std::optional<PageSet> find_outdated_pages(const DatabaseFile& file, const PartialCopy& partial) {
  const auto checkpoint = file.get_checkpoint();
  if (!is_page_ancestor(partial.origin, checkpoint->metadata) ||
      !checkpoint->has_number_in_history(partial.max_checkpoint_number))
    return std::nullopt;
  return file.find_pages_written_after(partial.origin.position.index);
}

DatabaseCopySource::DatabaseCopySource(PageStore& store, size_t max_chunk_bytes,
                                       std::optional<Index> delta_base_index, PageNumber last_skipped_page)
    : store_(store),
      copy_id_(make_copy_id()),
      max_chunk_page_count_(max_chunk_bytes / kPageBytes),
      origin_(store.copies_.add_copy(copy_id_, delta_base_index, last_skipped_page)->metadata) {
  QUORATE_CHECK(max_chunk_page_count_ > 0);
  add_pages(PageSet({{kHeaderPage, kHeaderPage + 1}}));
  store_.update_external_bytes();
}

DatabaseCopySource::~DatabaseCopySource() {
  store_.copies_.remove_copy(copy_id_);
  store_.update_external_bytes();
}

uint64_t DatabaseCopySource::get_remaining_bytes() const {
  return uint64_t{store_.copies_.get_remaining_page_count(copy_id_)} * kPageBytes;
}

bool DatabaseCopySource::can_read_chunk(uint64_t sequence_number) const {
  return sequence_number <= next_sequence_number_ &&
         next_sequence_number_ - sequence_number <= window_.size();
}

// A chunk that is read again has the same page numbers, with contents at least as new. Any reading of it
// will do, because a page that changes after the first is also in a later chunk.
std::optional<DatabaseChunk> DatabaseCopySource::read_chunk(uint64_t sequence_number) {
  QUORATE_CHECK(can_read_chunk(sequence_number));
  DatabaseChunk chunk{copy_id_, sequence_number};
  if (sequence_number == next_sequence_number_) {
    CopyTracker::Work work = store_.copies_.take_pages(copy_id_, max_chunk_page_count_);
    if (work.completed_checkpoint) {
      chunk.manifest = work.completed_checkpoint->make_manifest();
      chunk.manifest->summaries = {chunk.manifest->metadata.position.index};
      return chunk;
    }
    if (work.ranges.empty()) return std::nullopt;
    if (window_.size() == kWindowChunkCount) window_.pop_front();
    window_.push_back(std::move(work.ranges));
    ++next_sequence_number_;
  }
  const std::vector<PageRange>& ranges = window_[window_.size() - (next_sequence_number_ - sequence_number)];
  try {
    chunk.pages = read_pages(ranges);
  } catch (const CorruptionError&) {
    read_intact_pages(ranges, chunk);
  }
  return chunk;
}

void DatabaseCopySource::read_intact_pages(const std::vector<PageRange>& ranges, DatabaseChunk& chunk) {
  for (const PageRange& range : ranges) {
    for (PageNumber number = range.begin; number < range.end; ++number) {
      try {
        chunk.pages += read_pages({{number, number + 1}});
      } catch (const CorruptionError& error) {
        report_damage(error);
        chunk.damaged_pages.push_back(number);
      }
    }
  }
}

std::string DatabaseCopySource::read_pages(const std::vector<PageRange>& ranges) {
  const std::vector<PageNumber> numbers = PageSet(ranges).list_pages();
  std::vector<AlignedPage> buffer(numbers.size());
  const std::vector<bool> is_read = ranges.size() >= kMinQueuedRangeCount
                                        ? try_read_scattered_pages(store_.file_, numbers, buffer)
                                        : std::vector<bool>(numbers.size());
  for (size_t first = 0; const PageRange& range : ranges) {
    const size_t count = range.end - range.begin;
    if (!std::all_of(is_read.begin() + static_cast<ptrdiff_t>(first),
                     is_read.begin() + static_cast<ptrdiff_t>(first + count), std::identity()))
      store_.file_.read_pages(range.begin, get_bytes(std::span(buffer).subspan(first, count)));
    first += count;
  }
  const std::span<char> bytes = get_bytes(buffer);
  return {bytes.data(), bytes.size()};
}

DatabaseCopyTarget::DatabaseCopyTarget(FileSystem& file_system, std::filesystem::path directory,
                                       uint64_t copy_id, std::optional<PageDeltaBase> delta_base)
    : file_system_(file_system), directory_(std::move(directory)), delta_base_(std::move(delta_base)) {
  file_system_.create_directory(directory_);
  progress_ = read_progress(file_system_, directory_);
  if (file_system_.has_file(directory_ / kManifestFileName)) {
    file_system_.remove_file(directory_ / kManifestFileName);
  }
  database_ = file_system_.open_file(directory_ / (delta_base_ ? kDeltaPagesFileName : kDatabaseFileName),
                                     Caching::kDirect);
  file_system_.flush_directory(directory_);
  writer_ = std::make_unique<PageWriter>(*database_, skip_pacing);
  if (progress_.copy_id == copy_id) {
    damaged_pages_ = PageSet::deserialize(progress_.damaged_pages);
    return;
  }
  progress_ = {copy_id};
  write_progress();
  database_->resize(0);
  database_->flush();
}

DatabaseCopyTarget::Progress DatabaseCopyTarget::read_progress(FileSystem& file_system,
                                                               const std::filesystem::path& directory) {
  const auto saved = read_checked_file(file_system, directory / kProgressFileName, /*min_version=*/1,
                                       kPageStoreFormatVersion);
  return saved && saved->version == kPageStoreFormatVersion ? decode<Progress>(saved->contents) : Progress();
}

std::optional<PartialCopy> DatabaseCopyTarget::read_partial_copy(FileSystem& file_system,
                                                                 const std::filesystem::path& directory,
                                                                 uint64_t source_id) {
  Progress progress = read_progress(file_system, directory);
  if (!progress.origin || progress.source_id != source_id) return std::nullopt;
  return {
      {progress.copy_id, std::move(*progress.origin), progress.last_page, progress.max_checkpoint_number}};
}

void DatabaseCopyTarget::continue_partial_copy(FileSystem& file_system,
                                               const std::filesystem::path& directory, uint64_t copy_id) {
  Progress progress = read_progress(file_system, directory);
  QUORATE_CHECK(progress.origin.has_value());
  progress.copy_id = copy_id;
  progress.next_sequence_number = 0;
  write_checked_file(file_system, directory / kProgressFileName, kPageStoreFormatVersion, encode(progress));
}

void DatabaseCopyTarget::set_origin(uint64_t source_id, const CheckpointMetadata& origin) {
  if (progress_.origin) return;
  progress_.source_id = source_id;
  progress_.origin = origin;
}

bool DatabaseCopyTarget::write_chunk(const DatabaseChunk& chunk) {
  if (is_complete_ || chunk.copy_id != progress_.copy_id ||
      chunk.sequence_number != progress_.next_sequence_number) {
    return false;
  }
  if (chunk.manifest) {
    // An earlier chunk may have been read again after this one, from a later checkpoint.
    if (chunk.manifest->checkpoint_number < progress_.max_checkpoint_number) return false;
    complete_copy(*chunk.manifest);
  } else {
    write_pages(chunk.pages);
    erase_pages(chunk.damaged_pages);
    ++progress_.next_sequence_number;
  }
  return true;
}

void DatabaseCopyTarget::write_pages(std::string_view pages) {
  const std::vector<PageTrailer> trailers = verify_pages(pages);
  const uint32_t saved_checkpoint_number = progress_.max_checkpoint_number;
  for (const PageTrailer& trailer : trailers) {
    progress_.max_checkpoint_number = std::max(progress_.max_checkpoint_number, trailer.checkpoint_number);
  }
  // Saved first, so that it covers pages that are partly written. A resumed copy repeats this chunk.
  if (progress_.max_checkpoint_number > saved_checkpoint_number ||
      progress_.next_sequence_number % kChunksPerProgressWrite == 0) {
    write_progress();
  }
  for (size_t index = 0; index < trailers.size(); ++index) {
    copy_page(get_page(pages, index), add_page(trailers[index].number));
    progress_.last_page = std::max(progress_.last_page, trailers[index].number);
  }
  // A delta only appends, so its next chunk cannot overlap these writes.
  if (!delta_base_) writer_->finish();
}

PageSpan DatabaseCopyTarget::add_page(PageNumber number) {
  damaged_pages_.erase(number);
  return writer_->add_page(delta_base_ ? ++progress_.delta_page_count : number);
}

// After a crash, the saved progress lists them as damaged again. If the source has rewritten one by then, a
// later chunk has it.
void DatabaseCopyTarget::restore_pages(const DatabaseFile::Checkpoint& checkpoint,
                                       std::span<const AlignedPage> pages) {
  progress_.max_checkpoint_number = std::max(progress_.max_checkpoint_number, checkpoint.number);
  write_progress();
  for (const AlignedPage& page : pages) {
    const PageNumber number = verify_page(page.bytes).value().number;
    const PageSpan output = add_page(number);
    copy_page(page.bytes, output);
    checkpoint.layout.finish_page(number, checkpoint.number, output);
  }
  writer_->finish();
}

void DatabaseCopyTarget::erase_pages(std::span<const PageNumber> numbers) {
  for (const PageNumber number : numbers) {
    if (number == 0 || number > kMaxPageCount) {
      throw DecodeError(fmt::format("a database chunk names the invalid page {}", number));
    }
    damaged_pages_.insert(number);
    if (!delta_base_) std::ranges::fill(writer_->add_page(number), 0);
  }
  if (!delta_base_) writer_->finish();
}

void DatabaseCopyTarget::write_progress() {
  writer_->finish();
  progress_.damaged_pages = damaged_pages_.serialize();
  write_checked_file(file_system_, directory_ / kProgressFileName, kPageStoreFormatVersion,
                     encode(progress_));
}

void DatabaseCopyTarget::complete_copy(const CheckpointManifest& manifest) {
  writer_->finish();
  database_->resize(get_page_offset((delta_base_ ? progress_.delta_page_count : manifest.page_count) + 1));
  database_->flush();
  if (delta_base_)
    write_delta_description(file_system_, directory_, {*delta_base_, damaged_pages_.list_pages()});
  write_manifest(file_system_, directory_, manifest);
  file_system_.remove_file(directory_ / kProgressFileName);
  file_system_.flush_directory(directory_);
  is_complete_ = true;
}

}  // namespace quorate::storage
