// Supplies the log with segment files whose blocks are already written, since overwriting those
// needs no file system journal commit. See journal/log-format.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <mutex>
#include <set>

#include "storage/log/log_frame.h"

namespace quorate::storage {

struct LogOptions {
  // Segments grow from the minimum to the maximum with the bytes appended since start-up.
  size_t min_segment_bytes = 1 * kMiB;
  size_t max_segment_bytes = 64 * kMiB;
};

// Called before each write of zeros, with their total so far. It may wait. If it returns false, the rest of
// the file is only allocated.
using FillPaceFunction = absl::FunctionRef<bool(size_t filled_bytes)>;

// Thread-safe, except that one thread at a time calls prepare_spare.
class SegmentPool {
 public:
  SegmentPool(FileSystem& file_system, std::filesystem::path directory, const LogOptions& options);

  // The files that existed at construction, in ascending order.
  const std::vector<SegmentId>& get_initial_ids() const { return initial_ids_; }
  std::filesystem::path get_path(SegmentId id) const;
  std::unique_ptr<File> open_segment(SegmentId id) const;

  // Returns a durably named file that holds no sector of its ID, which exceeds all earlier ones.
  // Without a spare, the file is empty.
  SegmentId acquire_segment();
  // Hands over a file for recycling or removal. Does no I/O.
  void release_segment(SegmentId id);
  // Reclaims the released files, then zero-fills a file of `size` bytes if no spare is left.
  void prepare_spare(size_t size, FillPaceFunction pace);

 private:
  // Reclaims files in ascending order and one at a time, so that a power loss leaves no gap.
  // Requires naming_mutex_. Returns false if none is left.
  bool reclaim_oldest_released(size_t min_spare_bytes);
  void add_spare(const std::filesystem::path& source);
  void write_zeros(const std::filesystem::path& path, size_t size, FillPaceFunction pace);

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const LogOptions options_;
  std::vector<SegmentId> initial_ids_;

  std::mutex naming_mutex_;  // Held during directory operations.
  SegmentId last_id_ = 0;
  std::deque<SegmentId> spare_ids_;

  std::mutex released_mutex_;  // Never held during I/O.
  std::set<SegmentId> released_ids_;
};

}  // namespace quorate::storage
