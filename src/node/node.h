// One member of a cluster, without its front ends.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "base/cluster_config.h"
#include "base/file.h"
#include "node/database.h"
#include "node/status/status.h"

namespace quorate::node {

class DataDirectory;
class Runtime;

// A process has one Node, and ends without destroying it: what is on disk is always ready for a crash.
// Thread-safe.
class Node {
 public:
  // Opens the data directory and the peer port, and recovers in the background. Throws ConfigError.
  //
  // `on_restart_required` restarts the process and does not return. It is called, on any thread, after
  // a storage failure, a divergence, or the arrival of a snapshot.
  Node(FileSystem& file_system, const ClusterConfig& config, const std::string& node_name,
       const std::filesystem::path& data_directory, std::function<void()> on_restart_required);
  ~Node();

  Database& get_database();
  Status get_status() const;

  // Prepares a clean stop: gives up any mastership, then refuses new writes and finishes those that it
  // has accepted, then writes a checkpoint. Blocks for nine seconds at most.
  void hand_over();

 private:
  std::unique_ptr<DataDirectory> directory_;
  std::unique_ptr<Runtime> runtime_;
};

}  // namespace quorate::node
