// Passes consensus::RestartState to the next run of this process, in the environment that execv inherits.
#pragma once

#include "consensus/options.h"

namespace quorate::node {

void export_restart_state(const consensus::RestartState& state);
// Returns what the previous run exported, at most once.
std::optional<consensus::RestartState> take_restart_state();

}  // namespace quorate::node
