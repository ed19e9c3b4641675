// Passes state to the next run of this process, in the environment that execv inherits.
#pragma once

#include <filesystem>

#include "consensus/options.h"
#include "node/status/failure_history.h"

namespace quorate::node {

// Differs between any two starts of a machine.
std::string read_boot_id();

void export_restart_state(const consensus::RestartState& state);
// Returns what the previous run exported, at most once.
std::optional<consensus::RestartState> take_restart_state();

// All later runs get `history`.
void export_failure_history(const FailureHistory& history);
// A process that is killed passes nothing on, so a file in `data_directory` holds the history while it runs.
// If a new process finds that file, it counts a failure. Call begin_run once it has locked the directory, and
// end_run at a clean stop. The history only serves monitoring, so both ignore I/O errors.
void begin_run(const std::filesystem::path& data_directory);
void end_run(const std::filesystem::path& data_directory);
// As of begin_run.
const FailureHistory& get_failure_history();

}  // namespace quorate::node
