#pragma once

#include <absl/container/flat_hash_map.h>

#include "sqlite/sqlite_page_cache.h"
#include "storage/pages/page_transaction.h"

namespace quorate::sql {

// A cache of one connection's main database that keeps its pages from one transaction to the next. Between
// transactions, its owner discards every page that may differ from the next snapshot's.
//
// SQLite can change only a page that it has fetched. So when it asks for an empty cache, as after a rollback,
// only the pages of the current transaction go. Not thread-safe.
class RetainedPageCache final : public SqlitePageCache {
 public:
  explicit RetainedPageCache(size_t capacity_bytes);
  ~RetainedPageCache() override;

  // Cached pages that SQLite fetches from now on join the read set of `pages`.
  void begin_transaction(storage::PageTransaction& pages);

  void discard_page(storage::PageNumber number);
  // Discards the pages that were fetched since begin_transaction.
  void discard_fetched_pages() { discard_from(0); }
  void discard_all_pages();

 private:
  struct Frame;
  struct Chunk;

  struct Slot {
    Frame* frame = nullptr;
    uint64_t transaction_number = 0;  // Of the last fetch. Reading it does not wait for the frame's memory.
  };

  void set_capacity(size_t page_count) override { max_pinned_count_ = page_count; }
  size_t get_page_count() const override { return slots_.size(); }
  sqlite3_pcache_page* fetch_page(unsigned key, int create_mode) override;
  void unpin_page(sqlite3_pcache_page& page, bool should_discard) override;
  void change_key(sqlite3_pcache_page& page, unsigned key) override;
  void discard_from(unsigned first_key) override;
  void close() override { discard_all_pages(); }

  Frame* pin_frame(Frame& frame);
  void free_frame(Frame& frame);
  Frame& take_free_frame();

  const size_t max_frame_count_;
  size_t max_pinned_count_ = 0;  // Past it, SQLite spills dirty pages.
  size_t pinned_count_ = 0;

  storage::PageTransaction* pages_ = nullptr;
  uint64_t transaction_number_ = 0;
  std::vector<Frame*> fetched_frames_;

  absl::flat_hash_map<storage::PageNumber, Slot> slots_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::vector<Frame*> free_frames_;
  size_t clock_hand_ = 0;
};

}  // namespace quorate::sql
