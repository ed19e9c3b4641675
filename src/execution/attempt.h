#pragma once

#include "base/memory/memory_pool.h"
#include "execution/conflict_table.h"
#include "execution/entry.h"
#include "execution/recorded_inputs.h"
#include "storage/pages/page_store.h"

namespace quorate::sql {
class Executor;
}  // namespace quorate::sql

namespace quorate::execution {

// Runs the attempts of the calling thread.
sql::Executor& get_thread_executor();

// Ends an attempt whose work must run again, as when its worker pool is pausing.
struct AttemptAbandoned : std::exception {};

// Where an attempt gets the numbers of its new pages.
struct PageNumbering {
  enum class Role : uint8_t {
    kMaster,       // Takes `borrowed_pages`, and then the allocator's.
    kSameLayout,   // Takes only `borrowed_pages`, which a master with the same pages has logged.
    kOtherLayout,  // Takes the allocator's, so its digest cannot cover the pages.
  };

  Role role = Role::kMaster;
  std::span<const storage::PageNumber> borrowed_pages;
};

// One execution of some work on the newest installed snapshot. It may be installed only if nothing in
// its read set was written after that snapshot. Otherwise its destructor returns its pages.
struct Attempt {
  // Executes `work` on the calling thread's SQLite connection. Throws what sql::Executor throws.
  Attempt(storage::PageStore& page_store, const Work& work, EntryEnvironment& environment,
          size_t max_overlay_bytes, PageNumbering numbering = {});
  Attempt(const Attempt&) = delete;
  ~Attempt();

  bool has_same_effects(const ShortDigest& logged_digest) const;
  // Also requires the same pages, unless the layout differs from the master's.
  bool has_same_digest(const ShortDigest& logged_digest) const;

  storage::PageStore& store;
  Index snapshot_index;
  ResourceSet read_set;  // Pages. The master adds the records.
  ResourceSet write_set;
  storage::PageChanges pages;
  std::optional<MemoryLease> page_lease;  // Until `pages` are installed.
  RecordChanges records;
  std::vector<sql::KeyChange> key_changes;
  sql::CommandResult result;
  ShortDigest digest{};
  bool has_page_digest = false;
};

}  // namespace quorate::execution
