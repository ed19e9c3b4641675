#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "storage/records/buffered_write.h"
#include "storage/records/record.h"

namespace quorate::storage {

// Consecutive writes to records, with a hash index. A write stays at its address for as long as the segment
// exists, even if it is discarded. Not thread-safe.
class WriteSegment {
 public:
  // `capacity_bytes` only decides is_full: a full segment takes more writes.
  explicit WriteSegment(size_t capacity_bytes);
  // A full segment with the writes of one entry, whose index set_min_index supplies later.
  explicit WriteSegment(std::span<const RecordWrite> writes);

  // Every write counts as having at least this index. Callers pass no lower one to the methods below, and
  // ignore the segment instead.
  Index get_min_index() const { return min_index_; }
  void set_min_index(Index index) { min_index_ = last_index_ = index; }

  // `index` must not be below that of the last write.
  void add_write(Index index, const RecordWrite& write);
  void discard_after(Index index);

  void prefetch_key(std::string_view key) const { last_writes_.prefetch(key); }
  // Returns the last write to `key` at or below `max_index`, or null.
  const BufferedWrite* find_write(std::string_view key, Index max_index) const;
  // Oldest first.
  std::span<const BufferedWrite* const> get_writes() const { return writes_; }
  // The first byte of each write's key.
  std::string_view get_kinds() const { return kinds_; }
  Index get_last_index() const { return last_index_; }

  size_t get_bytes() const { return byte_count_; }
  bool is_full() const { return byte_count_ >= capacity_bytes_ || writes_.size() >= capacity_count_; }

 private:
  // The index stores no keys, but finds them in the writes.
  struct Slot {
    mutable const BufferedWrite* write;

    operator std::string_view() const { return write->get_key(); }  // NOLINT(google-explicit-constructor)
  };
  struct KeyHash : absl::Hash<std::string_view> {
    using is_transparent = void;
  };
  struct KeyEqual : std::equal_to<std::string_view> {
    using is_transparent = void;
  };

  char* allocate_bytes(size_t byte_count);

  const size_t capacity_bytes_;
  const size_t capacity_count_;  // Up to it, no container grows.
  size_t byte_count_ = 0;
  Index min_index_;
  Index last_index_;
  std::span<char> free_bytes_;  // In one of `chunks_`.
  std::vector<std::unique_ptr<char[]>> chunks_;
  std::vector<const BufferedWrite*> writes_;
  std::string kinds_;
  absl::flat_hash_set<Slot, KeyHash, KeyEqual> last_writes_;
};

}  // namespace quorate::storage
