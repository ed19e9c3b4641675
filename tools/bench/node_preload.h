// Preloads that write the files of stopped nodes.
#pragma once

#include <CLI/App.hpp>

#include "tools/bench/computed/generated_preload.h"
#include "tools/bench/deployment.h"

namespace quorate::bench {

// Returns once every node has the preload. The ledger's tables must exist and be empty. For an existing
// cluster, it prints what the operator must run. Throws std::runtime_error.
void preload_nodes(Deployment& deployment, const GeneratedPreload& preload);

// Only for a local cluster.
void preload_request_ids(dev::LocalCluster& cluster, uint64_t request_id_count);

// `quorate bench-preload` preloads one node of an existing cluster.
void add_preload_command(CLI::App& app);

}  // namespace quorate::bench
