#pragma once

#include <absl/hash/hash.h>

#include <atomic>
#include <memory>

#include "base/cpu/cache_prefetch.h"
#include "storage/pages/thread_sharded.h"
#include "storage/records/buffered_write.h"
#include "storage/records/record.h"

namespace quorate::storage {

// Consecutive writes to records, with a hash index. A write stays at its address for as long as the segment
// exists, even if it is discarded. Not thread-safe, except that lookups may run beside any call.
class WriteSegment {
 public:
  static size_t hash_key(std::string_view key) { return absl::HashOf(key); }

  // `capacity_bytes` only decides is_full. It has room for `min_write_count` writes in any case.
  WriteSegment(size_t capacity_bytes, size_t min_write_count);
  // A full segment with the writes of one entry, whose index set_min_index supplies later.
  explicit WriteSegment(std::span<const RecordWrite> writes);

  // Every write counts as having at least this index. Callers pass no lower one to the methods below, and
  // ignore the segment instead.
  Index get_min_index() const { return min_index_; }
  void set_min_index(Index index) { min_index_ = last_index_ = index; }

  // A full segment may still have room.
  bool has_room(size_t write_count) const { return writes_.size() + write_count <= slots_.size() / 4 * 3; }
  void mark_full() { capacity_count_ = 0; }
  // Requires room. `index` must not be below that of the last write.
  void add_write(Index index, const RecordWrite& write);
  void discard_after(Index index);

  // The lookups. `hash` is from hash_key.
  void prefetch_hash(size_t hash) const { prefetch_line(&slots_[get_first_position(hash)]); }
  // Returns the last write to `key` at or below `max_index`, or null.
  const BufferedWrite* find_write(std::string_view key, size_t hash, Index max_index) const;
  // Oldest first.
  std::span<const BufferedWrite* const> get_writes() const { return writes_; }
  // The first byte of each write's key.
  std::string_view get_kinds() const { return kinds_; }
  Index get_last_index() const { return last_index_; }

  size_t get_bytes() const { return byte_count_; }
  bool is_full() const { return byte_count_ >= capacity_bytes_ || writes_.size() >= capacity_count_; }

 private:
  struct Match {
    size_t position = 0;
    const BufferedWrite* write = nullptr;  // If it is null, the slot is empty.
  };

  size_t get_first_position(size_t hash) const {
    return static_cast<__uint128_t>(hash) * slots_.size() >> 64;
  }
  Match find_slot(std::string_view key, size_t hash) const;
  void set_slot(size_t position, size_t hash, const BufferedWrite* write);
  char* allocate_bytes(size_t byte_count);

  // A hash table with linear probing. A slot is 0, or the address of a key's last write with 16 bits of its
  // hash, so a lookup of an absent key misses the CPU's cache once, and takes no lock.
  std::vector<std::atomic<uint64_t>> slots_;
  Index min_index_;

  // Lookups read none of the rest, which each write changes.
  alignas(kCacheLineBytes) const size_t capacity_bytes_;
  size_t capacity_count_;  // Up to it, no container grows.
  size_t byte_count_ = 0;
  Index last_index_;
  std::span<char> free_bytes_;  // In one of `chunks_`.
  std::vector<std::unique_ptr<char[]>> chunks_;
  std::vector<const BufferedWrite*> writes_;
  std::string kinds_;
};

}  // namespace quorate::storage
