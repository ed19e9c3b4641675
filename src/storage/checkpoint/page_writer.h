#pragma once

#include <functional>

#include "base/memory/aligned_buffer.h"
#include "storage/pages/page.h"

namespace quorate::storage {

// Called with the byte count of each batch of writes. It may sleep to slow the writer down, or throw to stop
// it. Returns whether the writer is on schedule.
using PaceFunction = std::function<bool(size_t)>;

inline bool skip_pacing(size_t /*byte_count*/) {
  return false;
}

struct alignas(kDirectIoAlignment) AlignedPage {
  PageBytes bytes;
};

inline std::span<char> get_bytes(std::span<AlignedPage> pages) {
  return {reinterpret_cast<char*>(pages.data()), pages.size_bytes()};
}

// Writes pages to a direct-I/O file. Adjacent pages become one write, and writes go to the disk in batches.
// Few bytes are in flight or unflushed at any time, so that log flushes on the same disk stay fast.
// Not thread-safe.
class PageWriter {
 public:
  static constexpr size_t kMaxBatchPageCount = 128;
  static constexpr size_t kMaxUnflushedBytes = size_t{4} << 20;

  PageWriter(File& file, PaceFunction pace) : file_(file), pace_(std::move(pace)) {}

  // Returns the buffer for the file's page `number`, which the caller fills before its next call. A page may
  // be added once between two calls of finish.
  PageSpan add_page(PageNumber number);
  // Makes all added pages durable.
  void finish();

 private:
  void write_batch();
  void flush_file();

  File& file_;
  PaceFunction pace_;
  AlignedBuffer buffer_{kMaxBatchPageCount * kPageBytes};
  size_t batch_bytes_ = buffer_.size();
  size_t buffered_bytes_ = 0;
  std::vector<FileWrite> writes_;  // Consecutive parts of `buffer_`.
  size_t unflushed_bytes_ = 0;
};

}  // namespace quorate::storage
