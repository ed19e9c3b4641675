#include "storage/records/key_filter.h"

#include <xxhash.h>

#include "base/thread.h"
#include "storage/damage_state.h"

namespace quorate::storage {
namespace {

constexpr int kBitsPerProbe = 4;
// With this many keys in each word, about one absent key in five passes.
constexpr uint64_t kMaxKeysPerWord = 16;

}  // namespace

void KeyFilter::start_build(uint64_t key_count, KeyScan scan_keys) {
  const std::lock_guard lock(mutex_);
  if (thread_.joinable() || key_count > word_count_ * kMaxKeysPerWord) return;
  thread_ = start_thread("key_filter", [this, scan_keys = std::move(scan_keys)] {
    std::vector<std::atomic<uint64_t>> words(word_count_);
    {
      const std::lock_guard words_lock(mutex_);
      words_.swap(words);
    }
    // An incomplete filter passes every key.
    run_tolerating_damage([&] {
      scan_keys([this](std::string_view key) {
        add_key(key);
        return !is_stopping_;
      });
      is_complete_ = !is_stopping_;
    });
  });
}

std::unique_lock<std::mutex> KeyFilter::add_keys(const std::vector<std::string_view>& keys) {
  std::unique_lock lock(mutex_);
  if (words_.empty()) return lock;
  constexpr size_t kDistance = 8;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (index + 2 * kDistance < keys.size()) {
      __builtin_prefetch(keys[index + 2 * kDistance].data());
      __builtin_prefetch(&words_[make_probe(keys[index + kDistance]).word_index]);
    }
    add_key(keys[index]);
  }
  return lock;
}

void KeyFilter::prefetch_key(std::string_view key) const {
  if (is_complete_) __builtin_prefetch(&words_[make_probe(key).word_index]);
}

bool KeyFilter::may_contain_key(std::string_view key) const {
  if (!is_complete_) return true;
  const Probe probe = make_probe(key);
  return (words_[probe.word_index] & probe.mask) == probe.mask;
}

KeyFilter::Probe KeyFilter::make_probe(std::string_view key) const {
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  Probe probe{hash.high64 % word_count_, 0};
  for (int bit = 0; bit < kBitsPerProbe; ++bit) probe.mask |= uint64_t{1} << (hash.low64 >> (8 * bit)) % 64;
  return probe;
}

void KeyFilter::add_key(std::string_view key) {
  const Probe probe = make_probe(key);
  words_[probe.word_index] |= probe.mask;
}

}  // namespace quorate::storage
