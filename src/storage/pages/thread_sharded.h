#pragma once

#include <array>
#include <atomic>
#include <cstddef>

namespace quorate::storage {

constexpr size_t kCacheLineBytes = 64;

inline size_t get_thread_ordinal() {
  static std::atomic<size_t> thread_count = 0;
  thread_local const size_t ordinal = thread_count++;
  return ordinal;
}

// Instances of `T` on separate cache lines, so that threads rarely contend. Threads may share one.
template <typename T>
class ThreadSharded {
 public:
  static constexpr size_t kShardCount = 32;

  T& get_local() { return shards_[get_thread_ordinal() % kShardCount]; }
  auto begin() { return shards_.begin(); }
  auto end() { return shards_.end(); }

 private:
  struct alignas(kCacheLineBytes) Shard : T {};

  std::array<Shard, kShardCount> shards_;
};

}  // namespace quorate::storage
