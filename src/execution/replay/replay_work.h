#pragma once

#include "execution/crash_history.h"
#include "execution/replica.h"

namespace quorate::execution {

// Executes the encoded `work` of the entry at `position`, and records a crash as `crash_key`. Returns null if
// the execution fails in a way that the master's did not. Throws StorageError, or AttemptAbandoned if the
// work must run again, as after a lack of memory or of temporary space. `reserved_pages` is that of the
// entry, or nullopt if this node's layout is not the master's. `decoded_work` saves decoding `work`.
std::unique_ptr<Attempt> replay_work(Replica& replica, const CrashHistory& crashes, LogPosition position,
                                     LogPosition crash_key, std::string_view work,
                                     ReplayingEnvironment& environment, size_t max_overlay_bytes,
                                     std::optional<std::string_view> reserved_pages,
                                     const Work* decoded_work = nullptr);

// How often a replay in this process has lacked the space for a temporary file.
uint64_t count_full_disk_failures();

}  // namespace quorate::execution
