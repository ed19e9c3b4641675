// Passes state to the next run of this process, in the environment that execv inherits.
#pragma once

#include "consensus/options.h"
#include "node/status/failure_history.h"

namespace quorate::node {

void export_restart_state(const consensus::RestartState& state);
// Returns what the previous run exported, at most once.
std::optional<consensus::RestartState> take_restart_state();

// All later runs get `history`.
void export_failure_history(const FailureHistory& history);
// As it was when this run started.
const FailureHistory& get_failure_history();

}  // namespace quorate::node
