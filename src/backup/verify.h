#pragma once

#include <set>

#include "backup/content_digest.h"
#include "base/cluster_config.h"

namespace quorate::backup {

struct Verification {
  Index index;
  std::map<std::string, ContentDigest> digests;   // By name, of the nodes that could be read.
  std::vector<std::string> problems;              // Differences, and nodes that could not be read.
  std::vector<std::vector<std::string>> layouts;  // The groups of nodes that have identical pages.
};

// Compares the contents of the nodes `node_names`, or of all members if it is empty, at one commit index. It
// copies each node into `scratch_directory`, which must be missing or empty, and rolls all copies forward to
// that index. So no node holds a snapshot open, however long the scan takes. See journal/backup.md.
Verification verify_nodes(const ClusterConfig& config, const std::set<std::string>& node_names,
                          size_t max_bytes_per_second, const std::filesystem::path& scratch_directory);

}  // namespace quorate::backup
