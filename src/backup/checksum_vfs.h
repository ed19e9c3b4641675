#pragma once

namespace quorate::backup {

// The name of a read-only VFS for a page store's database file. Reading a page that fails its checksum gives
// SQLITE_CORRUPT. SQLite itself would not notice damage inside a value.
const char* get_checksum_vfs_name();

}  // namespace quorate::backup
