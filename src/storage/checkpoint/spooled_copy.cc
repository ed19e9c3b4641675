#include "storage/checkpoint/spooled_copy.h"

#include "base/codec.h"

namespace quorate::storage {
namespace {

namespace fs = std::filesystem;

constexpr int kRoundsBeforeSpooling = 2;
constexpr int kChunksPerReadAhead = 16;
// The node's own files need the rest.
constexpr uint64_t kMinFreeBytesPerSpooledByte = 2;
// Beyond this, the disk does not outpace the checkpoints either.
constexpr uint64_t kMaxSpooledBytesPerFileByte = 2;

}  // namespace

SpooledCopySource::SpooledCopySource(PageStore& store, size_t max_chunk_bytes,
                                     std::optional<Index> delta_base_index, PageNumber last_skipped_page,
                                     fs::path spool_path)
    : store_(store),
      live_(store, max_chunk_bytes, delta_base_index, last_skipped_page),
      spool_path_(std::move(spool_path)) {}

SpooledCopySource::~SpooledCopySource() {
  std::error_code ignored;
  fs::remove(spool_path_, ignored);
}

bool SpooledCopySource::can_read_chunk(uint64_t sequence_number) const {
  return is_spooled(sequence_number) || live_.can_read_chunk(sequence_number);
}

bool SpooledCopySource::is_spooled(uint64_t sequence_number) const {
  const uint64_t next_number = live_.get_next_sequence_number();
  return sequence_number < next_number && next_number - sequence_number < offsets_.size();
}

std::optional<DatabaseChunk> SpooledCopySource::read_chunk(uint64_t sequence_number, EndCondition can_end) {
  if (sequence_number == live_.get_next_sequence_number()) {
    // If the target asks again, it has rejected the last chunk.
    if (last_chunk_) return std::exchange(last_chunk_, std::nullopt);
    offsets_ = {0};
    spooled_index_.reset();
  }
  if (!spooled_index_ && live_.get_round_count() >= kRoundsBeforeSpooling) read_ahead(can_end);
  if (!is_spooled(sequence_number)) {
    if (last_chunk_ && sequence_number == live_.get_next_sequence_number())
      return std::exchange(last_chunk_, std::nullopt);
    return read_live_chunk(sequence_number, can_end);
  }
  const auto end =
      offsets_.end() - static_cast<ptrdiff_t>(live_.get_next_sequence_number() - sequence_number);
  std::string bytes(*end - *(end - 1), '\0');
  spool_->read_at(*(end - 1), bytes);
  return decode<DatabaseChunk>(bytes);
}

void SpooledCopySource::add_pages(const PageSet& pages) {
  if (pages.is_empty()) return;
  live_.add_pages(pages);
  last_chunk_.reset();
  spooled_index_.reset();
}

std::optional<DatabaseChunk> SpooledCopySource::read_live_chunk(uint64_t sequence_number,
                                                                EndCondition can_end) {
  std::optional<DatabaseChunk> chunk = live_.read_chunk(sequence_number);
  return chunk && chunk->manifest && !can_end(chunk->manifest->metadata) ? std::nullopt : std::move(chunk);
}

void SpooledCopySource::read_ahead(EndCondition can_end) {
  if (!spool_) {
    get_posix_file_system().create_directory(spool_path_.parent_path());
    spool_ = get_posix_file_system().open_file(spool_path_, Caching::kBuffered);
  }
  // Counting the remaining pages scans a bitmap of the whole file, which takes longer than several chunks.
  if (offsets_.back() > kMaxSpooledBytesPerFileByte * store_.get_file_bytes() ||
      kMinFreeBytesPerSpooledByte * (offsets_.back() + live_.get_remaining_bytes()) >
          fs::space(spool_path_).available) {
    return;
  }
  for (int chunk_count = 0; chunk_count < kChunksPerReadAhead; ++chunk_count) {
    const uint64_t spooled_bytes = offsets_.back();
    std::optional<DatabaseChunk> chunk = read_live_chunk(live_.get_next_sequence_number(), can_end);
    if (!chunk) return;
    if (chunk->manifest) {
      spooled_index_ = chunk->manifest->metadata.position.index;
      last_chunk_ = std::move(chunk);
      return;
    }
    const std::string bytes = encode(*chunk);
    spool_->write_at(spooled_bytes, bytes);
    offsets_.push_back(spooled_bytes + bytes.size());
  }
}

}  // namespace quorate::storage
