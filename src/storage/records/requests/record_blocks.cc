#include "storage/records/requests/record_blocks.h"

#include <boost/endian/arithmetic.hpp>

#include "base/compression.h"
#include "base/error.h"
#include "storage/background_work.h"

namespace quorate::storage {
namespace {

// A block is its size and one zstd frame. After a size of 0, the rest of the page is padding.
using FrameSize = boost::endian::little_uint32_t;

constexpr size_t kTargetBlockBytes = 32 * kKiB;
constexpr size_t kMaxBlockBytes = kGiB;  // Exceeds any record.
constexpr size_t kTypicalBlockPageCount = 5;

struct StoredWrite {
  int64_t index_delta;  // From the previous write of the block.
  std::string_view key;
  std::optional<std::string_view> value;
};

// Advances `offset` to the next block. Returns nothing for padding.
std::string read_frame(const ImmutableFile& file, FileReader& reader, uint64_t& offset) {
  FrameSize size = 0;
  reader.read_bytes(offset, {reinterpret_cast<char*>(&size), sizeof size});
  offset += sizeof size;
  if (offset + size > file.get_name().page_count * kFilePayloadBytes) {
    throw CorruptionError(
        fmt::format("the block at offset {} of {} passes its end", offset, file.get_path().string()));
  }
  std::string frame(size, '\0');
  reader.read_bytes(offset, frame);
  offset =
      size != 0 ? offset + size : (offset + kFilePayloadBytes - 1) / kFilePayloadBytes * kFilePayloadBytes;
  return frame;
}

void visit_frame(const ImmutableFile& file, std::string_view frame, WriteVisitor visitor) {
  if (frame.empty()) return;
  try {
    const std::string block = decompress(frame, kMaxBlockBytes);
    Index index;
    for (Decoder decoder(block); !decoder.is_at_end();) {
      pace_background_work();
      const auto write = decoder.read<StoredWrite>();
      index = index + static_cast<uint64_t>(write.index_delta);
      visitor({index, write.key, write.value});
    }
  } catch (const DecodeError& error) {
    throw CorruptionError(
        fmt::format("a block of {} is malformed: {}", file.get_path().string(), error.what()));
  }
}

}  // namespace

BlockWriter::BlockWriter(FileLocation location, WritePacer pace)
    : writer_(std::move(location), FileKind::kRecords, std::move(pace)) {}

uint64_t BlockWriter::add_write(const RequestWrite& write) {
  pace_background_work();
  // A lookup decompresses a whole block, so small records must not share one with a large record.
  const bool is_large = write.value && write.value->size() >= kTargetBlockBytes;
  if (block_.size() >= kTargetBlockBytes || (is_large && !block_.empty())) {
    append_frame(compress(block_));
    block_.clear();
    last_index_ = {};
  }
  encode_to(block_, StoredWrite{static_cast<int64_t>(write.index - last_index_), write.key, write.value});
  last_index_ = write.index;
  return region_.get_offset();
}

void BlockWriter::add_file(const ImmutableFile& file) {
  FileReader reader(file, FileReader::kSequentialPageCount);
  for (uint64_t page_index = 0; page_index < file.get_name().page_count; ++page_index)
    region_.append_bytes(reader.read_page(page_index));
}

void BlockWriter::add_blocks_after(const ImmutableFile& file, Index index) {
  FileReader reader(file, FileReader::kSequentialPageCount);
  bool has_later_write = false;
  for (uint64_t offset = 0; offset < file.get_name().page_count * kFilePayloadBytes;) {
    const std::string frame = read_frame(file, reader, offset);
    if (!has_later_write)
      visit_frame(file, frame, [&](const RequestWrite& write) { has_later_write |= write.index > index; });
    if (has_later_write && !frame.empty()) append_frame(frame);
  }
}

std::shared_ptr<ImmutableFile> BlockWriter::finish_file() {
  if (!block_.empty()) append_frame(compress(block_));
  if (needs_padding_) {
    append_frame({});
    region_.end_page();
  }
  region_.write_pages();
  return writer_.finish_file();
}

void BlockWriter::append_frame(std::string_view frame) {
  const FrameSize size = static_cast<uint32_t>(frame.size());
  region_.append_bytes({reinterpret_cast<const char*>(&size), sizeof size});
  region_.append_bytes(frame);
  needs_padding_ = true;
}

void visit_block(const ImmutableFile& file, uint64_t offset, WriteVisitor visitor) {
  FileReader reader(file, kTypicalBlockPageCount);
  visit_frame(file, read_frame(file, reader, offset), visitor);
}

void visit_all_blocks(const ImmutableFile& file, WriteVisitor visitor, const ReadPacer& pace) {
  FileReader reader(file, FileReader::kSequentialPageCount, pace);
  for (uint64_t offset = 0; offset < file.get_name().page_count * kFilePayloadBytes;)
    visit_frame(file, read_frame(file, reader, offset), visitor);
}

}  // namespace quorate::storage
