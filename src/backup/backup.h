#pragma once

#include "backup/manifest.h"
#include "base/cluster_config.h"

namespace quorate::backup {

struct CopyOptions {
  std::string node_name;  // If empty, the nearest follower.
  // If set, the node is stopped. It is copied with all of its log, also the commands whose commit it has not
  // heard of.
  std::filesystem::path data_directory;
  // If set, the copy of a running node is a delta from this backup, provided that some node has one.
  std::filesystem::path base_directory;
  size_t max_bytes_per_second = 100 * kMiB;
  bool accepts_damaged_pages = false;
  // With `data_directory`: executes the whole log, also the commands that have other effects than it records.
  bool is_salvage = false;
};

struct CopyResult {
  Index commit_index;
  // Why the copy of a stopped node may lack acknowledged writes, or hold them with other effects.
  std::vector<std::string> losses;
  int64_t cluster_time_us =
      0;  // By the nodes' clocks, no copied command committed later. 0 for a stopped node.
};

struct BackupResult {
  Manifest manifest;
  std::vector<std::string> losses;           // See CopyResult.
  std::optional<std::string> inconsistency;  // Of the b-trees, whose pages have valid checksums.
};

// Writes a node's state to `directory`. The copy of a running node holds every write that was acknowledged
// before the call. It is a delta from `base`, if a node has one.
CopyResult copy_node(const ClusterConfig& config, const CopyOptions& options,
                     const std::filesystem::path& directory,
                     const std::optional<BaseBackup>& base = std::nullopt);

// `output_directory` is as for write_backup. Throws StorageError for a copy with losses, unless `is_salvage`
// is set.
BackupResult back_up_node(const ClusterConfig& config, const CopyOptions& options,
                          const std::filesystem::path& output_directory);

}  // namespace quorate::backup
