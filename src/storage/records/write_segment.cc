#include "storage/records/write_segment.h"

#include <algorithm>

namespace quorate::storage {
namespace {

constexpr size_t kChunkBytes = 64 * kKiB;
constexpr size_t kMaxSharedChunkWriteBytes = kChunkBytes / 8;  // A larger write has a chunk of its own.
constexpr size_t kTypicalWriteBytes = 150;
// Of the hash index, the list of writes and the order for scans.
constexpr size_t kIndexBytesPerWrite = 40;

}  // namespace

WriteSegment::WriteSegment(size_t capacity_bytes)
    : capacity_bytes_(capacity_bytes), capacity_count_(capacity_bytes / kTypicalWriteBytes + 1) {
  // The entry that fills the segment may have several writes.
  const size_t reserved_count = capacity_count_ + capacity_count_ / 64;
  writes_.reserve(reserved_count);
  kinds_.reserve(reserved_count);
  last_writes_.reserve(2 * capacity_count_);  // In a fuller table, an absent key costs several cache misses.
}

WriteSegment::WriteSegment(std::span<const RecordWrite> writes) : capacity_bytes_(0), capacity_count_(0) {
  writes_.reserve(writes.size());
  last_writes_.reserve(writes.size());
  for (const RecordWrite& write : writes) add_write(Index(), write);
}

void WriteSegment::add_write(Index index, const RecordWrite& write) {
  const std::string_view key = write.key;
  const std::string_view value = write.value ? *write.value : std::string_view();
  char* const bytes = allocate_bytes(sizeof(BufferedWrite) + key.size() + value.size());
  auto* const buffered =
      new (bytes) BufferedWrite{index, nullptr, static_cast<uint32_t>(key.size()),
                                write.value ? static_cast<uint32_t>(value.size()) : BufferedWrite::kDeletion};
  // GCC 12's std::ranges::copy would copy a byte at a time.
  std::copy_n(value.data(), value.size(), std::copy_n(key.data(), key.size(), bytes + sizeof(BufferedWrite)));

  const Slot& slot = *last_writes_.lazy_emplace(key, [](const auto& construct) { construct(Slot{nullptr}); });
  buffered->previous = std::exchange(slot.write, buffered);
  writes_.push_back(buffered);
  kinds_.push_back(write.key[0]);
  last_index_ = index;
}

void WriteSegment::discard_after(Index index) {
  for (; !writes_.empty() && writes_.back()->index > index; writes_.pop_back(), kinds_.pop_back()) {
    const auto slot = last_writes_.find(writes_.back()->get_key());
    slot->write = slot->write->previous;
    if (slot->write == nullptr) last_writes_.erase(slot);
  }
  last_index_ = std::min(last_index_, index);
}

const BufferedWrite* WriteSegment::find_write(std::string_view key, Index max_index) const {
  const auto slot = last_writes_.find(key);
  const BufferedWrite* write = slot == last_writes_.end() ? nullptr : slot->write;
  while (write != nullptr && write->index > max_index) write = write->previous;
  return write;
}

char* WriteSegment::allocate_bytes(size_t byte_count) {
  byte_count += -byte_count % alignof(BufferedWrite);
  byte_count_ += byte_count + kIndexBytesPerWrite;
  const auto allocate_chunk = [this](size_t chunk_bytes) {
    return chunks_.emplace_back(std::make_unique_for_overwrite<char[]>(chunk_bytes)).get();
  };
  if (byte_count > kMaxSharedChunkWriteBytes) return allocate_chunk(byte_count);
  if (byte_count > free_bytes_.size()) free_bytes_ = {allocate_chunk(kChunkBytes), kChunkBytes};
  char* const bytes = free_bytes_.data();
  free_bytes_ = free_bytes_.subspan(byte_count);
  // Otherwise the caller's unlock would wait for the next write's cache misses.
  for (const size_t offset : {128, 192}) __builtin_prefetch(free_bytes_.data() + offset, 1);
  return bytes;
}

}  // namespace quorate::storage
