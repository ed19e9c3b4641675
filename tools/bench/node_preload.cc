#include "tools/bench/node_preload.h"

#include <CLI/CLI.hpp>

#include "execution/replica.h"
#include "node/data_directory.h"
#include "tools/bench/final_check.h"
#include "tools/bench/parallel.h"
#include "tools/bench/request_id_preload.h"

namespace quorate::bench {
namespace {

constexpr auto kPreloadTimeout = std::chrono::hours(1);

// Calls `change_state` with the state directory of each node, while all are stopped.
void change_stopped_nodes(dev::LocalCluster& cluster,
                          const std::function<void(const std::filesystem::path&)>& change_state) {
  cluster.terminate_nodes("all");
  const ClusterConfig& config = cluster.get_config();
  run_in_parallel(config.nodes.size(), [&](size_t node_index) {
    const std::string& name = config.nodes[node_index].name;
    const node::DataDirectory directory(get_posix_file_system(), cluster.get_data_directory(name),
                                        config.name, name);
    change_state(directory.get_state_path());
  });
  cluster.start_nodes("all");
  cluster.wait_until_healthy("all", std::chrono::minutes(1));
}

// Repeats `query` on each node until it has a row there.
void wait_for_row(const Topology& topology, const std::string& query) {
  for (const NodeConfig& node : topology.config.nodes) {
    SqlClient client(topology, {node}, kPreloadTimeout);
    for (const TimePoint deadline = Clock::now() + kPreloadTimeout;
         client.execute(query).get_row_count() == 0;
         std::this_thread::sleep_for(std::chrono::milliseconds(200))) {
      if (Clock::now() > deadline)
        throw std::runtime_error(fmt::format("node {} has no preload after an hour", node.name));
    }
  }
}

}  // namespace

void preload_nodes(Deployment& deployment, const GeneratedPreload& preload) {
  // A linearizable read makes each node apply the schema.
  wait_for_row(deployment.get_topology(), "SELECT count(*) FROM bench_markers");
  if (dev::LocalCluster* cluster = deployment.get_local_cluster()) {
    change_stopped_nodes(*cluster,
                         [&](const std::filesystem::path& state) { generate_preload(state, preload); });
  } else {
    fmt::print(
        stderr,
        "Stop all nodes with SIGTERM, and run this for each:\n"
        "  quorate bench-preload --config FILE --node NAME --data-dir DIRECTORY --users {} --request-ids {} "
        "--slot-space {}\nThen start them{}.\n",
        preload.user_count, preload.request_id_count, preload.slot_bytes,
        preload.slot_bytes != 0 ? " with --computed-files" : "");
  }
  wait_for_row(deployment.get_topology(),
               fmt::format("SELECT 1 FROM accounts WHERE user_id = {}", preload.user_count));
}

void preload_request_ids(dev::LocalCluster& cluster, uint64_t request_id_count) {
  change_stopped_nodes(cluster, [&](const std::filesystem::path& state) {
    store_request_ids(state / execution::kRecordsDirectoryName, request_id_count);
  });
}

void add_preload_command(CLI::App& app) {
  struct Arguments {
    std::filesystem::path config_path;
    std::string node_name;
    std::filesystem::path data_directory;
    GeneratedPreload preload;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *app.add_subcommand("bench-preload", "Fill a stopped node's empty ledger, as bench requests");
  command.add_option("--config", arguments->config_path, "The cluster file")->required();
  command.add_option("--node", arguments->node_name, "The node's name in the cluster file")->required();
  command.add_option("--data-dir", arguments->data_directory, "The node's data")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--users", arguments->preload.user_count, "Users, each with 550 earlier receipts")
      ->required()
      ->check(CLI::Range(kMinGeneratedUserCount, kMaxGeneratedUserCount));
  command.add_option("--request-ids", arguments->preload.request_id_count, "Earlier request IDs")
      ->check(CLI::Range(uint64_t{0}, kMaxPreloadedRequestIdCount));
  command
      .add_option("--slot-space", arguments->preload.slot_bytes,
                  "Disk space for computed pages; 0 stores all")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
  command.add_option("--slot-overflow-file", arguments->preload.overflow_path,
                     "A new file on another file system, such as /dev/shm, for pages beyond --slot-space");
  command.footer(
      "Example:\n  quorate bench-preload --config cluster.toml --node a1 --data-dir a1 --users 12000000 "
      "--slot-space 24GiB");
  command.callback([arguments] {
    const ClusterConfig config = load_cluster_config(arguments->config_path);
    const node::DataDirectory directory(get_posix_file_system(), arguments->data_directory, config.name,
                                        config.get_node(arguments->node_name).name);
    generate_preload(directory.get_state_path(), arguments->preload);
  });
}

}  // namespace quorate::bench
