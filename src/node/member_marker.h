#pragma once

#include <filesystem>
#include <vector>

#include "base/cluster_config.h"
#include "consensus/options.h"

namespace quorate::node {

// A file in ClusterConfig::marker_directory, which records that a data directory has held a cluster's data,
// on which mount, and with which voters. It outlasts a missing mount and a rollback of the directory, and so
// tells them from a first start and a restart. Its name depends on the directory's path and the cluster's
// secret, so a change of either is a first start.
class MemberMarker {
 public:
  MemberMarker(const ClusterConfig& config, const std::string& node_name,
               const std::filesystem::path& data_directory);

  // Adds what the file proves to `state`, whose log and durable_state must be set.
  void amend_initial_state(consensus::InitialState& state) const;
  // Creates or updates the file. `membership` has committed at or before `flushed_index`. Logs a warning on
  // failure.
  void record_membership(consensus::ClusterId cluster_id, const consensus::Membership& membership,
                         Index flushed_index) const;
  // Removes the file if it proves that the data was deleted, and not moved, unless the cluster file is
  // outdated. Must precede DataDirectory, which creates a missing directory and files in it. Logs a warning
  // on failure.
  void remove_file_if_wiped() const;

 private:
  // Whether the log may end before the addition of a voter to a single site. If so, logs a warning.
  bool may_predate_growth(const consensus::InitialState& state) const;

  const std::string node_name_;
  const std::filesystem::path data_directory_;
  std::vector<NodeId> listed_ids_;            // Of the cluster file, sorted.
  std::vector<std::filesystem::path> paths_;  // For the secret, then for any accepted secret.
};

}  // namespace quorate::node
