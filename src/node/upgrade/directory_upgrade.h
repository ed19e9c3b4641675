#pragma once

#include "base/cluster_config.h"
#include "node/data_directory.h"

namespace quorate::node {

enum class UpgradeResult { kReady, kRestartRequired };

// Prepares `directory` for this process's semantics, before the node opens it.
//
// A directory of an earlier release stays unchanged until the peers' logs show where that release's commits
// end. The node upgrades its checkpoint if that holds them all. Otherwise it executes its log on a copy, or
// receives a snapshot, and needs a restart. Blocks meanwhile. Throws ConfigError if no node can reproduce the
// commits that no checkpoint holds.
UpgradeResult upgrade_directory(const ClusterConfig& config, const NodeConfig& self,
                                const DataDirectory& directory);

}  // namespace quorate::node
