// The framing of a log segment. A frame is a byte string that is written and flushed as a unit, in
// whole blocks. Each of its sectors has its own checksum and names its segment and frame, which tells
// a torn write (some sectors are stale) from damage (some are corrupt). See docs/log-format.md.
#pragma once

#include <optional>
#include <string>

#include "base/file.h"
#include "base/memory/aligned_buffer.h"
#include "base/types.h"

namespace quorate::storage {

constexpr size_t kLogBlockBytes = kDirectIoAlignment;

// Identifies one use of a segment file. It only grows, so the stale sectors of a recycled file never
// validate. 0 names no segment.
using SegmentId = uint32_t;

// Returns the number of blocks in a frame of `payload_bytes`.
uint32_t get_frame_block_count(size_t payload_bytes);

class FrameWriter {
 public:
  FrameWriter(std::unique_ptr<File> file, SegmentId segment_id);

  // Writes and flushes a frame after the previous one. `key` must not be less than the previous one.
  void append_frame(uint64_t key, std::string_view payload);
  uint64_t get_written_bytes() const { return uint64_t{next_block_} * kLogBlockBytes; }

 private:
  std::unique_ptr<File> file_;
  SegmentId segment_id_;
  uint32_t next_block_ = 0;
  AlignedBuffer buffer_;
};

// Reads consecutive frames, from the first or from the result of seek_to_key.
class FrameReader {
 public:
  FrameReader(File& file, SegmentId segment_id);

  // Moves to the last frame whose key is at most `key`, by binary search on disk, and returns its
  // key. Damage can make it stop at an earlier frame, or at the first with a result of 0.
  uint64_t seek_to_key(uint64_t key);
  // Returns the next frame's payload, or nullopt, without moving, if that frame is not intact.
  std::optional<std::string> read_frame();
  // The offset of the next frame.
  uint64_t get_read_bytes() const { return uint64_t{next_block_} * kLogBlockBytes; }
  // After read_frame has returned nullopt: whether the frame there was once flushed, judging by its own
  // sectors and by those in the following `max_scan_bytes`.
  bool is_frame_damaged(uint64_t max_scan_bytes);

 private:
  struct Sector;

  Sector read_sector(uint64_t sector_index, size_t read_ahead_bytes);
  // Returns the first sector of `block` that belongs to this segment, if any does.
  Sector find_current_sector(uint32_t block);

  File& file_;
  SegmentId segment_id_;
  uint32_t next_block_ = 0;
  AlignedBuffer buffer_;
  uint64_t buffer_offset_ = 0;
  size_t buffered_bytes_ = 0;
};

}  // namespace quorate::storage
