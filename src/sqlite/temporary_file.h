// SQLite's temporary files, which hold large sorts, DISTINCT sets and subquery results.
#pragma once

#include <sqlite3.h>

#include <optional>

#include "base/memory/memory_pool.h"
#include "base/temporary_file.h"

namespace quorate::sql {

// The extended result code of a write to a full disk. SQLITE_FULL also has causes that every node meets.
constexpr int kTemporaryDiskFullCode = SQLITE_IOERR | (255 << 8);

enum class TemporaryFileLimit : uint8_t {
  kCommand,    // That of set_limit, which every node can meet.
  kNone,       // The files count towards the sum of those.
  kDiskQuota,  // See base/temporary_file.h. The files may outlast the budget.
};

// While it exists, a write to a temporary file on this thread fails with SQLITE_FULL if it would take the
// thread's open files, or those of all budgets together, past the limit. Budgets do not nest.
class TemporaryFileBudget {
 public:
  explicit TemporaryFileBudget(TemporaryFileLimit limit);
  TemporaryFileBudget(const TemporaryFileBudget&) = delete;
  ~TemporaryFileBudget();

  // Throws 54000 or 53000 if it has made a write fail.
  void throw_if_exceeded() const;

  // What one file counts.
  struct FileCharge {
    int64_t size_bytes = 0;  // The largest that it has had.
    int64_t budget_bytes = 0;
    DiskLease disk_lease;
  };

  // Returns whether this thread's budget, if it has one, lets the file grow to `size_bytes`.
  static bool try_grow_file(FileCharge& charge, int64_t size_bytes);
  static void release_file(const FileCharge& charge);
  // Sets the process's limit, for later budgets. There is none at first. Thread-safe.
  static void set_limit(size_t limit_bytes);

 private:
  const TemporaryFileLimit limit_;
  const size_t max_bytes_;
  MemoryLease lease_;
  int64_t used_bytes_ = 0;
  std::optional<size_t> refused_bytes_;  // The total that a failed write would have reached.
};

// Call before any thread uses SQLite. TMPDIR and SQLITE_TMPDIR take precedence.
void set_default_temporary_directory(const std::filesystem::path& directory);

// The szOsFile that open_temporary_file needs.
int get_temporary_file_struct_bytes(const sqlite3_vfs& default_vfs);
// As xOpen without a name. The file is one of `default_vfs`, and its size counts in the thread's budget.
int open_temporary_file(sqlite3_vfs& default_vfs, sqlite3_file* file, int flags, int* output_flags);

}  // namespace quorate::sql
