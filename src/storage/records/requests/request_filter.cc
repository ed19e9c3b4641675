#include "storage/records/requests/request_filter.h"

#include <sys/mman.h>

#include <new>

#include "base/types.h"

namespace quorate::storage {
namespace {

constexpr size_t kHugePageBytes = 2 * kMiB;

// Yields the bit of each lane in turn. The keys of a block share the upper bits of their hashes, so each step
// multiplies the lower ones into the upper.
class LaneBits {
 public:
  explicit LaneBits(KeyHash hash) : state_(hash) {}

  uint64_t take_bit() {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    state_ *= kMultiplier;
    return uint64_t{1} << (state_ >> 58);
  }

 private:
  uint64_t state_;
};

uint64_t* map_zeros(size_t byte_count) {
  void* memory = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  madvise(memory, byte_count, MADV_HUGEPAGE);
  return static_cast<uint64_t*>(memory);
}

}  // namespace

void FilterBlock::add_hash(KeyHash hash) {
  LaneBits bits(hash);
  for (uint64_t& lane : lanes) lane |= bits.take_bit();
}

RequestFilter::RequestFilter(uint64_t block_count, size_t lane_count)
    : block_count_(block_count),
      lane_count_(lane_count),
      mapped_bytes_((block_count * lane_count + 1) * sizeof(uint64_t)),
      words_(map_zeros(mapped_bytes_)) {}

RequestFilter::~RequestFilter() {
  munmap(words_, mapped_bytes_);
}

bool RequestFilter::may_contain_hash(KeyHash hash) const {
  LaneBits bits(hash);
  uint64_t missing_bits = 0;
  // Four lanes at a time, so that the branch is predictable.
  for (size_t lane = 0; uint64_t& word : std::span(find_block(hash), lane_count_)) {
    missing_bits |= std::atomic_ref(word).load(std::memory_order_relaxed) & bits.take_bit();
    if (++lane % 4 == 0 && missing_bits != 0) return false;
  }
  return missing_bits == 0;
}

void RequestFilter::load_block(uint64_t block_index, const FilterBlock& block) {
  for (size_t lane = 0; lane < lane_count_; ++lane) {
    std::atomic_ref(words_[block_index * lane_count_ + lane])
        .store(~block.lanes[lane], std::memory_order_relaxed);
  }
}

void RequestFilter::release_blocks(double fraction) {
  const size_t end =
      static_cast<size_t>(static_cast<double>(mapped_bytes_) * fraction) / kHugePageBytes * kHugePageBytes;
  if (end <= released_bytes_) return;
  madvise(words_ + released_bytes_ / sizeof(uint64_t), end - released_bytes_, MADV_DONTNEED);
  released_bytes_ = end;
}

}  // namespace quorate::storage
