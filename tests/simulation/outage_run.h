#pragma once

#include "tests/simulation/random_run.h"

namespace quorate::simulation {

// Runs a random outage, after which sites may be absent, old or empty, and replays may take long. An operator
// uses `trust-disk` or `force-quorum` at a random time, without waiting for replays. The cluster must resume
// with every commit that a started node holds, and the nodes that it has removed must stop when they return.
// `seed` determines the run.
RunResult run_outage_simulation(uint64_t seed, const RunOptions& options = {});

}  // namespace quorate::simulation
