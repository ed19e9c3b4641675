#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>

#include "base/types.h"

namespace quorate {

// Asynchronous reads of one file. Only the thread that has opened the queue may use it. Its destructor waits
// for the running reads.
class ReadQueue {
 public:
  // Gets the tag of a read, and whether that has filled its buffer. File::read_at tells the cause of a
  // failure.
  using OnFinished = absl::FunctionRef<void(uint64_t tag, bool has_succeeded)>;

  virtual ~ReadQueue() = default;

  // The read starts in the next finish_reads at the latest. `buffer` must stay valid until it has finished.
  virtual void add_read(uint64_t offset, std::span<char> buffer, uint64_t tag) = 0;
  // Waits until `min_count` reads have finished, or for `timeout`, and then reports all that have.
  virtual void finish_reads(size_t min_count, Duration timeout, OnFinished on_finished) = 0;
};

// Reads with io_uring. Throws StorageError if the kernel refuses that.
std::unique_ptr<ReadQueue> open_descriptor_read_queue(int descriptor, size_t depth);

}  // namespace quorate
