#pragma once

#include "base/cluster_config.h"
#include "node/data_directory.h"

namespace quorate::node {

enum class UpgradeResult { kReady, kRestartRequired };

// Prepares `directory` for this process's semantics, before the node opens it.
//
// A directory of an earlier release stays unchanged until the peers' logs prove that some checkpoint holds
// all commits. The node then upgrades its own checkpoint, or else receives that one as a snapshot, which
// takes a restart. Blocks meanwhile. Throws ConfigError if all voters have answered and no checkpoint does.
UpgradeResult upgrade_directory(const ClusterConfig& config, const NodeConfig& self,
                                const DataDirectory& directory);

}  // namespace quorate::node
