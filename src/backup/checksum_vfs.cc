#include "backup/checksum_vfs.h"

#include <sqlite3.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "storage/checkpoint/database_file.h"
#include "storage/pages/page_format.h"

namespace quorate::backup {
namespace {

using storage::kPageBytes;

sqlite3_vfs* get_base_vfs() {
  return sqlite3_vfs_find("unix-none");
}

struct CheckedMethods : sqlite3_io_methods {
  decltype(xRead) read_unchecked;
};

// Of each database file that has been opened.
std::mutex checkpoints_mutex;
std::map<const sqlite3_file*, storage::DatabaseFile::Checkpoint> checkpoints;

bool is_from_own_history(const sqlite3_file* file, const storage::PageTrailer& trailer) {
  const std::lock_guard lock(checkpoints_mutex);
  return checkpoints.at(file).has_number_in_history(trailer.checkpoint_number);
}

int load_checkpoint(const sqlite3_file* file, const std::filesystem::path& path) {
  try {
    auto manifest = storage::read_manifest(get_posix_file_system(), path.parent_path()).value();
    const std::lock_guard lock(checkpoints_mutex);
    checkpoints[file] = {.number = manifest.checkpoint_number,
                         .skipped_numbers = std::move(manifest.skipped_numbers)};
    return SQLITE_OK;
  } catch (const std::exception&) {
    return SQLITE_CANTOPEN;
  }
}

// No read crosses the end of a page.
int read_checked(sqlite3_file* file, void* output, int byte_count, sqlite3_int64 offset) {
  const auto number = static_cast<storage::PageNumber>(offset / kPageBytes + 1);
  std::array<char, kPageBytes> page{};
  const int code = static_cast<const CheckedMethods*>(file->pMethods)
                       ->read_unchecked(file, page.data(), kPageBytes,
                                        static_cast<sqlite3_int64>(storage::get_page_offset(number)));
  if (code != SQLITE_OK && code != SQLITE_IOERR_SHORT_READ) return code;
  const std::optional<storage::PageTrailer> trailer = storage::verify_page(page);
  if (!trailer || trailer->number != number || !is_from_own_history(file, *trailer) ||
      offset % kPageBytes + byte_count > kPageBytes)
    return SQLITE_CORRUPT;
  std::copy_n(&page[offset % kPageBytes], byte_count, static_cast<char*>(output));
  return SQLITE_OK;
}

int open_file(sqlite3_vfs* /*vfs*/, sqlite3_filename name, sqlite3_file* file, int flags, int* output_flags) {
  const int code = get_base_vfs()->xOpen(get_base_vfs(), name, file, flags, output_flags);
  if (code != SQLITE_OK || (flags & SQLITE_OPEN_MAIN_DB) == 0) return code;
  static const CheckedMethods methods = [file] {
    CheckedMethods checked{*file->pMethods, file->pMethods->xRead};
    checked.xRead = read_checked;
    return checked;
  }();
  file->pMethods = &methods;
  return load_checkpoint(file, name);
}

}  // namespace

const char* get_checksum_vfs_name() {
  static const char* const name = [] {
    static sqlite3_vfs vfs = *get_base_vfs();
    vfs.zName = "quorate-checksum";
    vfs.xOpen = open_file;
    sqlite3_vfs_register(&vfs, /*makeDflt=*/0);
    return vfs.zName;
  }();
  return name;
}

}  // namespace quorate::backup
