#pragma once

#include <filesystem>
#include <vector>

#include "base/cluster_config.h"

namespace quorate::node {

// A file in ClusterConfig::marker_directory, which records that a data directory has held a cluster's
// data, and on which file system. It outlasts a missing mount, and so tells that from a first start. Its name
// depends on the directory's path and the cluster's secret, so a change of either is a first start.
class MemberMarker {
 public:
  MemberMarker(const ClusterConfig& config, const std::string& node_name,
               const std::filesystem::path& data_directory);

  // Returns the file's path if it exists.
  std::optional<std::filesystem::path> find_file() const;
  // Logs a warning if the file cannot be created.
  void create_file() const;
  // Removes the file if the data directory exists, is empty, and is on the recorded file system, which rules
  // out a missing mount. Must precede DataDirectory, which creates a missing directory and files in it.
  // Logs a warning on failure.
  void remove_file_if_wiped() const;

 private:
  const std::filesystem::path data_directory_;
  std::vector<std::filesystem::path> paths_;  // For the secret, then for any accepted secret.
};

}  // namespace quorate::node
