#pragma once

#include <filesystem>
#include <vector>

#include "base/cluster_config.h"

namespace quorate::node {

// An empty file in ClusterConfig::marker_directory, which records that a data directory has held a cluster's
// data. It outlasts a missing mount, and so tells that from a first start. Its name depends on the
// directory's path and the cluster's secret, so a change of either is a first start.
class MemberMarker {
 public:
  MemberMarker(const ClusterConfig& config, const std::string& node_name,
               const std::filesystem::path& data_directory);

  // Returns the file's path if it exists.
  std::optional<std::filesystem::path> find_file() const;
  // Logs a warning if the file cannot be created.
  void create_file() const;

 private:
  std::vector<std::filesystem::path> paths_;  // For the secret, then for any accepted secret.
};

}  // namespace quorate::node
