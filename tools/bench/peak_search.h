#pragma once

#include "tools/bench/run.h"

namespace quorate::bench {

// Finds the highest rate that is held with a p99 of at most kPeakLatency in the master's site, to within
// 10%, and then the highest goodput. Finishes the run, and states both as targets of `target_rate`.
void measure_peak(Run& run, double target_rate);

}  // namespace quorate::bench
