#include "storage/log/log_frame.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

#include "base/check.h"
#include "storage/bad_sectors.h"

namespace quorate::storage {
namespace {

struct SectorHeader {
  uint32_t checksum;  // Of the rest of the sector, seeded with its index in the file.
  SegmentId segment_id;
  uint32_t frame_block;  // The frame's first block.
  uint32_t frame_payload_bytes;
  uint64_t frame_key;
};
static_assert(sizeof(SectorHeader) == 24 && std::endian::native == std::endian::little);

constexpr size_t kSectorBytes = 512;
constexpr size_t kSectorPayloadBytes = kSectorBytes - sizeof(SectorHeader);
constexpr uint64_t kSectorsPerBlock = kLogBlockBytes / kSectorBytes;
constexpr size_t kBufferBytes = 256 * kKiB;

uint32_t compute_checksum(const char* sector, uint64_t sector_index) {
  constexpr size_t kOffset = sizeof(SectorHeader::checksum);
  return static_cast<uint32_t>(XXH3_64bits_withSeed(sector + kOffset, kSectorBytes - kOffset, sector_index));
}

void fill_sector(char* sector, uint64_t sector_index, const SectorHeader& header, std::string_view payload) {
  std::memcpy(sector, &header, sizeof header);
  char* const body = sector + sizeof header;
  // GCC 12's std::ranges::copy would copy a byte at a time.
  std::fill(body + payload.copy(body, payload.size()), sector + kSectorBytes, 0);
  const uint32_t checksum = compute_checksum(sector, sector_index);
  std::memcpy(sector, &checksum, sizeof checksum);
}

}  // namespace

uint32_t get_frame_block_count(size_t payload_bytes) {
  constexpr size_t kBlockPayloadBytes = kSectorsPerBlock * kSectorPayloadBytes;
  return std::max<size_t>(1, (payload_bytes + kBlockPayloadBytes - 1) / kBlockPayloadBytes);
}

FrameWriter::FrameWriter(std::unique_ptr<File> file, SegmentId segment_id)
    : file_(std::move(file)), segment_id_(segment_id), buffer_(kBufferBytes) {}

void FrameWriter::append_frame(uint64_t key, std::string_view payload) {
  QUORATE_CHECK(payload.size() <= std::numeric_limits<uint32_t>::max());
  const SectorHeader header{0, segment_id_, next_block_, static_cast<uint32_t>(payload.size()), key};
  const uint32_t end_block = next_block_ + get_frame_block_count(payload.size());
  const uint64_t end_offset = uint64_t{end_block} * kLogBlockBytes;
  for (uint64_t offset = get_written_bytes(); offset < end_offset; offset += kBufferBytes) {
    const std::span<char> chunk = buffer_.get_span(0, std::min(kBufferBytes, end_offset - offset));
    for (size_t chunk_offset = 0; chunk_offset < chunk.size(); chunk_offset += kSectorBytes) {
      const std::string_view part = payload.substr(0, kSectorPayloadBytes);
      fill_sector(&chunk[chunk_offset], (offset + chunk_offset) / kSectorBytes, header, part);
      payload.remove_prefix(part.size());
    }
    file_->write_at(offset, chunk);
  }
  file_->flush();
  next_block_ = end_block;
}

struct FrameReader::Sector {
  enum class State {
    kCurrent,  // Written for this segment.
    kStale,    // Zeros, past the end of the file, or written for an earlier use of the file.
    kCorrupt,
  };

  State state = State::kStale;
  SectorHeader header{};
  std::string_view payload;  // Valid until the next read.

