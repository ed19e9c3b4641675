// Shared by the tests of the VFS.
#pragma once

#include <string>
#include <vector>

#include "sqlite/vfs.h"
#include "testing/page_test_support.h"
#include "testing/simulated_file_system.h"

namespace quorate::sql::vfs_test {

using Purpose = storage::PageTransaction::Purpose;
using SqliteHandle = std::unique_ptr<sqlite3, int (*)(sqlite3*)>;

constexpr size_t kMaxOverlayBytes = 64 * kMiB;

// Runs the statements until one fails. Returns their rows, a line each, then "error: " and any message.
inline std::string run_sql(sqlite3* handle, const std::string& sql) {
  std::string output;
  const auto append_row = [](void* context, int column_count, char** values, char** /*names*/) {
    auto& text = *static_cast<std::string*>(context);
    for (int column = 0; column < column_count; ++column) {
      text += values[column] != nullptr ? values[column] : "NULL";
      text += column + 1 < column_count ? '|' : '\n';
    }
    return 0;
  };
  if (sqlite3_exec(handle, sql.c_str(), append_row, &output, nullptr) != SQLITE_OK) {
    output += std::string("error: ") + sqlite3_errmsg(handle);
  }
  return output;
}

inline SqliteHandle open_plain_sqlite() {
  sqlite3* handle = nullptr;
  QUORATE_CHECK(sqlite3_open(":memory:", &handle) == SQLITE_OK);
  return {handle, sqlite3_close};
}

// Opens a copy of the store's database file in plain SQLite.
inline SqliteHandle open_checkpoint(FileSystem& file_system) {
  const auto file =
      file_system.open_file(storage::test::kDirectory / storage::kDatabaseFileName, Caching::kBuffered);
  const auto size = static_cast<sqlite3_int64>(file->get_size());
  void* bytes = sqlite3_malloc64(size);
  file->read_at(0, {static_cast<char*>(bytes), static_cast<size_t>(size)});
  SqliteHandle handle = open_plain_sqlite();
  QUORATE_CHECK(sqlite3_deserialize(handle.get(), "main", static_cast<unsigned char*>(bytes), size, size,
                                    SQLITE_DESERIALIZE_FREEONCLOSE) == SQLITE_OK);
  return handle;
}

}  // namespace quorate::sql::vfs_test
