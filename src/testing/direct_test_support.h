#pragma once

#include "sql/direct/fallback.h"
#include "sqlite/dialect_binding.h"
#include "sqlite/vfs.h"
#include "testing/test_database.h"

namespace quorate::sql::direct {

// Sets the mode for its lifetime, and clears the thread's statistics.
class ScopedMode {
 public:
  explicit ScopedMode(Mode mode) {
    set_mode(mode);
    get_thread_statistics() = {};
  }
  ScopedMode(const ScopedMode&) = delete;
  ~ScopedMode() { set_mode(earlier_mode_); }

 private:
  const Mode earlier_mode_ = get_mode();
};

// Returns SQLite's verdict on the table and its indexes, which is "ok" if they are intact.
inline std::string check_integrity(TestDatabase& database, const std::string& table) {
  storage::PageTransaction pages(database.store, database.store.open_committed_snapshot(),
                                 storage::PageTransaction::Purpose::kLocal, kMiB);
  VfsConnection connection(pages, [] { return int64_t{0}; });
  bind_dialect(connection.get_handle(), nullptr);
  std::string report;
  const auto add_row = [](void* output, int, char** values, char**) {
    *static_cast<std::string*>(output) += values[0];
    return 0;
  };
  sqlite3_exec(connection.get_handle(), fmt::format("PRAGMA integrity_check({})", table).c_str(), add_row,
               &report, nullptr);
  return report;
}

}  // namespace quorate::sql::direct