  bool is_current() const { return state == State::kCurrent; }
};

FrameReader::FrameReader(File& file, SegmentId segment_id)
    : file_(file), segment_id_(segment_id), buffer_(kBufferBytes) {}

FrameReader::Sector FrameReader::read_sector(uint64_t sector_index, size_t read_ahead_bytes) {
  const uint64_t offset = sector_index * kSectorBytes;
  const auto is_buffered = [&] {
    return offset >= buffer_offset_ && offset + kSectorBytes <= buffer_offset_ + buffered_bytes_;
  };
  if (!is_buffered()) {
    buffer_offset_ = offset - offset % kLogBlockBytes;
    buffered_bytes_ = read_around_bad_sectors(file_, buffer_offset_, buffer_.get_span(0, read_ahead_bytes));
    if (!is_buffered()) return {};
  }
  const char* const sector = buffer_.data() + (offset - buffer_offset_);
  const std::string_view bytes(sector, kSectorBytes);
  static constexpr char kZeros[kSectorBytes] = {};
  if (bytes == std::string_view(kZeros, kSectorBytes)) return {};

  SectorHeader header{};
  std::memcpy(&header, sector, sizeof header);
  if (header.checksum != compute_checksum(sector, sector_index)) return {Sector::State::kCorrupt};
  if (header.segment_id != segment_id_) return {};
  return {Sector::State::kCurrent, header, bytes.substr(sizeof header)};
}

FrameReader::Sector FrameReader::find_current_sector(uint32_t block) {
  for (uint64_t index = 0; index < kSectorsPerBlock; ++index) {
    const Sector sector = read_sector(block * kSectorsPerBlock + index, kLogBlockBytes);
    if (sector.is_current()) return sector;
  }
  return {};
}

uint64_t FrameReader::seek_to_key(uint64_t key) {
  uint64_t found_key = 0;
  next_block_ = 0;
  uint32_t low = 0;
  uint32_t high = file_.get_size() / kLogBlockBytes;
  while (low < high) {
    const uint32_t middle = low + (high - low) / 2;
    const Sector sector = find_current_sector(middle);
    if (sector.is_current() && sector.header.frame_key <= key) {
      found_key = sector.header.frame_key;
      next_block_ = sector.header.frame_block;
      low = std::max(middle + 1, next_block_ + get_frame_block_count(sector.header.frame_payload_bytes));
    } else {
      high = middle;
    }
  }
  return found_key;
}

std::optional<std::string> FrameReader::read_frame() {
  const uint64_t first_sector_index = next_block_ * kSectorsPerBlock;
  // A segment's first frame is often all that is read of it.
  const size_t read_ahead_bytes = next_block_ == 0 ? kLogBlockBytes : kBufferBytes;
  const size_t payload_bytes = read_sector(first_sector_index, read_ahead_bytes).header.frame_payload_bytes;
  const uint32_t block_count = get_frame_block_count(payload_bytes);
  std::string payload;
  payload.reserve(payload_bytes);
  for (uint64_t index = 0; index < block_count * kSectorsPerBlock; ++index) {
    const Sector sector = read_sector(first_sector_index + index, read_ahead_bytes);
    if (!sector.is_current() || sector.header.frame_block != next_block_) return std::nullopt;
    payload.append(sector.payload.substr(0, payload_bytes - payload.size()));
  }
  next_block_ += block_count;
  return payload;
}

bool FrameReader::is_frame_damaged(uint64_t max_scan_bytes) {
  const uint64_t first_sector_index = next_block_ * kSectorsPerBlock;
  const uint64_t frame_sector_count =
      get_frame_block_count(find_current_sector(next_block_).header.frame_payload_bytes) * kSectorsPerBlock;
  bool has_stale_sector = false;
  for (uint64_t index = 0; index < frame_sector_count && !has_stale_sector; ++index) {
    has_stale_sector = read_sector(first_sector_index + index, kBufferBytes).state == Sector::State::kStale;
  }
  if (!has_stale_sector) return true;

  // A later frame is written only after this one was flushed.
  const uint64_t end_sector_index =
      std::min(file_.get_size() / kSectorBytes, first_sector_index + max_scan_bytes / kSectorBytes);
  for (uint64_t index = first_sector_index; index < end_sector_index; ++index) {
    const Sector sector = read_sector(index, kBufferBytes);
    if (sector.is_current() && sector.header.frame_block != next_block_) return true;
  }
  return false;
}

}  // namespace quorate::storage
