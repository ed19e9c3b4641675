// `quorate serve` runs one node.
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <atomic>
#include <mutex>

#include "base/cpu/cpu_assignment.h"
#include "base/fatal_signals.h"
#include "base/memory/memory_shares.h"
#include "base/thread.h"
#include "cli/commands.h"
#include "cli/logging.h"
#include "cli/node_endpoints.h"
#include "cli/signals.h"
#include "node/failure_handler.h"
#include "node/restart_state.h"
#include "pgwire/server/server.h"
#include "tools/bench/computed/computed_file.h"
#include "tools/emulator/network_namespace.h"

namespace quorate::cli {
namespace {

constexpr std::chrono::seconds kClientDrainTimeout{1};
// Partly used huge pages add up to 45 MiB of resident memory, for which a lower memory_limit has no room.
constexpr size_t kMinHugePageMemoryLimitBytes = 512 * kMiB;

struct ServeOptions {
  std::filesystem::path config_path;
  std::string node_name;
  std::filesystem::path data_directory;
  std::filesystem::path marker_directory;
  std::filesystem::path peer_network_namespace;
  // It lowers the median latency by 0.3 to 0.8 ms, for up to 1.5 CPUs, and has shown no gain in the p99. Try
  // it on a machine that has CPUs to spare and is slow to wake them. See journal/busy-polling.md.
  bool allows_polling = false;
  bool has_computed_files = false;
};

// A node's state is crash-safe, so no destructor needs to run.
[[noreturn]] void exit_process(int exit_code) {
  flush_log();
  std::_Exit(exit_code);
}

[[noreturn]] void exit_on_signal() {
  spdlog::info("stopping on SIGTERM or SIGINT, during a start or a restart");
  exit_process(node::has_node_failed() ? EXIT_FAILURE : EXIT_SUCCESS);
}

// Replaces the process with a new run of itself. The new run inherits the network namespace of the thread
// that calls execv, so that thread is started before any has left the original namespace.
class Restarter {
 public:
  Restarter(char** arguments, const TerminationSignals& signals) {
    start_thread("restarter", [this, arguments, &signals] {
      is_requested_.wait(false);
      const std::lock_guard lock(
          mutex_);  // Until execv, so that a later signal stays pending for the new run.
      if (is_stopping_ || signals.is_pending()) exit_on_signal();
      spdlog::warn("restarting the process");
      flush_log();
      // With a shared descriptor table, a socket that another thread accepts next would stay open, unread.
      close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC);
      restore_thread_cpus();
      execv("/proc/self/exe", arguments);
      spdlog::critical("cannot restart the process: {}", std::generic_category().message(errno));
      exit_process(EXIT_FAILURE);
    }).detach();
  }

  [[noreturn]] void restart_process() {
    is_requested_ = true;
    is_requested_.notify_one();
    while (true) pause();
  }

  // Makes a later restart exit instead. Call it before taking the pending signal.
  void mark_stopping() {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }

 private:
  std::atomic<bool> is_requested_ = false;
  std::mutex mutex_;
  bool is_stopping_ = false;
};

std::unique_ptr<node::Node> start_node(const ClusterConfig& config, const ServeOptions& options,
                                       const TerminationSignals& signals, Restarter& restarter) {
  // The construction may wait for long, and there is nothing to hand over before it ends.
  static std::atomic<bool> has_started = false;
  start_thread("start_signals", [&signals] {
    signals.wait_until_pending();
    if (!has_started) exit_on_signal();
  }).detach();
  std::unique_ptr<node::Node> node;
  const auto construct_node = [&] {
    node = std::make_unique<node::Node>(
        options.has_computed_files ? bench::get_computed_file_system() : get_posix_file_system(), config,
        options.node_name, options.data_directory, [&restarter] { restarter.restart_process(); });
  };
  if (options.peer_network_namespace.empty()) {
    construct_node();
  } else {
    const Descriptor network_namespace(open(options.peer_network_namespace.c_str(), O_RDONLY | O_CLOEXEC),
                                       "open " + options.peer_network_namespace.string());
    emulator::run_in_network_namespace(network_namespace, construct_node);
  }
  has_started = true;
  return node;
}

// Revokes the access of other users to `paths`. Throws ConfigError if it cannot, as on a read-only mount.
void restrict_secret_files(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    std::error_code error;
    std::filesystem::permissions(path, std::filesystem::perms::others_all,
                                 std::filesystem::perm_options::remove, error);
    if (error) {
      throw ConfigError(fmt::format(
          "the secret file {} is readable by all users, and this node cannot change that ({}): run "
          "chmod o-rwx on it, or mount it with that mode",
          path, error.message()));
    }
  }
  if (!paths.empty())
    spdlog::warn("secret files were readable by all users: revoked their access to {}",
                 fmt::join(paths, ", "));
}

