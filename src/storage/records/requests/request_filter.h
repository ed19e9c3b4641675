#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/cpu/cache_prefetch.h"

namespace quorate::storage {

// The hash of a key. Indexes and filters are in its order.
using KeyHash = uint64_t;
constexpr int kKeyHashBits = 48;

// Returns which of `count` equal ranges of hashes has `hash`.
inline uint64_t find_hash_range(KeyHash hash, uint64_t count) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(hash) * count >> kKeyHashBits);
}

// A Bloom filter for one range of hashes. A key sets one bit in each word, or *lane*. With kKeyCount keys,
// half of the bits are set, so each lane halves the false positives for 1.45 bits a key. Any number of the
// first lanes is therefore an optimal filter of its size, and one stored filter serves every memory limit.
struct FilterBlock {
  static constexpr size_t kLaneCount = 16;
  static constexpr size_t kKeyCount = 44;

  void add_hash(KeyHash hash);

  std::array<uint64_t, kLaneCount> lanes{};
};

// The first lanes of a stored filter, in memory. A block that is not loaded, or has been released, passes
// every hash and takes no memory. Lookups may run during the calls of one other thread.
class RequestFilter {
 public:
  RequestFilter(uint64_t block_count, size_t lane_count);
  RequestFilter(const RequestFilter&) = delete;
  ~RequestFilter();

  size_t get_lane_count() const { return lane_count_; }
  void prefetch_hash(KeyHash hash) const { prefetch_line(find_block(hash)); }
  bool may_contain_hash(KeyHash hash) const;

  void load_block(uint64_t block_index, const FilterBlock& block);
  // Releases the blocks of the lowest `fraction` of the hashes.
  void release_blocks(double fraction);

 private:
  uint64_t* find_block(KeyHash hash) const {
    return words_ + find_hash_range(hash, block_count_) * lane_count_;
  }

  const uint64_t block_count_;
  const size_t lane_count_;
  const size_t mapped_bytes_;
  uint64_t* const words_;  // Inverted, so that the kernel's zero pages pass every hash.
  size_t released_bytes_ = 0;
};

}  // namespace quorate::storage
