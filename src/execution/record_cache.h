#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>

#include "base/adaptive_mutex.h"
#include "storage/pages/thread_sharded.h"
#include "storage/records/record_store.h"

namespace quorate::execution {

// What a master knows of the records without a lookup in the store: every write that the store does not have
// yet, and some pending jobs. Thread-safe. It is sharded by key, so that an apply stops no worker.
class RecordCache {
 public:
  static constexpr size_t kMaxJobBytes = 256;  // A larger stored job is not cached.

  using RecordValue = std::optional<std::string>;  // nullopt for a deleted record.

  // Returns nullopt if only the store knows.
  std::optional<RecordValue> find_record(std::string_view key) const;
  absl::btree_map<std::string, RecordValue> list_unapplied_writes(std::string_view begin,
                                                                  std::string_view end) const;

  // `write` must stay in place until it is passed to mark_applied, or until clear.
  void add_unapplied_write(const storage::RecordWrite& write);
  // Call in the order of the writes, once the store has them.
  void mark_applied(const storage::RecordWrite& write);
  // `record` is a pending job that is about to run. The caller bounds the number of those.
  void add_stored_job(const storage::Record& record);
  void clear();

 private:
  static constexpr size_t kShardCount = 64;

  struct alignas(storage::kCacheLineBytes) Shard {
    AdaptiveMutex mutex;
    // The last write to each key. The map's key is a view of that write's key.
    absl::flat_hash_map<std::string_view, const storage::RecordWrite*> unapplied_writes;
    // Most commands that queue a unique job find it here.
    absl::flat_hash_map<std::string, std::string> jobs;
  };

  Shard& get_shard(std::string_view key) const;

  mutable std::array<Shard, kShardCount> shards_;
};

}  // namespace quorate::execution
