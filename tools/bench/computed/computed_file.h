// A *computed file* stands for a file that is larger than the disk. Its real file starts with a page that
// describes it. Each read or write of a computed page costs one real read or write of a pseudo-random *slot*
// in the real file. The server sees it only through FileSystem.
#pragma once

#include <variant>

#include "base/file.h"
#include "storage/records/requests/request_manifest.h"

namespace quorate::bench {

// The database file, with the LedgerPages of `user_count` users from `first_page` on.
struct ComputedDatabase {
  uint32_t user_count = 0;
  uint32_t first_page = 0;
  // The file that holds further slots, once those of the real file are in use.
  std::string overflow_path;
  uint64_t overflow_slot_count = 0;
};

// An index or a record file of request IDs that nobody will send again.
struct ComputedRequests {
  storage::FileName name;
  uint64_t capacity = 0;  // Of an index.
  uint64_t address = 0;   // To which its entries point.
};

struct FileDescription {
  std::variant<ComputedDatabase, ComputedRequests> contents;
  uint64_t slot_count = 0;
};

// Creates the real file. A database file must exist, and keeps its pages before `first_page`.
void create_computed_file(const std::filesystem::path& path, const FileDescription& description);

// The POSIX file system, except that it opens a computed file as the file that it stands for, and that
// send_disk_limit can throttle it.
FileSystem& get_computed_file_system();

}  // namespace quorate::bench
