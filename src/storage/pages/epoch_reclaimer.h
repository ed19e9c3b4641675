#pragma once

#include <algorithm>
#include <memory>
#include <mutex>
#include <vector>

#include "base/adaptive_mutex.h"
#include "storage/pages/thread_sharded.h"

namespace quorate::storage {

// Delays the destruction of unlinked objects until no lock-free reader can still reach them. A reader
// writes only to its own shard, so reads of one object scale across threads. Thread-safe.
template <typename Garbage>
class EpochReclaimer {
 public:
  // Objects that were reachable when the guard was created stay allocated until it is destroyed.
  class ReadGuard {
   public:
    explicit ReadGuard(EpochReclaimer& reclaimer) {
      ReaderCounts& counts = reclaimer.reader_counts_.get_local();
      while (true) {
        const uint64_t epoch = reclaimer.epoch_;
        count_ = &counts.by_parity[epoch % 2];
        ++*count_;
        if (reclaimer.epoch_ == epoch) return;
        --*count_;
      }
    }
    ReadGuard(const ReadGuard&) = delete;
    ~ReadGuard() { --*count_; }

   private:
    std::atomic<uint32_t>* count_ = nullptr;
  };

  // Takes objects that the caller has unlinked, and destroys earlier ones that are now safe. Never waits.
  void retire(Garbage garbage) {
    std::vector<Garbage> expired;  // Destroyed after the lock is released.
    const std::scoped_lock lock(mutex_);
    current_garbage_.push_back(std::move(garbage));
    if (std::ranges::any_of(reader_counts_, [parity = (epoch_ + 1) % 2](const ReaderCounts& counts) {
          return counts.by_parity[parity] != 0;
        })) {
      return;
    }
    expired = std::exchange(previous_garbage_, std::exchange(current_garbage_, {}));
    ++epoch_;
  }

 private:
  struct ReaderCounts {
    std::array<std::atomic<uint32_t>, 2> by_parity{};
  };

  // Every reader entered in this epoch or the one before.
  alignas(kCacheLineBytes) std::atomic<uint64_t> epoch_ = 0;
  ThreadSharded<ReaderCounts> reader_counts_;
  AdaptiveMutex mutex_;
  std::vector<Garbage> current_garbage_;
  std::vector<Garbage> previous_garbage_;
};

}  // namespace quorate::storage
