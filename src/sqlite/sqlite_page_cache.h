#pragma once

#include <sqlite3.h>

#include <cstring>

namespace quorate::sql {

// The most bytes that SQLite may ask to keep beside a page.
constexpr size_t kMaxPageExtraBytes = 288;

// The callbacks of sqlite3_pcache_methods2 for one database file.
class SqlitePageCache {
 public:
  virtual ~SqlitePageCache() = default;

  virtual void set_capacity(size_t page_count) = 0;
  virtual size_t get_page_count() const = 0;
  // `create_mode` is 0 for never, 1 if the capacity allows it, and 2 for always. May throw bad_alloc.
  virtual sqlite3_pcache_page* fetch_page(unsigned key, int create_mode) = 0;
  virtual void unpin_page(sqlite3_pcache_page& page, bool should_discard) = 0;
  virtual void change_key(sqlite3_pcache_page& page, unsigned key) = 0;
  virtual void discard_from(unsigned first_key) = 0;
  // SQLite makes no further call.
  virtual void close() = 0;

 protected:
  // SQLite recognizes a new page by a null pointer at the start of the extra bytes.
  static void mark_page_new(sqlite3_pcache_page& page) { std::memset(page.pExtra, 0, sizeof(void*)); }
};

// For SQLITE_CONFIG_PCACHE2. A database gets a cache that each transaction empties, which takes time in
// proportion to the pages in it, and no lock. SQLite's own cache scans its whole hash table, and takes a
// process-wide mutex for each page past the twentieth. See journal/executor-speed.md.
const sqlite3_pcache_methods2& get_page_cache_methods();

// Unless `cache` is null, the next database that this thread opens gets it instead.
void set_next_page_cache(SqlitePageCache* cache);

}  // namespace quorate::sql
