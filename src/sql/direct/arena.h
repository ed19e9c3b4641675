#pragma once

#include <cstring>
#include <memory>

#include "sql/direct/record.h"
#include "sqlite/memory_budget.h"

namespace quorate::sql::direct {

// Holds the bytes of the values that a statement computes. They never change, so registers share them.
// kRecordSlackBytes follow each allocation.
class Arena {
 public:
  static constexpr size_t kChunkBytes = 16 * 1024;

  // `first_chunk` has kChunkBytes and kRecordSlackBytes.
  explicit Arena(uint8_t* first_chunk) : first_chunk_(first_chunk) {}

  // Returns room for `size` bytes. Only take_bytes keeps them. Throws bad_alloc past the MemoryBudget.
  uint8_t* reserve_bytes(size_t size) {
    if (size > static_cast<size_t>(end_ - next_)) [[unlikely]]
      add_chunk(std::max(size, kChunkBytes));
    return next_;
  }
  uint8_t* take_bytes(size_t size) { return std::exchange(next_, next_ + size); }

  // Makes `datum` refer to a copy of its bytes.
  void keep_bytes(Datum& datum) {
    if (!datum.has_bytes()) return;
    if (datum.size > kMaxRecordBytes) fall_back("large value");
    std::memcpy(reserve_bytes(datum.size), datum.bytes, datum.size);
    datum.bytes = reinterpret_cast<const char*>(take_bytes(datum.size));
  }

  // What has been allocated beyond the first chunk.
  size_t get_heap_bytes() const { return heap_bytes_; }

  // Frees all bytes but those of `live_datums`, which may also refer to other memory, and copies those.
  void keep_only(std::span<Datum> live_datums) {
    std::vector<std::unique_ptr<uint8_t[]>> earlier_chunks = std::exchange(chunks_, {});
    std::string bytes;
    for (const Datum& datum : live_datums) bytes.append(datum.has_bytes() ? datum.get_bytes() : "");
    next_ = first_chunk_;
    end_ = first_chunk_ + kChunkBytes;
    heap_bytes_ = 0;
    std::memcpy(reserve_bytes(bytes.size()), bytes.data(), bytes.size());
    for (Datum& datum : live_datums) {
      if (datum.has_bytes()) datum.bytes = reinterpret_cast<const char*>(take_bytes(datum.size));
    }
  }

 private:
  [[gnu::noinline]] void add_chunk(size_t size) {
    charge_.set_bytes(heap_bytes_ + size);
    heap_bytes_ += size;
    next_ = chunks_.emplace_back(std::make_unique_for_overwrite<uint8_t[]>(size + kRecordSlackBytes)).get();
    end_ = next_ + size;
  }

  uint8_t* const first_chunk_;
  uint8_t* next_ = first_chunk_;
  uint8_t* end_ = first_chunk_ + kChunkBytes;
  std::vector<std::unique_ptr<uint8_t[]>> chunks_;
  size_t heap_bytes_ = 0;
  MemoryBudget::Charge charge_;
};

}  // namespace quorate::sql::direct
