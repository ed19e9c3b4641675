#pragma once

#include "base/memory/memory_pool.h"
#include "execution/conflict_table.h"
#include "execution/entry.h"
#include "execution/recorded_inputs.h"
#include "storage/pages/page_store.h"

namespace quorate::execution {

// Ends an attempt whose work must run again, as when its worker pool is pausing.
struct AttemptAbandoned : std::exception {};

// One execution of some work on the newest installed snapshot. It may be installed only if nothing in
// its read set was written after that snapshot. Otherwise its destructor returns its pages.
struct Attempt {
  // Executes `work` on the calling thread's SQLite connection. Throws what sql::Executor throws.
  Attempt(storage::PageStore& page_store, const Work& work, EntryEnvironment& environment,
          size_t max_overlay_bytes);
  Attempt(const Attempt&) = delete;
  ~Attempt();

  storage::PageStore& store;
  Index snapshot_index;
  ResourceSet read_set;  // Pages. The master adds the records.
  ResourceSet write_set;
  storage::PageChanges pages;
  std::optional<MemoryLease> page_lease;  // Until `pages` are installed.
  RecordChanges records;
  sql::CommandResult result;
  ShortDigest digest{};
};

}  // namespace quorate::execution
