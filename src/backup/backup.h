#pragma once

#include "backup/manifest.h"
#include "base/cluster_config.h"

namespace quorate::backup {

struct CopyOptions {
  std::string node_name;  // If empty, the nearest follower.
  // If set, the node is stopped. It is copied with all of its log, also the commands whose commit it has not
  // heard of.
  std::filesystem::path data_directory;
  size_t max_bytes_per_second = 100 * kMiB;
  bool accepts_damaged_pages = false;
};

// Writes a node's state to `directory`, and returns its commit index. The copy of a running node holds every
// write that was acknowledged before the call.
Index copy_node(const ClusterConfig& config, const CopyOptions& options,
                const std::filesystem::path& directory);

// `output_directory` is as for write_backup.
Manifest back_up_node(const ClusterConfig& config, const CopyOptions& options,
                      const std::filesystem::path& output_directory);

}  // namespace quorate::backup
