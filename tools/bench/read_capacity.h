#pragma once

#include "tools/bench/load_state.h"
#include "tools/dev/local_cluster.h"

namespace quorate::bench {

// The number of cores that `node_count` nodes get in measure_read_rate.
size_t count_node_cores(size_t node_count);

// Saturates `nodes` with checked session reads of accounts, and returns the reads a second. Meanwhile each
// node is confined to one core, which stands for its own machine; a quarter of the cores is left to the
// clients. Throws std::runtime_error.
double measure_read_rate(const LoadState& state, const dev::LocalCluster& cluster,
                         const std::vector<NodeConfig>& nodes, Duration duration);

}  // namespace quorate::bench
