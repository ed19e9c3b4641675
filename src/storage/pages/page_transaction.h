// The database file as one SQLite transaction sees it: a snapshot, a private overlay of written pages,
// a private page 1 header and a private freelist.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/memory/memory_pool.h"
#include "storage/pages/page_store.h"

namespace quorate::storage {

// The header claims kClaimedPageCount pages and a freelist that never runs out, so SQLite takes every
// new page from that list. The list is a chain of empty trunk pages, which grows as SQLite reads it.
//
// Not thread-safe.
class PageTransaction {
 public:
  enum class Purpose {
    kInstall,  // Records its read set and allocates pages from the store. Needs an installed snapshot.
    kLocal,    // A read or an interactive block: its overlay is never installed.
  };

  // A write that takes the overlay past `max_overlay_bytes` throws SqlException 54000, and one that takes
  // the overlay pool past its limit throws 53000.
  PageTransaction(PageStore& store, Snapshot snapshot, Purpose purpose, size_t max_overlay_bytes);
  PageTransaction(const PageTransaction&) = delete;
  // Returns the allocated pages that take_changes did not hand over.
  ~PageTransaction();

  const Snapshot& get_snapshot() const { return snapshot_; }

  // Throws StorageError, or SqlException 40001 if the snapshot was cancelled.
  void read_page(PageNumber number, PageSpan output);
  void write_page(PageNumber number, ConstPageSpan contents);

  // Drops the overlay and keeps the read set. SQLite must have no transaction open.
  void drop_overlay() { overlay_.clear(); }
  // Ends the transaction, after SQLite's COMMIT. Sets `changes_schema` if page 1 changed, which covers
  // DDL but not ANALYZE.
  PageChanges take_changes();
  // For the owner of the changes: their part of the overlay pool.
  MemoryLease take_lease() { return std::move(overlay_lease_); }
  // The pages read from the snapshot, page 1 always among them. May hold duplicates.
  std::span<const PageNumber> get_read_set() const { return read_set_; }

 private:
  PageNumber reserve_page();
  void record_read(PageNumber number);
  // Removes the pages of the private freelist from the overlay and from the reserved pages.
  void drain_freelist(PageNumber first_trunk, PageChanges& changes);

  PageStore& store_;
  Snapshot snapshot_;
  const Purpose purpose_;
  const size_t max_overlay_page_count_;
  MemoryLease overlay_lease_;
  absl::flat_hash_map<PageNumber, PageBuffer> overlay_;
  // Maps each reserved page to the next in the initial chain, or to 0 until SQLite has read it.
  absl::flat_hash_map<PageNumber, PageNumber> next_trunks_;
  PageNumber first_trunk_ = 0;
  std::vector<PageNumber> read_set_;
};

}  // namespace quorate::storage
