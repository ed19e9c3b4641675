// Checks the reads of a temporary file against checksums in memory. Such a file is never flushed, so a failed
// write-back goes unreported, and a block can later read as zeros or as its earlier contents.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

namespace quorate {

// Takes 4 bytes for each block. Reads may overlap each other, and one write that changes none of the bytes
// that their blocks had before.
class BlockChecksums {
 public:
  // These and the methods return 0, or a positive error code of the caller's choice.
  using ReadFunction = absl::FunctionRef<int(uint64_t offset, std::span<char> output)>;
  using WriteFunction = absl::FunctionRef<int(uint64_t offset, std::span<const char> data)>;
  // The methods also return this, for a block that differs from what was written.
  static constexpr int kMismatch = -1;

  explicit BlockChecksums(size_t block_bytes) : block_bytes_(block_bytes) {}

  // `read` serves the blocks that `data` replaces only in part. Bytes that were never written are zeros.
  int write_range(uint64_t offset, std::span<const char> data, ReadFunction read, WriteFunction write);
  // The range must not pass get_size.
  int read_range(uint64_t offset, std::span<char> output, ReadFunction read) const;
  // Call before the file is cut to `size`, which must not pass get_size.
  int truncate(uint64_t size, ReadFunction read);
  uint64_t get_size() const;

 private:
  // Fills `block`, which has `block_bytes_`, and pads it with zeros.
  int read_block(uint64_t index, std::span<char> block, ReadFunction read) const;

  const size_t block_bytes_;
  mutable std::mutex mutex_;
  std::vector<uint32_t> checksums_;
  uint64_t size_ = 0;
};

}  // namespace quorate
