// Snapshots, and the registry that knows which are open.
#pragma once

#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <memory>
#include <mutex>
#include <vector>

#include "base/adaptive_mutex.h"
#include "base/types.h"
#include "storage/pages/thread_sharded.h"

namespace quorate::storage {

enum class SnapshotKind : uint8_t {
  kReader,      // At the commit index. No checkpoint waits for it: see snapshot_spill.h.
  kWriter,      // At the installed index.
  kCheckpoint,  // At the commit index.
};

struct SnapshotKey {
  Index index;
  SnapshotKind kind = SnapshotKind::kReader;

  auto operator<=>(const SnapshotKey&) const = default;
};

class SpilledSnapshot;

namespace snapshot_detail {
struct Shard;

struct Pin : boost::intrusive::list_base_hook<> {
  SnapshotKey key;
  uint64_t schema_version = 0;
  Shard* shard = nullptr;
  // The shard's mutex guards these two.
  bool is_reported = false;
  uint32_t owner_count = 1;
  std::atomic<bool> is_spilled = false;
  std::shared_ptr<SpilledSnapshot> spilled;  // Set before `is_spilled`.
};

struct Shard {
  // Requires `mutex`.
  void remove_pin(Pin& pin);

  AdaptiveMutex mutex;
  boost::intrusive::list<Pin> unreported_pins;
  boost::intrusive::list<Pin> reported_pins;
  std::vector<SnapshotKey> closed_keys;  // Of reported pins.
};

struct PinDeleter {
  void operator()(Pin* pin) const;
};
}  // namespace snapshot_detail

// Pins the page versions of one index until it is destroyed, which must be before its store is. Movable.
class Snapshot {
 public:
  Index get_index() const { return pin_->key.index; }
  // Equal for two snapshots only if they see the same schema. Never repeats, even after a discard.
  uint64_t get_schema_version() const { return pin_->schema_version; }
  SnapshotKind get_kind() const { return pin_->key.kind; }
  // Whether a checkpoint has passed it. What it has read from the cache or the database file is valid only if
  // this is false afterwards.
  bool is_spilled() const { return pin_->is_spilled; }
  // Requires is_spilled.
  SpilledSnapshot& get_spilled() const { return *pin_->spilled; }
  // Returns another owner of the same snapshot.
  Snapshot share() const;

 private:
  friend class SnapshotRegistry;

  std::unique_ptr<snapshot_detail::Pin, snapshot_detail::PinDeleter> pin_;
};

// Holds the commit index and the installed index, and opens snapshots at them. Thread-safe. Opening and
// closing lock only the opening thread's shard.
class SnapshotRegistry {
 public:
  struct Changes {
    std::vector<SnapshotKey> opened;
    std::vector<SnapshotKey> closed;  // Or unpinned. Each was in an earlier call's `opened`.
  };

  explicit SnapshotRegistry(Index index);

  Snapshot open_snapshot(SnapshotKind kind);

  Index get_commit_index() const { return commit_index_; }
  Index get_installed_index() const { return installed_index_; }
  void set_commit_index(Index index) { commit_index_.store(index, std::memory_order_release); }
  void advance_installed_index(Index index, bool changes_schema);
  void rewind_installed_index(Index index);

  // Reports what changed since the last call, leaving out snapshots that opened and closed in between.
  // An open snapshot that has not been reported is at or above the commit index from before the call.
  Changes take_changes();
  bool has_writer_before(Index index);
  // Marks the pinning readers below `index`, which is committed, as spilled. Calls `make_spilled` once for
  // each of their indexes, in ascending order.
  void spill_readers(Index index, absl::FunctionRef<std::shared_ptr<SpilledSnapshot>(Index)> make_spilled);
  void unpin_spilled_readers();

 private:
  struct SchemaChange {
    Index index;
    uint64_t version = 0;
  };

  // Sees each pin under the lock of its shard, and may remove it.
  void visit_pins(absl::FunctionRef<void(snapshot_detail::Pin&)> visitor);
  std::vector<std::unique_lock<AdaptiveMutex>> lock_all_shards();
  std::vector<SchemaChange>::iterator find_schema_change(Index index);

  ThreadSharded<snapshot_detail::Shard> shards_;
  // Ascending, from the last committed change on. Any shard's lock allows reading, and all allow writing.
  std::vector<SchemaChange> schema_changes_;
  alignas(kCacheLineBytes) std::atomic<Index> commit_index_;
  alignas(kCacheLineBytes) std::atomic<Index> installed_index_;
};

}  // namespace quorate::storage
