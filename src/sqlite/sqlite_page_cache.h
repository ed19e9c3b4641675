#pragma once

#include <sqlite3.h>

namespace quorate::sql {

// A page cache for SQLITE_CONFIG_PCACHE2. Every transaction starts by emptying its connection's cache,
// which here takes time in proportion to the pages in it, and no lock. SQLite's own cache scans its whole
// hash table, and takes a process-wide mutex for each page past the twentieth.
// See journal/executor-speed.md.
const sqlite3_pcache_methods2& get_page_cache_methods();

}  // namespace quorate::sql
