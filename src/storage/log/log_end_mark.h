// A segment cannot tell a frame that the disk has lost from one that was never written, nor show that a newer
// segment existed. So a file beside the segments records how far the log has been flushed.
#pragma once

#include <atomic>
#include <mutex>

#include "storage/log/log_frame.h"

namespace quorate::storage {

// One thread at a time calls write; flush may run on another thread meanwhile.
class LogEndMark {
 public:
  struct Position {
    SegmentId segment_id = 0;
    uint64_t flushed_bytes = 0;  // Of that segment.

    auto operator<=>(const Position&) const = default;
  };

  LogEndMark(FileSystem& file_system, const std::filesystem::path& directory)
      : file_system_(file_system), path_(directory / "end") {}

  const std::filesystem::path& get_path() const { return path_; }
  bool has_file() const { return file_system_.has_file(path_); }
  // Returns the least position if the file is missing or damaged.
  Position read() const;
  // Requires that the log is durable through `position`. Does not wait for the disk, so a power loss may
  // leave any position that was written since the last flush.
  void write(Position position);
  // Costs no I/O if there has been no write since the last call.
  void flush();

 private:
  FileSystem& file_system_;
  const std::filesystem::path path_;
  std::unique_ptr<File> file_;  // Opened by the first write.
  std::atomic<bool> has_unflushed_write_ = false;
  std::mutex flush_mutex_;
};

}  // namespace quorate::storage
