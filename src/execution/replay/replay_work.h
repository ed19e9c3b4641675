#pragma once

#include "execution/crash_history.h"
#include "execution/replica.h"

namespace quorate::execution {

// Executes the encoded `work` of the entry at `position`, and records a crash as `crash_key`. Returns null if
// the execution fails in a way that the master's did not. Throws StorageError, or AttemptAbandoned if the
// work must run again, as after a lack of memory or of temporary space.
std::unique_ptr<Attempt> replay_work(Replica& replica, const CrashHistory& crashes, LogPosition position,
                                     LogPosition crash_key, std::string_view work,
                                     ReplayingEnvironment& environment, size_t max_overlay_bytes);

// Returns `work` such that its definitions of release 279b3df get this release's translation, or nullopt if
// it has none. For some forms only that one is the text that the log's digest covers.
std::optional<std::string> make_work_for_general_translation(std::string_view work);

}  // namespace quorate::execution
