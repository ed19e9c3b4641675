#pragma once

#include "base/batch.h"
#include "base/cluster_config.h"

namespace quorate::backup {

struct RestoreOptions {
  std::filesystem::path backup_directory;
  std::vector<std::filesystem::path> base_directories;  // See BackupChain.
  std::string node_name;
  std::filesystem::path data_directory;  // Must be missing or empty. After an exception it is so again.
  // If set, its log is replayed: to its end, or to one of the targets.
  std::filesystem::path archive_directory;
  std::optional<Index> until_index;
  std::optional<int64_t> until_time_us;  // No command that committed later is restored.
};

// Writes the data directory of one node of a new cluster, whose members are the nodes of `config`. Returns
// the index of the last restored command. Nodes form a cluster only if their backup, index and members are
// equal.
Index restore_node(const ClusterConfig& config, const RestoreOptions& options);

}  // namespace quorate::backup
