// Finds the log in a directory of segment files, without changing any.
#pragma once

#include <deque>
#include <vector>

#include "base/batch.h"
#include "storage/log/log_end_mark.h"
#include "storage/log/log_segment_pool.h"

namespace quorate::storage {

constexpr uint32_t kLogFormatVersion = 1;
constexpr uint64_t kSegmentHeaderKey = 0;

// The first frame of a segment. Each later frame is a vector of batches, keyed by its
// first index. The newest header defines the log, so writing one truncates or resets it atomically.
struct SegmentHeader {
  uint32_t version = kLogFormatVersion;
  // The segment that holds the batch ending at `start`, or 0. Its later batches are superseded.
  SegmentId previous_id = 0;
  LogPosition start;
  Index log_start_index;                 // Earlier segments have been trimmed.
  std::vector<LogPosition> term_starts;  // Those from `log_start_index` to `start`.
  uint64_t min_file_bytes = 0;           // A shorter file has been damaged.
};

// The in-memory index of the log. Its size is proportional to the number of segments and terms.
struct LogLayout {
  struct Segment {
    SegmentId id;
    LogPosition start;
    uint64_t file_bytes;
  };

  std::deque<Segment> segments;
  LogPosition end;
  std::vector<LogPosition> term_starts;  // May include positions before the start.

  LogPosition get_start() const { return segments.empty() ? end : segments.front().start; }
  // Returns the first position of each term between the start and the end.
  std::vector<LogPosition> get_term_starts() const;
  // Moves the end past `batch`, which must continue the log.
  void add_batch(const Batch& batch);
  // Moves the end back to `index`, and drops the segments left without a batch.
  void truncate_after(Index index);
};

struct RecoveredLog {
  LogLayout layout;
  std::vector<SegmentId> unreferenced_ids;
  bool has_lost_batches = false;
};

// Batches are lost if the log ends before `marked_end`.
RecoveredLog recover_log(const SegmentPool& pool, LogEndMark::Position marked_end);

// Decodes a frame of batches. Throws CorruptionError, naming `path`.
std::vector<Batch> decode_batches(std::string_view frame, const std::filesystem::path& path);

}  // namespace quorate::storage
