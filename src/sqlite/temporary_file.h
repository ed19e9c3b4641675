// SQLite's temporary files, which hold large sorts, DISTINCT sets and subquery results.
#pragma once

#include <sqlite3.h>

#include <optional>

#include "base/memory/memory_pool.h"

namespace quorate::sql {

// The extended result code of a write to a full disk. SQLITE_FULL also has causes that every node meets.
constexpr int kTemporaryDiskFullCode = SQLITE_IOERR | (255 << 8);

// While it exists, a write to a temporary file on this thread fails with SQLITE_FULL if it would take the
// thread's open files, or those of all budgets together, past the limit. Budgets do not nest.
class TemporaryFileBudget {
 public:
  // Without `is_limited` the files count towards the sum, but no write fails.
  explicit TemporaryFileBudget(bool is_limited);
  TemporaryFileBudget(const TemporaryFileBudget&) = delete;
  ~TemporaryFileBudget();

  // Throws 54000 or 53000 if it has made a write fail.
  void throw_if_exceeded() const;

  // Returns whether this thread's budget, if it has one, allows the change.
  static bool add_bytes(int64_t byte_count);
  // Sets the process's limit, for later budgets. There is none at first. Thread-safe.
  static void set_limit(size_t limit_bytes);

 private:
  const size_t max_bytes_;
  MemoryLease lease_;
  int64_t used_bytes_ = 0;
  std::optional<size_t> refused_bytes_;  // The total that a failed write would have reached.
};

// The szOsFile that open_temporary_file needs.
int get_temporary_file_struct_bytes(const sqlite3_vfs& default_vfs);
// As xOpen without a name. The file is one of `default_vfs`, and its size counts in the thread's budget.
int open_temporary_file(sqlite3_vfs& default_vfs, sqlite3_file* file, int flags, int* output_flags);

}  // namespace quorate::sql
