#pragma once

#include "backup/cluster_client.h"
#include "backup/verify.h"

namespace quorate::backup {

// VerifyMethod::kInPlace for the nodes `names`, of which `sources` have answered. Adds to `result`.
void compare_in_place(ClusterClient& cluster, const ClusterConfig& config, const std::vector<Source>& sources,
                      const std::set<std::string>& names, size_t max_bytes_per_second, Verification& result);

}  // namespace quorate::backup
