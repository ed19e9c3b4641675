// Lets readers' snapshots outlast checkpoints. See journal/long-reads.md.
#pragma once

#include "storage/checkpoint/database_file.h"
#include "storage/pages/page_cache.h"
#include "storage/pages/snapshot.h"
#include "storage/pages/spilled_pages.h"

namespace quorate::storage {

// The state that all readers of one index share, from the first checkpoint above that index on. A page is as
// `pages` has it, and otherwise has not changed up to the last checkpoint. Thread-safe.
class SpilledSnapshot {
 public:
  SpilledSnapshot(Index snapshot_index, SpilledPages::Ordinal snapshot_ordinal, PageNumber last_page,
                  std::shared_ptr<SpilledPages> spilled_pages)
      : index(snapshot_index),
        ordinal(snapshot_ordinal),
        page_count(last_page),
        pages(std::move(spilled_pages)) {}

  // Only the checkpoint's thread calls it, once.
  void cancel(std::string cause);
  bool is_cancelled() const { return is_cancelled_; }
  // Throws SqlException 40001 after cancel. What has been read is valid only if this passes afterwards.
  void check_not_cancelled() const;

  const Index index;
  const SpilledPages::Ordinal ordinal;
  const PageNumber page_count;  // It uses no later page.
  const std::shared_ptr<SpilledPages> pages;
  // Until its first checkpoint has ended, the cache keeps its versions, which the database file may lack.
  std::atomic<bool> is_pinned = true;

 private:
  std::string cancellation_cause_;
  std::atomic<bool> is_cancelled_ = false;
};

// Before a checkpoint overwrites or frees a page that an older reader sees, copies that version to a
// temporary file. If the copies pass the disk quota or `max_index_bytes`, it cancels readers, oldest first.
// Only the checkpoint's thread calls the methods that are not const.
class SnapshotSpill {
 public:
  struct Changes {
    Index index;                          // Of the checkpoint, whose snapshot must be open.
    PageNumber page_count = 0;            // Of the checkpoint.
    std::span<const PageNumber> written;  // Ascending.
    const PageSet& freed;
  };

  SnapshotSpill(DatabaseFile& file, PageCache& cache, SnapshotRegistry& snapshots, size_t max_index_bytes)
      : file_(file), cache_(cache), snapshots_(snapshots), max_index_bytes_(max_index_bytes) {}

  // Call before the checkpoint changes any page that the previous one uses. Calls `pace` with 0.
  void preserve_pages(const Changes& changes, const PaceFunction& pace);
  // Call once the database file holds the checkpoint, and before its pages may be evicted.
  void release_readers();

  // Both calls raise it. While it stays the same, no page changes in the database file that a spilled
  // snapshot reads there.
  uint64_t get_generation() const { return generation_; }
  size_t get_used_bytes() const;

 private:
  class Pass;

  DatabaseFile& file_;
  PageCache& cache_;
  SnapshotRegistry& snapshots_;
  const size_t max_index_bytes_;

  // The readers own them, so that the file goes with the last one.
  std::weak_ptr<SpilledPages> pages_;
  std::vector<std::weak_ptr<SpilledSnapshot>> readers_;  // Ascending.
  SpilledPages::Ordinal last_ordinal_ = 0;
  std::atomic<uint64_t> generation_ = 0;
};

}  // namespace quorate::storage