[[noreturn]] void run_node(const ServeOptions& options, char** arguments) {
  install_signal_stack();
  install_fatal_signal_reporter();
  umask(S_IRWXG | S_IRWXO);  // RocksDB creates its files readable by all.
  ClusterConfig config = load_cluster_config(options.config_path);
  if (!options.marker_directory.empty()) config.marker_directory = options.marker_directory;
  const NodeConfig& node_config = config.get_node(options.node_name);
  set_memory_limit(config.memory_limit_bytes);
  prctl(PR_SET_THP_DISABLE, config.memory_limit_bytes < kMinHugePageMemoryLimitBytes ? 1UL : 0UL, 0UL, 0UL,
        0UL);
  const TerminationSignals signals;
  start_logging();
  restrict_secret_files(config.world_readable_files);
  Restarter restarter(arguments, signals);

  std::unique_ptr<node::Node> node;
  try {
    // Before the node creates or upgrades its data directory.
    pgwire::check_tls_settings(config, node_config);
    node = start_node(config, options, signals, restarter);
    pgwire::Server sql_server(config, node_config, node->get_database());
    // Second, so that /health never succeeds before the SQL port listens.
    const http::Server http_server(node_config, http::AccessPolicy(config),
                                   make_node_endpoints(config, *node, options.data_directory));
    publish_certificate_expiry(config);
    const CpuAssigner cpu_assigner(options.allows_polling);
    spdlog::info("node {} of cluster {} serves SQL on {} and HTTP on {}", node_config.name, config.name,
                 format_address(node_config.sql_address), format_address(node_config.http_address));

    signals.wait_until_pending();
    restarter.mark_stopping();
    signals.wait_for_signal();
    spdlog::info("stopping");
    sql_server.stop();
    node->hand_over();
    sql_server.wait_until_drained(kClientDrainTimeout);
    node::end_run(options.data_directory);
    exit_process(EXIT_SUCCESS);
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
    exit_process(EXIT_FAILURE);
  }
}

}  // namespace

void add_serve_command(CLI::App& app, char** arguments) {
  const auto options = std::make_shared<ServeOptions>();
  CLI::App& command =
      *app.add_subcommand("serve", "Run one node in the foreground; SIGTERM stops it cleanly");
  command.footer("Example:\n  quorate serve --config cluster.toml --node a1 --data-dir /var/lib/quorate/a1");
  command.add_option("--config", options->config_path, "The cluster file")->required();
  command.add_option("--node", options->node_name, "This node's name in the cluster file")->required();
  command.add_option("--data-dir", options->data_directory, "This node's data; created if it is missing")
      ->required();
  command
      .add_option(
          "--marker-dir", options->marker_directory,
          "Records that --data-dir has held data; on another disk. Default: the cluster file's directory")
      ->check(CLI::ExistingDirectory);
  command.add_option("--peer-network-namespace", options->peer_network_namespace,
                     "Open the peer links in this network namespace, such as /run/netns/backbone");
  command.add_flag("--busy-polling", options->allows_polling,
                   "Under load, poll on reserved CPUs instead of sleeping");
  command.add_flag("--computed-files", options->has_computed_files,
                   "For benchmarks: --data-dir has a computed preload from bench-preload");
  command.callback([options, arguments] { run_node(*options, arguments); });
}

}  // namespace quorate::cli
