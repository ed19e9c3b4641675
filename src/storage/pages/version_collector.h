// Follows each installed change to its commit or discard.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <map>

#include "base/adaptive_mutex.h"
#include "storage/pages/page_allocator.h"
#include "storage/pages/page_cache.h"
#include "storage/pages/snapshot.h"

namespace quorate::storage {

// The net effect of the commits between two checkpoints.
struct CheckpointDelta {
  std::deque<PageNumber> written;  // Each page once. Includes every allocated page.
  PageSet freed;                   // And not allocated again.
};

// Removes the versions that commits supersede, returns freed pages to the allocator, and accumulates
// the next checkpoint's delta. Thread-safe; add_changes waits for no more than a queue operation.
class VersionCollector {
 public:
  // Past `max_reader_bytes` of versions that only readers need, it keeps none that the database file has.
  VersionCollector(PageCache& cache, SnapshotRegistry& snapshots, PageAllocator& allocator,
                   size_t max_reader_bytes);

  // Adds the versions to the cache. Calls are in index order, and do not overlap discard_after.
  void add_changes(Index index, PageChanges changes);
  void discard_after(Index index);

  // Processes all new commits, and a bounded part of what closed snapshots had pinned. Returns true if
  // some of that remains.
  bool collect_garbage();
  // Returns the delta up to the commit index, which must not move during the call.
  CheckpointDelta take_checkpoint_delta();

 private:
  struct InstalledVersion {
    Index index;
    PageVersion* version = nullptr;
  };
  struct InstalledAllocation {
    Index index;
    std::vector<PageNumber> allocated;
    std::vector<PageNumber> freed;
  };
  // Visible from its own index up to, but not including, `end_index`.
  struct SupersededVersion {
    PageVersion* version = nullptr;
    Index end_index;
  };

  // These require `mutex_`.
  void process_commits();
  void update_open_snapshots();
  void commit_version(const InstalledVersion& installed);
  void commit_allocation(InstalledAllocation allocation);
  void remove_or_retain(SupersededVersion superseded);
  void release_freed_pages();

  PageCache& cache_;
  SnapshotRegistry& snapshots_;
  PageAllocator& allocator_;
  const size_t max_reader_version_count_;

  alignas(kCacheLineBytes) AdaptiveMutex queue_mutex_;  // Locked after `mutex_`.
  std::deque<InstalledVersion> installed_versions_;
  std::deque<InstalledAllocation> installed_allocations_;

  alignas(kCacheLineBytes) AdaptiveMutex mutex_;
  absl::btree_multiset<SnapshotKey> open_snapshots_;
  absl::btree_multiset<Index> open_writers_;
  // By the oldest snapshot that sees them.
  std::map<SnapshotKey, std::deque<SupersededVersion>> retained_versions_;
  size_t reader_version_count_ = 0;  // Of those, the ones under a reader's key.
  // Lists whose snapshot has closed. A newer snapshot may still see some of their versions.
  std::vector<std::deque<SupersededVersion>> unpinned_versions_;
  // Committed frees, waiting for the writers whose snapshots still use those pages.
  std::deque<InstalledAllocation> committed_frees_;
  PageCache::Garbage garbage_;
  CheckpointDelta delta_;
  Index delta_start_index_;
};

}  // namespace quorate::storage
