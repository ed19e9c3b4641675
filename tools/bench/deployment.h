#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "tools/bench/postgres_peer.h"
#include "tools/bench/topology.h"
#include "tools/dev/local_cluster.h"

namespace quorate::bench {

struct DeploymentOptions {
  Engine engine = Engine::kQuorate;

  // An existing cluster: its file, or "SITE=HOST:PORT" for each node, with PGUSER, PGPASSWORD and PGDATABASE.
  std::filesystem::path config_path;
  std::vector<std::string> node_addresses;

  // Otherwise a cluster is started.
  dev::LocalClusterOptions local;
  std::filesystem::path postgres_bin_directory;
  std::vector<std::string> postgres_settings;

  bool is_local() const { return config_path.empty() && node_addresses.empty(); }
};

// The cluster under test. Construct it before starting any thread, as LocalCluster requires.
class Deployment {
 public:
  // Returns once a local cluster serves clients. Throws std::runtime_error.
  explicit Deployment(const DeploymentOptions& options);

  const Topology& get_topology() const { return topology_; }
  dev::LocalCluster* get_local_cluster() { return cluster_.get(); }  // Null for an existing cluster.

 private:
  void start_local_cluster(const DeploymentOptions& options);
  void measure_round_trips();

  Topology topology_;
  std::optional<PostgresLauncher> postgres_launcher_;
  std::unique_ptr<dev::LocalCluster> cluster_;
  std::optional<PostgresPeer> postgres_peer_;
};

}  // namespace quorate::bench
