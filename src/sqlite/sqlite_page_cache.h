#pragma once

#include <sqlite3.h>

#include <boost/intrusive/list.hpp>
#include <vector>

#include "storage/pages/page_transaction.h"

namespace quorate::sql {

// SQLite's cache for one database file. It takes no lock, where SQLite's own takes a process-wide mutex.
//
// The cache of a main database keeps its pages from one PageTransaction to the next. Each has the stamp of
// its contents, and the first fetch in a transaction compares that with the transaction's page. So neither
// other connections' writes nor an older snapshot need to invalidate anything. See journal/retained-cache.md.
//
// Not thread-safe.
class SqlitePageCache {
 public:
  // For SQLITE_CONFIG_PCACHE2.
  static const sqlite3_pcache_methods2& get_methods();
  // The cache that SQLite created last on this thread. SQLite's interface tells nobody else of it.
  static SqlitePageCache& get_last_created();

  // Starts a transaction, which validates the pages that it finds.
  void attach(storage::PageTransaction& pages);
  void replace_pages(storage::PageTransaction& pages) { pages_ = &pages; }
  // Records that `contents`, if it is the buffer of page `number`, has just been read or written.
  void set_stamp(storage::PageNumber number, const void* contents, storage::PageStamp stamp);
  // Call if SQLite may have changed pages of this transaction without writing them.
  void invalidate_used_pages();

 private:
  using ListHook = boost::intrusive::list_member_hook<>;

  // Heads an allocation that goes on with SQLite's extra bytes and then the page's.
  struct alignas(storage::kCacheLineBytes) Frame : sqlite3_pcache_page {
    unsigned key = 0;
    bool is_reused = false;   // A later transaction has found it valid. Changes only while it is pinned.
    bool is_charged = false;  // To a MemoryBudget.
    uint64_t transaction_number = 0;  // Of the last fetch.
    storage::PageStamp stamp;
    Frame* next_in_bucket = nullptr;
    ListHook owner_hook;
    ListHook unpinned_hook;
  };

  template <ListHook Frame::* hook>
  using FrameList = boost::intrusive::list<Frame, boost::intrusive::member_hook<Frame, ListHook, hook>>;
  using UnpinnedList = FrameList<&Frame::unpinned_hook>;

  SqlitePageCache(int page_bytes, int extra_bytes, bool is_purgeable);
  ~SqlitePageCache();

  // `create_mode` is 0 for never, 1 if the capacity allows it, and 2 for always. Throws bad_alloc.
  Frame* fetch_page(unsigned key, int create_mode);
  void unpin_page(Frame& frame);
  void change_key(Frame& frame, unsigned key);
  void discard_used_pages_from(unsigned first_key);

  bool pin_if_valid(Frame& frame);
  bool evict_page();
  void discard_page(Frame& frame);
  UnpinnedList& get_unpinned_list(const Frame& frame) { return frame.is_reused ? reused_ : probationary_; }
  // Returns the link to the frame, or the null link at the end of its bucket.
  Frame*& find_link(unsigned key);
  void add_to_bucket(Frame& frame, unsigned key);
  // Such a cache's frames count as working memory. They live only as long as their statement runs.
  bool is_temporary() const { return pages_ == nullptr; }
  bool is_full() const;
  size_t get_frame_bytes() const;
  Frame& allocate_frame() const;
  void delete_frame(Frame* frame) const;

  const size_t page_bytes_;
  const size_t extra_bytes_;
  const bool is_purgeable_;
  size_t capacity_ = 0;

  storage::PageTransaction* pages_ = nullptr;
  uint64_t transaction_number_ = 0;  // Stays 0 in a temporary database, whose pages are always valid.

  // Every frame is either in `frames_` and in a bucket, or in `free_frames_`.
  std::vector<Frame*> buckets_ = std::vector<Frame*>(64);  // A power of two.
  FrameList<&Frame::owner_hook> frames_;                   // Those of the current transaction are last.
  FrameList<&Frame::owner_hook> free_frames_;              // The last is likeliest to be in a CPU cache.
  // The unpinned frames, least recently used first.
  UnpinnedList probationary_;
  UnpinnedList reused_;
};

}  // namespace quorate::sql
