#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>

namespace quorate {

// Holds the `capacity` most recently used entries. `Entry::get_key()` returns a `Key`, which may point
// into the entry. An entry that a caller holds survives its eviction. Not thread-safe.
template <typename Key, typename Entry>
class LruCache {
 public:
  explicit LruCache(size_t capacity) : capacity_(capacity) {}

  // Returns null on a miss.
  std::shared_ptr<Entry> find_entry(const Key& key) {
    const auto found = index_.find(key);
    if (found == index_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, found->second);
    return entries_.front();
  }

  // The entry's key must be absent.
  void insert_entry(std::shared_ptr<Entry> entry) {
    if (entries_.size() == capacity_) evict_entry();
    entries_.push_front(std::move(entry));
    index_.emplace(entries_.front()->get_key(), entries_.begin());
  }

  // Removes and returns the least recently used entry, or null if there is none.
  std::shared_ptr<Entry> evict_entry() {
    if (entries_.empty()) return nullptr;
    std::shared_ptr<Entry> entry = std::move(entries_.back());
    index_.erase(entry->get_key());
    entries_.pop_back();
    return entry;
  }

  size_t get_entry_count() const { return entries_.size(); }

  void clear() {
    index_.clear();
    entries_.clear();
  }

 private:
  using List = std::list<std::shared_ptr<Entry>>;

  size_t capacity_;
  List entries_;  // Most recently used first.
  absl::flat_hash_map<Key, typename List::iterator> index_;
};

}  // namespace quorate
