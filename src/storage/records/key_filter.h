#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <string_view>
#include <thread>
#include <vector>

namespace quorate::storage {

// One Bloom filter over all keys of a store, which answers with one cache miss. RocksDB has a filter for each
// sorted run, and takes a dozen misses in each. It has a fixed size, so it rejects fewer keys as the store
// grows. Thread-safe.
class KeyFilter {
 public:
  // Passes each key in the store to its argument, until that returns false.
  using KeyScan = std::function<void(absl::FunctionRef<bool(std::string_view)>)>;

  explicit KeyFilter(size_t byte_count) : word_count_(byte_count / sizeof(uint64_t) + 1) {}
  ~KeyFilter() { is_stopping_ = true; }

  // Allocates the filter, and fills it on a background thread. Does nothing if it has been called before, or
  // if `key_count` keys would saturate the filter.
  void start_build(uint64_t key_count, KeyScan scan_keys);
  // The caller holds the returned lock until the store has `keys`, so that the scan cannot miss them.
  [[nodiscard]] std::unique_lock<std::mutex> add_keys(const std::vector<std::string_view>& keys);
  void prefetch_key(std::string_view key) const;
  // Always true until the build has finished.
  bool may_contain_key(std::string_view key) const;

 private:
  struct Probe {
    size_t word_index;
    uint64_t mask;
  };

  Probe make_probe(std::string_view key) const;
  void add_key(std::string_view key);

  const size_t word_count_;
  std::mutex mutex_;
  std::vector<std::atomic<uint64_t>> words_;  // Assigned once, under `mutex_`.
  std::atomic<bool> is_complete_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace quorate::storage
