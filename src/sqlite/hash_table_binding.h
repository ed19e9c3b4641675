#pragma once

#include <sqlite3.h>

namespace quorate::sql {

// Tells patches/sqlite/hash-aggregation.patch and join-with-hash-table.patch which aggregates and collations
// suit their hash tables. Returns a result code.
int bind_hash_tables(sqlite3* handle);

}  // namespace quorate::sql
