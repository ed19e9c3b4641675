#pragma once

#include "base/adaptive_mutex.h"
#include "storage/pages/thread_sharded.h"

namespace quorate::storage {

// A reader-writer lock whose readers write only their own thread's cache line. An exclusive lock takes
// microseconds. Readers may exclude each other, so they must be short and must not nest.
class ShardedMutex {
 public:
  void lock_shared() { shards_.get_local().lock(); }
  void unlock_shared() { shards_.get_local().unlock(); }

  void lock() {
    for (AdaptiveMutex& shard : shards_) shard.lock();
  }
  void unlock() {
    for (AdaptiveMutex& shard : shards_) shard.unlock();
  }

 private:
  ThreadSharded<AdaptiveMutex> shards_;
};

}  // namespace quorate::storage
