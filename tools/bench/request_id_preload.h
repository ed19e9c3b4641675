#pragma once

#include "tools/dev/local_cluster.h"

namespace quorate::bench {

// Stops the nodes, adds the same `request_id_count` request IDs to each record store, and starts them again.
// Commands would take far longer, and leave records of the same form. Throws std::runtime_error.
void preload_request_ids(dev::LocalCluster& cluster, uint64_t seed, uint64_t request_id_count);

}  // namespace quorate::bench
