#pragma once

#include "tests/simulation/random_run.h"

namespace quorate::simulation {

// Runs a random sequence of outages, rollbacks and replacements of sites, between which the reachable nodes
// commit and trim their logs. Resumptions from old copies then lose commits, which is outside the fault
// model. No node may destroy a commit that it holds. Once the faults end, every node with commits that the
// cluster lacks must have an alarm. `seed` determines the run.
RunResult run_fork_simulation(uint64_t seed, const RunOptions& options = {});

}  // namespace quorate::simulation
