#include "tools/bench/postgres_peer.h"

#include <absl/strings/str_replace.h>

#include <csignal>
#include <fstream>

#include "tools/bench/sql_client.h"

namespace quorate::bench {
namespace {

namespace fs = std::filesystem;

constexpr size_t kJobWorkerCount = 4;

// PostgreSQL refuses to run as root, so it runs in a user namespace where this user has another ID.
constexpr const char* kUnprivileged = "unshare --map-user=65534 --map-group=65534";

constexpr const char* kLauncherScript = R"(#!/bin/sh
# Arguments: serve --config FILE --node NAME --data-dir DIRECTORY --peer-network-namespace=PATH
exec nsenter --net="${{8#*=}}" {} {} -D "$7"
)";

// No checkpoint falls within a run.
constexpr const char* kSettings = R"(
max_connections = 1000
shared_buffers = {shared_buffers_mib}MB
wal_buffers = 64MB
max_wal_size = 1TB
wal_keep_size = 1TB
checkpoint_timeout = 1d
max_wal_senders = 100
wal_retrieve_retry_interval = 100ms
max_standby_streaming_delay = -1
dynamic_shared_memory_type = mmap
listen_addresses = '{host}'
port = {port}
unix_socket_directories = '{socket_directory}'
synchronous_standby_names = 'ANY {standby_quorum} (*)'
primary_conninfo = 'host={primary_host} port={primary_port} user=admin application_name={name}'
{further_settings}
)";

std::string quote_for_shell(const fs::path& path) {
  return "'" + absl::StrReplaceAll(fs::absolute(path).string(), {{"'", "'\\''"}}) + "'";
}

// The network namespaces hold only the nodes, and only this user can enter a data directory.
void initialize_primary(const fs::path& bin_directory, const fs::path& data_directory) {
  const std::string command =
      fmt::format("{} {} --username=admin --auth=trust --no-locale --no-sync {} >/dev/null", kUnprivileged,
                  quote_for_shell(bin_directory / "initdb"), quote_for_shell(data_directory));
  if (std::system(command.c_str()) != 0) throw std::runtime_error("command failed: " + command);
  std::ofstream(data_directory / "pg_hba.conf", std::ios::app) << "host replication admin all trust\n";
}

}  // namespace

PostgresLauncher::PostgresLauncher(const fs::path& bin_directory, const dev::LocalClusterOptions& options) {
  if (!fs::exists(bin_directory / "initdb")) {
    throw std::runtime_error(fmt::format("--postgres-bin {:?} has no initdb", bin_directory.string()));
  }
  if (!options.use_emulation || options.use_tls) {
    throw std::runtime_error("a local PostgreSQL cluster supports neither --no-emulation nor --tls");
  }
  std::ofstream(get_path()) << fmt::format(fmt::runtime(kLauncherScript), kUnprivileged,
                                           quote_for_shell(bin_directory / "postgres"));
  fs::permissions(get_path(), fs::perms::owner_all);
}

PostgresPeer::PostgresPeer(dev::LocalCluster& cluster, const fs::path& bin_directory,
                           const std::vector<std::string>& settings, Topology& topology)
    : cluster_(cluster) {
  cluster.wipe_nodes("all");
  ClusterConfig& config = topology.config;
  config.name = "postgres";
  const NodeConfig primary = config.nodes.front();
  const fs::path primary_directory = cluster.get_data_directory(primary.name);
  initialize_primary(bin_directory, primary_directory);
  for (NodeConfig& node : config.nodes) {
    const fs::path directory = cluster.get_data_directory(node.name);
    if (node.name != primary.name) {
      fs::copy(primary_directory, directory, fs::copy_options::recursive);
      std::ofstream(directory / "standby.signal").flush();
    }
    std::ofstream(directory / "postgresql.auto.conf") << fmt::format(
        fmt::runtime(kSettings), fmt::arg("shared_buffers_mib", config.memory_limit_bytes / kMiB),
        fmt::arg("host", node.peer_address.host), fmt::arg("port", node.peer_address.port),
        fmt::arg("socket_directory", absl::StrReplaceAll(directory.string(), {{"'", "''"}})),
        fmt::arg("standby_quorum", config.nodes.size() / 2),
        fmt::arg("primary_host", primary.peer_address.host),
        fmt::arg("primary_port", primary.peer_address.port), fmt::arg("name", node.name),
        fmt::arg("further_settings", fmt::join(settings, "\n")));
    node.sql_address = {directory, node.peer_address.port};
  }
  cluster.start_nodes("all");
  for (const NodeConfig& node : config.nodes)
    SqlClient(topology, {node}, std::chrono::seconds(30)).execute("SELECT 1");
  // A load that began without the near standbys would commit through the far ones.
  SqlClient client(topology, {config.nodes.front()});
  client.execute(fmt::format(
      "DO $$ BEGIN WHILE (SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming') < {} LOOP "
      "PERFORM pg_sleep(0.05), pg_stat_clear_snapshot(); END LOOP; END $$",
      config.nodes.size() - 1));
}

// Unlike SIGKILL, an immediate shutdown removes the servers' System V shared memory.
PostgresPeer::~PostgresPeer() {
  for (const NodeConfig& node : cluster_.get_config().nodes) {
    if (const auto process_id = cluster_.get_process_id(node.name)) kill(*process_id, SIGQUIT);
  }
  for (const NodeConfig& node : cluster_.get_config().nodes) {
    while (cluster_.get_process_id(node.name)) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

std::vector<std::unique_ptr<PeriodicTask>> start_job_workers(const Topology& topology, const Schema& schema,
                                                             Violations& violations) {
  std::vector<std::unique_ptr<PeriodicTask>> workers;
  for (size_t index = 0; schema.job_statement && index < kJobWorkerCount; ++index) {
    const auto client = std::make_shared<SqlClient>(topology, topology.get_writable_nodes());
    const std::string statement = fmt::format(fmt::runtime(*schema.job_statement), index, kJobWorkerCount);
    workers.push_back(
        std::make_unique<PeriodicTask>("bench-worker", std::chrono::milliseconds(100), [=, &violations] {
          try {
            client->execute(statement);
          } catch (const SqlError& error) {
            violations.add(error.what());
          }
        }));
  }
  return workers;
}

}  // namespace quorate::bench
