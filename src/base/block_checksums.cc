#include "base/block_checksums.h"

#include <absl/container/inlined_vector.h>
#include <xxhash.h>

#include <algorithm>

#include "base/check.h"

namespace quorate {
namespace {

// It is 0 for a block of zeros, which is what a hole of the file holds.
uint32_t compute_checksum(std::span<const char> block) {
  if (std::ranges::all_of(block, [](char byte) { return byte == 0; })) return 0;
  return static_cast<uint32_t>(XXH3_64bits(block.data(), block.size()));
}

}  // namespace

int BlockChecksums::write_range(uint64_t offset, std::span<const char> data, ReadFunction read,
                                WriteFunction write) {
  const uint64_t first_index = offset / block_bytes_;
  absl::InlinedVector<uint32_t, 32> new_checksums;
  std::vector<char> block;
  for (size_t done_bytes = 0; done_bytes < data.size();) {
    const size_t start = (offset + done_bytes) % block_bytes_;
    std::span<const char> contents =
        data.subspan(done_bytes).first(std::min(block_bytes_ - start, data.size() - done_bytes));
    done_bytes += contents.size();
    if (contents.size() < block_bytes_) {
      block.resize(block_bytes_);
      if (const int code = read_block(first_index + new_checksums.size(), block, read)) return code;
      std::ranges::copy(contents, &block[start]);
      contents = block;
    }
    new_checksums.push_back(compute_checksum(contents));
  }
  if (const int code = write(offset, data); code != 0 || data.empty()) return code;
  const std::scoped_lock lock(mutex_);
  checksums_.resize(std::max<size_t>(checksums_.size(), first_index + new_checksums.size()));
  std::ranges::copy(new_checksums, &checksums_[first_index]);
  size_ = std::max(size_, offset + data.size());
  return 0;
}

int BlockChecksums::read_range(uint64_t offset, std::span<char> output, ReadFunction read) const {
  QUORATE_CHECK(offset + output.size() <= get_size());
  std::vector<char> block;
  while (!output.empty()) {
    const size_t start = offset % block_bytes_;
    const std::span<char> part = output.first(std::min(block_bytes_ - start, output.size()));
    const bool is_whole = part.size() == block_bytes_;
    if (!is_whole) block.resize(block_bytes_);
    if (const int code = read_block(offset / block_bytes_, is_whole ? part : block, read)) return code;
    if (!is_whole) std::copy_n(&block[start], part.size(), part.begin());
    offset += part.size();
    output = output.subspan(part.size());
  }
  return 0;
}

int BlockChecksums::truncate(uint64_t size, ReadFunction read) {
  QUORATE_CHECK(size <= get_size());
  const size_t tail_bytes = size % block_bytes_;
  std::vector<char> block(block_bytes_);
  if (const int code = read_range(size - tail_bytes, std::span(block).first(tail_bytes), read)) return code;
  const std::scoped_lock lock(mutex_);
  checksums_.resize(size / block_bytes_);
  if (tail_bytes != 0) checksums_.push_back(compute_checksum(block));
  size_ = size;
  return 0;
}

uint64_t BlockChecksums::get_size() const {
  const std::scoped_lock lock(mutex_);
  return size_;
}

int BlockChecksums::read_block(uint64_t index, std::span<char> block, ReadFunction read) const {
  std::unique_lock lock(mutex_);
  const bool is_written = index < checksums_.size();
  const uint32_t checksum = is_written ? checksums_[index] : 0;
  const size_t stored_bytes = is_written ? std::min(block_bytes_, size_ - index * block_bytes_) : 0;
  lock.unlock();
  std::ranges::fill(block.subspan(stored_bytes), 0);
  if (!is_written) return 0;
  if (const int code = read(index * block_bytes_, block.first(stored_bytes))) return code;
  return compute_checksum(block) == checksum ? 0 : kMismatch;
}

}  // namespace quorate
