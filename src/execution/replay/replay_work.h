#pragma once

#include "execution/crash_history.h"
#include "execution/replica.h"

namespace quorate::execution {

// Executes the encoded `work` of the entry at `position`, and records a crash in `crashes`. Returns null if
// the execution fails in a way that the master's did not. Throws AttemptAbandoned and failures of the node.
std::unique_ptr<Attempt> replay_work(Replica& replica, const CrashHistory& crashes, LogPosition position,
                                     std::string_view work, ReplayingEnvironment& environment,
                                     size_t max_overlay_bytes);

}  // namespace quorate::execution
