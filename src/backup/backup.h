// Takes backups. `output_directory` is as for write_backup.
#pragma once

#include "backup/manifest.h"
#include "base/cluster_config.h"

namespace quorate::backup {

// Copies the running node `node_name`, or the nearest follower if that is empty. If the master answers, the
// backup holds every write that was acknowledged before the call.
Manifest back_up_cluster(const ClusterConfig& config, const std::string& node_name,
                         size_t max_bytes_per_second, const std::filesystem::path& output_directory);

// Copies a stopped node, with all of its log: also the commands whose commit it has not heard of.
Manifest back_up_data_directory(const ClusterConfig& config, const std::string& node_name,
                                const std::filesystem::path& data_directory,
                                const std::filesystem::path& output_directory);

}  // namespace quorate::backup
