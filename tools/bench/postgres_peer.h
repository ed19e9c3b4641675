// PostgreSQL on the nodes and links of a LocalCluster: the first node is the primary, and the others are
// standbys that confirm a commit when a majority has flushed it.
#pragma once

#include <filesystem>

#include "base/temporary_directory.h"
#include "tools/bench/periodic_task.h"
#include "tools/bench/topology.h"
#include "tools/dev/local_cluster.h"

namespace quorate::bench {

// A script that takes the arguments of `quorate serve`, and runs PostgreSQL in the node's network namespace.
class PostgresLauncher {
 public:
  // Throws std::runtime_error if `bin_directory` has no PostgreSQL, or `options` do not suit it.
  PostgresLauncher(const std::filesystem::path& bin_directory, const dev::LocalClusterOptions& options);
  std::filesystem::path get_path() const { return directory_.get_path() / "serve"; }

 private:
  TemporaryDirectory directory_;
};

class PostgresPeer {
 public:
  // Creates the data directories and starts the servers of a `cluster` that runs a PostgresLauncher. Points
  // `topology` at their Unix sockets, which are reachable from outside their network namespaces.
  // `settings` are further lines of postgresql.conf.
  PostgresPeer(dev::LocalCluster& cluster, const std::filesystem::path& bin_directory,
               const std::vector<std::string>& settings, Topology& topology);
  ~PostgresPeer();

 private:
  dev::LocalCluster& cluster_;
};

// Starts the clients that run the jobs of a schema with a job_statement. They stop when destroyed.
std::vector<std::unique_ptr<PeriodicTask>> start_job_workers(const Topology& topology, const Schema& schema,
                                                             Violations& violations);

}  // namespace quorate::bench
